#!/usr/bin/env python3
"""Play two builds on the same scenarios and seeds, and print each figure's mean ratio of new to old, with its 95%
interval and its worst pair. One interval in twenty misleads, so name the figure that should gain before you look.
Runs are kept, and none is played twice. Exits with 1 if the new build gives a wrong answer, or fails a run that the
old one finishes.

examples:
  bench/compare.py ../old/build/release/emberline build/release/emberline short --seed 1
  bench/compare.py ../old/build/release/emberline build/release/emberline steady-3 peak my-scenarios/ --seeds 8
"""

import argparse
import math
import os
import secrets
import shutil
import sys
from pathlib import Path

from harness.pairs import Comparison, Pair
from harness.results import Result, problem_of, results_of
from harness.runs import REPOSITORY, Contender, play_all
from harness.suites import choose
from harness.tables import Table, incidents_table, shown

FIGURES = ("p50", "p99", "calm", "urgent", "bystanders", "confirm", "gap", "stall", "catch_up", "resume",
           "recovery", "goodput", "cost", "air_cost", "frame_rate")
PAIRS_MIN = 16


def ratios_table(title: str, rows: list[tuple[Result, Result]]) -> Table:
    lines = []
    for figure in FIGURES:
        pairs = [Pair(f"{old.row.name}, seed {run.seed}", figure, before[figure], after[figure])
                 for old, new in rows for run, before, after in zip(old.runs, old.figures, new.figures)
                 if figure in before and figure in after]
        if pairs:
            comparison = Comparison(pairs)
            (mean, low, high), never, worst = comparison.ratio(), comparison.never(), comparison.worst()
            count = len(comparison.losses())
            lines.append([figure, str(count), f"{mean:.3f}" if count else "",
                          f"{low:.3f} to {high:.3f}" if count > 1 else "", comparison.verdict(),
                          f"{never[0]} -> {never[1]}" if any(never) else "",
                          f"{shown(worst.old, figure)} -> {shown(worst.new, figure)} in {worst.name}"])
    return Table(title, ["figure", "pairs", "new/old", "95% interval", "", "never", "worst pair"], lines)


def failures_table(build: str, rows: list[tuple[Result, Result]]) -> Table:
    """Wrong answers of the first result of each row, and the failures that the second does not share."""
    return Table(f"Wrong in {build}, or failed in it alone", ["scenario", "seed", "why"],
                 [[own.row.name, str(run.seed), problem] for own, other in rows
                  for run, rival in zip(own.runs, other.runs)
                  if (problem := problem_of(run)) and (not problem_of(rival) or run.report and not run.report["safe"])])


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("old", help="an emberline program")
    add("new", help="another")
    add("names", nargs="*", default=["incidents"],
        help="suites or rows of bench/run.py, or folders of scenarios (default: incidents)")
    add("--seed", type=int, default=secrets.randbelow(10**6), help="the first seed (default: a fresh one)")
    add("--seeds", type=int, metavar="COUNT", help=f"for each scenario (default: enough for {PAIRS_MIN} pairs)")
    add("--draw", type=int, default=0, help="give the new build's nodes other luck, as EMBERLINE_DRAW does")
    add("--each", action="store_true", help="also print a table for each scenario")
    add("-j", "--jobs", type=int, default=len(os.sched_getaffinity(0)), help="runs at once (default: one a core)")
    add("--out", type=Path, default=REPOSITORY / "out/compare", help="for the records (default: out/compare)")
    return parser


def main() -> int:
    parser = make_parser()
    args = parser.parse_intermixed_args()
    try:
        rows = choose(args.names)
    except KeyError as unknown:
        parser.error(f"no suite, row or folder of scenarios is called {unknown}; bench/run.py --help lists the rows")
    for program in (args.old, args.new):
        if not shutil.which(program):
            parser.error(f"{program} is not a program")
    seeds = list(range(args.seed, args.seed + (math.ceil(PAIRS_MIN / len(rows)) if args.seeds is None else args.seeds)))
    if not seeds:
        parser.error("--seeds must be at least 1")

    print(f"To repeat this draw: --seed {args.seed} --seeds {len(seeds)}", flush=True)
    contenders = [Contender("old", (args.old, "sim", "--no-deliveries"), draw=0),
                  Contender("new", (args.new, "sim", "--no-deliveries"), draw=args.draw)]
    results = results_of(play_all(args.out, rows, contenders, seeds, max(1, args.jobs), quiet=not sys.stderr.isatty(),
                                  reuse=True))
    both = list(zip(results[:len(rows)], results[len(rows):]))
    failures = failures_table("new", [(new, old) for old, new in both])
    tables = [*(ratios_table(old.row.name, [(old, new)]) for old, new in both if args.each), incidents_table(results),
              ratios_table("All scenarios together", both), failures_table("old", both), failures]
    print("".join(f"\n{table.text()}\n" for table in tables if table.lines), end="")
    if not any(run.report for result in results for run in result.runs):
        print(f"No run has ended: {results[0].problems()[0]}", file=sys.stderr)
        return 1
    return int(bool(failures.lines))


if __name__ == "__main__":
    sys.exit(main())
