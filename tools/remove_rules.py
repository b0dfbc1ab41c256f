#!/usr/bin/env python3
"""Show that ordering's tests have teeth: remove each rule in ordering_rules.toml from a copy of the source, and
see a test fail. Exits with 1 if the tests pass without a rule.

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
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
ORDER = Path("src/core/order")
COPIED = ("bench", "cmake", "packaging", "src", "tests/core/order")
Rule = dict[str, str]


def without(rule: Rule, name: str) -> str:
    """The text of the rule's file, with the rule removed."""
    pattern = r"\s*".join(re.escape(token) for token in re.findall(r"\w+|\S", rule["old"]))
    text, places = re.subn(pattern, lambda _: rule["new"], (REPOSITORY / ORDER / rule["file"]).read_text())
    if places != 1:
        sys.exit(f"{name}: its `old` text is in {places} places of {rule['file']}, not in one")
    return text


def run_quietly(*command: str | Path) -> None:
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode != 0:
        sys.exit(done.stdout)


def prepare(copy: Path) -> None:
    for folder in COPIED:
        shutil.copytree(REPOSITORY / folder, copy / folder)
    shutil.copy(REPOSITORY / "CMakeLists.txt", copy)
    run_quietly("cmake", "-S", copy, "-B", copy / "build", "-G", "Ninja", "-DCMAKE_BUILD_TYPE=Release")


def first_failure(copy: Path, seeds: int) -> str | None:
    run_quietly("cmake", "--build", copy / "build", "--target", "core_tests")
    done = subprocess.run(
        [copy / "build/core_tests", "--gtest_fail_fast"],
        env={**os.environ, "ORDER_SEEDS": str(seeds)},
        capture_output=True,
        text=True,
    )
    if done.returncode == 0:
        return None
    test = re.findall(r"\[ RUN +\] (\S+)", done.stdout.split("[  FAILED  ]")[0])[-1]
    storm = re.search(r"^(.*); replay with ORDER_FIRST_SEED=(\d+)", done.stdout, re.MULTILINE)
    return f"storm {storm[2]}: {storm[1]}" if storm else test


def main() -> int:
    rules: dict[str, Rule] = tomllib.loads(Path(__file__).with_name("ordering_rules.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rules", nargs="*", help="the rules to remove (default: each in turn)")
    parser.add_argument("--seeds", type=int, default=1000, help="storms to try (default: 1000, as in CI)")
    parser.add_argument("--check", action="store_true", help="only check that every edit still applies")
    options = parser.parse_args()
    if unknown := set(options.rules) - set(rules):
        parser.error(f"no rule is named {', '.join(sorted(unknown))}")
    edits = {name: without(rules[name], name) for name in options.rules or rules}
    if options.check:
        return 0

    unnoticed = 0
    with tempfile.TemporaryDirectory() as folder:
        copy = Path(folder)
        prepare(copy)
        if failure := first_failure(copy, options.seeds):
            sys.exit(f"the tests fail with every rule in place: {failure}")
        for name, text in edits.items():
            path = ORDER / rules[name]["file"]
            (copy / path).write_text(text)
            failure = first_failure(copy, options.seeds)
            shutil.copy(REPOSITORY / path, copy / path)
            unnoticed += failure is None
            print(f"{name:38} {failure or 'NO TEST FAILED'}", flush=True)
    print(f"{len(edits) - unnoticed} of {len(edits)} removals made a test fail.")
    return 1 if unnoticed else 0


if __name__ == "__main__":
    sys.exit(main())
