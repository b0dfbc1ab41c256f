#!/usr/bin/env python3
"""Play two builds on the same fresh incidents, and print both, with the incidents in which each is the worse.
Exits with 1 if the new build gives a wrong answer, or fails a run that the old one finishes.

example:
  bench/compare.py ../old/build/release/emberline build/release/emberline
"""

import argparse
import math
import os
import secrets
import shutil
import sys
from pathlib import Path

from harness.results import Result, results_of
from harness.runs import REPOSITORY, Contender, play_all
from harness.suites import COST, choose
from harness.tables import Table, shown, tables_of

# Any change on the air redraws a run's luck, which moves its figures by about this much.
NOISE = {"calm": 1.25, "confirm": 1.25, "catch_up": 1.25, "resume": 1.25, "cost": 1.05}


def regressions(result: Result, other: Result) -> list[list[str]]:
    """Where the one run of `result` is clearly worse than that of `other`."""
    if result.problems():
        return [] if other.problems() else [[result.row.name, result.problems()[0], "", ""]]
    own, others = result.figures[0], other.figures[0]
    lines = []
    for figure, noise in NOISE.items():
        value, rival = own.get(figure, 0), others.get(figure, math.inf)
        if value > rival * noise or (figure == "cost" and value > (COST.required or 0) >= rival):
            lines.append([result.row.name, figure, shown(value, figure), shown(rival, figure)])
    return lines


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("old", help="an emberline program")
    add("new", help="another")
    add("names", nargs="*", default=["incidents"], help="suites or rows of bench/run.py (default: incidents)")
    add("--seed", type=int, default=secrets.randbelow(10**6), help="to repeat a draw (default: a fresh one)")
    add("-j", "--jobs", type=int, default=len(os.sched_getaffinity(0)), help="runs at once (default: one a core)")
    add("--out", type=Path, default=REPOSITORY / "out/compare", help="for the records (default: out/compare)")
    args = parser.parse_intermixed_args()
    try:
        rows = choose(args.names)
    except KeyError as unknown:
        parser.error(f"no suite or row is called {unknown}; bench/run.py --help lists them")
    programs = {"old": args.old, "new": args.new}
    for program in programs.values():
        if not shutil.which(program):
            parser.error(f"{program} is not a program")

    print(f"Seed {args.seed}", flush=True)
    contenders = [Contender(name, (program, "sim", "--no-deliveries")) for name, program in programs.items()]
    results = results_of(play_all(args.out, rows, contenders, [args.seed], max(1, args.jobs), not sys.stderr.isatty()))
    pairs = list(zip(results[:len(rows)], results[len(rows):]))
    tables = [
        *tables_of([result for pair in pairs for result in pair], breakdown=False),
        Table("Worse in new", ["scenario", "figure", "new", "old"],
              [line for old, new in pairs for line in regressions(new, old)]),
        Table("Worse in old", ["scenario", "figure", "old", "new"],
              [line for old, new in pairs for line in regressions(old, new)]),
    ]
    print("".join(f"\n{table.text()}\n" for table in tables), end="")
    return int(any(new.verdict() == "WRONG" or (new.problems() and not old.problems()) for old, new in pairs))


if __name__ == "__main__":
    sys.exit(main())
