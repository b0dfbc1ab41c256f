#!/usr/bin/env python3
"""Write the table and the plot of docs/maintainers/performance.md from bench/figures.csv.

examples:
  bench/figures.py
  bench/figures.py --measure    # first play every run again, with build/release
"""

import argparse
import os
import re
from pathlib import Path

from harness import published
from harness.plot import plot_of
from harness.runs import REPOSITORY, Contender, play_all
from harness.suites import choose

BUILD = REPOSITORY / "build/release"
RECORDS = REPOSITORY / "bench/figures.csv"
PAGE = REPOSITORY / "docs/maintainers/performance.md"
PLOT = PAGE.with_suffix(".svg")
TABLE = re.compile(r"^\| scenario \| figure \|.*\n(\|.*\n)*", re.MULTILINE)


def measure(out: Path, seeds: list[int], jobs: int, limit_s: float) -> list[published.Record]:
    ours = Contender(published.OURS, (str(BUILD / "emberline"), "sim", "--no-deliveries"), limit_s=limit_s)
    baselines = {name: Contender(name, (str(BUILD / "emberline-baseline"), "sim", "--no-deliveries", "--transport",
                                        name), limit_s=limit_s) for name in published.BASELINES}
    plays = [([*published.LARGE, *published.SCENARIOS], [ours]), (published.INCIDENTS, [ours, baselines["mpl"]]),
             (published.BESIDE_BASELINES, list(baselines.values()))]
    return [published.record_of(run) for names, contenders in plays
            for run in play_all(out, choose(names), contenders, seeds, jobs, quiet=False, reuse=True)]


def pages_of(records: list[published.Record]) -> dict[Path, str]:
    return {PAGE: TABLE.sub(lambda _: published.table_of(records), PAGE.read_text()), PLOT: plot_of(records)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--measure", action="store_true", help="play the runs, and replace bench/figures.csv")
    add("--seeds", type=int, nargs="+", default=published.SEEDS, help="default: %(default)s")
    add("--time-limit", type=float, default=900, metavar="S", help="for each run (default: %(default)s)")
    add("-j", "--jobs", type=int, default=len(os.sched_getaffinity(0)), help="runs at once (default: one a core)")
    add("--out", type=Path, default=REPOSITORY / "out/figures", help="keeps the runs, so that none is played twice")
    args = parser.parse_args()
    if args.measure:
        for program in ("emberline", "emberline-baseline"):
            if not (BUILD / program).exists():
                parser.error(f"{BUILD / program} is missing; scripts/build builds it")
        published.write_records(RECORDS, measure(args.out, args.seeds, max(1, args.jobs), args.time_limit))
    for file, content in pages_of(published.read_records(RECORDS)).items():
        file.write_text(content)


if __name__ == "__main__":
    main()
