#!/usr/bin/env python3
"""Count the repair requests when 5, 50 and 500 nodes miss the same commands, in a quiet mesh of 1,500.
Live forwarding's pleas count as requests too.

example: bench/repair_requests.py --seeds 1,2
"""

import argparse
import os
import sys
from pathlib import Path

from harness.results import Result, results_of
from harness.runs import REPOSITORY, Contender, play_all
from harness.suites import row
from harness.tables import Table, mean_of, problems_table, worst_and_mean
from run import BUILD, seed_list

ROWS = [row(f"missed-{commands}-by-{nodes}") for commands in (1, 30) for nodes in (5, 50, 500)]
PURPOSES = ("request", "refill", "notice", "data")


def line_of(result: Result) -> list[str]:
    frames = (mean_of(report["airtime"][purpose]["frames"] for report in result.reports()) for purpose in PURPOSES)
    return [result.row.name, *frames, worst_and_mean(result, "catch_up")]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--seeds", type=seed_list, default=[101, 102, 103], metavar="A,B", help="default: 101,102,103")
    add("-j", "--jobs", type=int, default=len(os.sched_getaffinity(0)), help="runs at once (default: one a core)")
    add("--program", default=str(BUILD / "emberline"), metavar="PATH")
    add("--out", type=Path, default=REPOSITORY / "out/requests", help="for scenarios and records")
    args = parser.parse_args()

    contender = Contender("emberline", (args.program, "sim", "--no-deliveries"))
    results = results_of(play_all(args.out, ROWS, [contender], args.seeds, max(1, args.jobs), quiet=False))
    print(Table("Mean frames by purpose, and the worst (and mean) catch-up time", ["scenario", *PURPOSES, "catch-up s"],
                [line_of(result) for result in results if result.reports()]).text())
    if (problems := problems_table(results)).lines:
        print(problems.text())
    return int(bool(problems.lines))


if __name__ == "__main__":
    sys.exit(main())
