"""Plays a whole incident on real processes, and judges its record. See docs/maintainers/audit.md."""

import argparse
import asyncio
import json
import os
import resource
import signal
import sys
from collections import Counter
from dataclasses import asdict
from pathlib import Path

from .field import Field, Settings
from .promises import PROMISES, Past
from .story import Story

EXAMPLES = 3


def describe(past: Past) -> None:
    """A verdict is worth no more than what the run went through."""
    ends = Counter(tries[-1].get("error") or tries[-1].get("state", "no answer") for tries in past.tries.values())
    print(f"{len(past.commands)} commands, {len(past.log)} entries, "
          f"{sum(len(reader['versions']) for reader in past.all['reader'])} deliveries, {len(past.all['boot'])} boots, "
          f"{len(past.all['move'])} moves, {len(past.all['flight'])} flights\n"
          f"  last answers {dict(ends)}\n"
          f"  faults       {[(fault['what'], len(fault['nodes'])) for fault in past.all['fault']]}\n"
          f"  entries      {sum(bool(past.lost_at[entry['hash']]) for entry in past.log)} superseded, "
          f"{len({one['hash'] for one in past.versions if not past.is_kept(one)})} given up")


def judge(folder: Path) -> bool:
    past = Past([json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()])
    describe(past)
    is_right = True
    for promise in PROMISES:
        findings = list(promise(past))
        broken = list(filter(None, findings))
        word = f"BROKEN in {len(broken)} of" if broken else "kept in" if findings else "untested,"
        name = promise.__name__.replace("_", " ")
        print(f"  {name}: {word} {len(findings)} cases", *broken[:EXAMPLES], sep="\n      ")
        is_right &= not broken
    print("No promise was broken." if is_right else "FAILED")
    return is_right


def main() -> bool:
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit.incident", description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one for the run, or an old one to judge again")
    parser.add_argument("--program", type=Path, default=os.environ.get("EMBERLINE", "build/release/emberline"))
    for name, default in asdict(Settings()).items():
        parser.add_argument(f"--{name}", type=Settings.__annotations__[name], default=default, help="%(default)s")
    options = vars(parser.parse_args())
    folder, program = options.pop("folder").resolve(), options.pop("program").resolve()
    if not folder.exists():
        folder.mkdir(parents=True)
        with Field(program, Settings(**options), folder) as field:
            asyncio.run(Story(field).play())
    return judge(folder)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that it too ends every node.
    files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    sys.exit(0 if main() else 1)
