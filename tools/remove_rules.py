#!/usr/bin/env python3
"""Show that the tests have teeth: remove each rule of the lists in tools/*_rules.toml from a copy of the
source, and see a test fail. Exits with 1 if the tests pass without a rule.

examples:
  tools/remove_rules.py
  tools/remove_rules.py freeze adopt-proposals --seeds 20000
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
COPIED = ("bench", "cmake", "packaging", "src", "tests/cli", "tests/core", "tests/sim", "tests/support")


@dataclass(frozen=True)
class Suite:
    program: str
    tests: str


# Each list of rules, the folder that its files are in, and the tests that must notice unless a rule names others.
RULE_LISTS = (
    ("ordering_rules.toml", "src/core/replica", Suite("core_tests", "Order*:Vote*")),
    ("node_rules.toml", "src/core", Suite("sim_tests", "*")),
    ("command_rules.toml", "src/core", Suite("core_tests", "*")),
    ("proof_rules.toml", "src/core", Suite("core_tests", "Proofs.*")),
    ("revocation_rules.toml", "src/core", Suite("sim_tests", "*")),
    ("roster_rules.toml", "src/core", Suite("sim_tests", "*ZoneStory.*:StaleConsoleStory.*:RosterStory.*")),
    ("receipt_rules.toml", "src/core/service", Suite("core_tests", "Receipt*")),
    ("act_rules.toml", "src/cli/act", Suite("cli_tests", "Gate.*:Siren.*:Event.*:TwoTopics.*:ActModel.*")),
    ("health_rules.toml", "src/core", Suite("sim_tests", "*")),
)


@dataclass(frozen=True)
class Rule:
    name: str
    path: Path
    old: str
    new: str
    suite: Suite

    def removed(self) -> str:
        """The text of the rule's file without the rule. Raises ValueError if the edit no longer applies."""
        source = REPOSITORY / self.path
        pattern = r"\s*".join(re.escape(token) for token in re.findall(r"\w+|\S", self.old))
        text, places = re.subn(pattern, lambda _: self.new, source.read_text() if source.exists() else "")
        if places != 1:
            raise ValueError(f"{self.name}: its `old` text is in {places} places of {self.path}, not in one")
        return text


def read_rules() -> dict[str, Rule]:
    return {
        name: Rule(name, Path(folder, rule["file"]), rule["old"], rule["new"],
                   Suite(rule.get("program", usual.program), rule.get("tests", usual.tests)))
        for listing, folder, usual in RULE_LISTS
        for name, rule in tomllib.loads(Path(__file__).with_name(listing).read_text()).items()
    }


def check(rules: list[Rule]) -> None:
    stale = []
    for rule in rules:
        try:
            rule.removed()
        except ValueError as error:
            stale.append(str(error))
    if stale:
        sys.exit("\n".join(stale))


def run_quietly(*command: str | Path) -> None:
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode != 0:
        sys.exit(done.stdout)


def prepare(copy: Path) -> None:
    for folder in COPIED:
        shutil.copytree(REPOSITORY / folder, copy / folder)
    shutil.copy(REPOSITORY / "CMakeLists.txt", copy)
    run_quietly("cmake", "-S", copy, "-B", copy / "build", "-G", "Ninja", "-DCMAKE_BUILD_TYPE=Release")


def first_failure(copy: Path, suite: Suite, seeds: int) -> str | None:
    run_quietly("cmake", "--build", copy / "build", "--target", suite.program)
    done = subprocess.run(
        [copy / "build" / suite.program, "--gtest_fail_fast", f"--gtest_filter={suite.tests}"],
        env={**os.environ, "ORDER_SEEDS": str(seeds)},
        capture_output=True,
        text=True,
    )
    if done.returncode == 0:
        return None
    test: str = re.findall(r"\[ RUN +\] (\S+)", done.stdout.split("[  FAILED  ]")[0])[-1]
    storm = re.search(r"^(.*); replay with ORDER_FIRST_SEED=(\d+)", done.stdout, re.MULTILINE)
    return f"storm {storm[2]}: {storm[1]}" if storm else test


def count_unnoticed(copy: Path, rules: list[Rule], seeds: int) -> int:
    for suite in dict.fromkeys(rule.suite for rule in rules):
        if failure := first_failure(copy, suite, seeds):
            sys.exit(f"the tests fail with every rule in place: {failure}")
    unnoticed = 0
    for rule in rules:
        whole = (copy / rule.path).read_text()
        (copy / rule.path).write_text(rule.removed())
        failure = first_failure(copy, rule.suite, seeds)
        (copy / rule.path).write_text(whole)
        unnoticed += failure is None
        print(f"{rule.name:38} {failure or 'NO TEST FAILED'}", flush=True)
    return unnoticed


def main() -> int:
    known = read_rules()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rules", nargs="*", help="the rules to remove (default: each in turn)")
    parser.add_argument("--seeds", type=int, default=1000, help="storms to try (default: 1000, as in CI)")
    parser.add_argument("--check", action="store_true", help="only check that every edit still applies")
    options = parser.parse_args()
    if unknown := set(options.rules) - set(known):
        parser.error(f"no rule is named {', '.join(sorted(unknown))}")
    rules = [known[name] for name in options.rules or known]
    check(rules)
    if options.check:
        return 0

    with tempfile.TemporaryDirectory() as folder:
        prepare(Path(folder))
        unnoticed = count_unnoticed(Path(folder), rules, options.seeds)
    print(f"{len(rules) - unnoticed} of {len(rules)} removals made a test fail.")
    return 1 if unnoticed else 0


if __name__ == "__main__":
    sys.exit(main())
