#!/usr/bin/env python3
"""Run benchmark scenarios for Emberline and the baselines, check every delivery, and print the figures beside
their targets. The programs get this environment. Exits with 1 if Emberline fails a run or misses a required figure.

examples:
  bench/run.py
  bench/run.py steady-3 faults --seeds 1,2 --baselines none --brief
  bench/run.py incidents --seeds 101 --baselines mpl --brief
"""

import argparse
import json
import math
import os
import shutil
import sys
from pathlib import Path
from typing import Any

from harness.incidents import distributions_of
from harness.results import Result, results_of
from harness.runs import REPOSITORY, Contender, play_all
from harness.suites import SUITES, choose
from harness.tables import tables_of

BUILD = REPOSITORY / "build/release"
BASELINES = ("mpl", "mpl-busy", "flood")
INTERRUPTED = 130


def seed_list(text: str) -> list[int]:
    return list(dict.fromkeys(int(seed) for seed in text.split(",")))


def make_parser() -> argparse.ArgumentParser:
    listing = "\n".join(f"  {name}: {' '.join(row.name for row in rows)}" for name, rows in SUITES.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"suites and their rows:\n{listing}",
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("names", nargs="*", default=["air"], help="suites, rows or folders of scenarios (default: air)")
    add("--seeds", type=seed_list, default=[101, 102, 103], metavar="A,B", help="default: 101,102,103")
    add("-j", "--jobs", type=int, default=len(os.sched_getaffinity(0)), help="runs at once (default: one a core)")
    add("--program", action="append", metavar="[NAME=]PATH",
        help="the emberline to run; repeat it to compare builds (default: build/release/emberline)")
    add("--baselines", default=",".join(BASELINES), metavar="A,B", help="or none (default: %(default)s)")
    add("--baseline-program", default=str(BUILD / "emberline-baseline"), metavar="PATH")
    add("--cluster", action="store_true", help="run Emberline as a process per node, one scenario at a time")
    add("--keep-deliveries", action="store_true", help="write deliveries.csv, for `emberline check` and `report`")
    add("--out", type=Path, default=REPOSITORY / "out/bench",
        help="for scenarios, records, and results.txt, .md and .json (default: out/bench)")
    add("--format", choices=("text", "markdown", "json"), default="text", help="of what is printed")
    add("--brief", action="store_true", help="print no progress and no breakdown")
    return parser


def contenders_of(args: argparse.Namespace) -> list[Contender]:
    recording = () if args.keep_deliveries else ("--no-deliveries",)
    subcommand = ("cluster", "run") if args.cluster else ("sim", *recording)
    contenders = []
    for given in args.program or [str(BUILD / "emberline")]:
        name, _, path = given.rpartition("=")
        contenders.append(Contender(name or "emberline", (path, *subcommand)))
    names = [] if args.baselines == "none" else args.baselines.split(",")
    return contenders + [Contender(name, (args.baseline_program, "sim", "--transport", name, *recording), True)
                         for name in names]


def document_of(results: list[Result]) -> list[dict[str, Any]]:
    return [{
        "scenario": result.row.name, "contender": result.contender.name, "verdict": result.verdict(),
        "targets": [vars(target) for target in result.row.targets],
        "runs": [{"seed": run.seed, "about": run.about, "error": run.error, "report": run.report,
                  "figures": {name: value if math.isfinite(value) else None for name, value in figures.items()}}
                 for run, figures in zip(result.runs, result.figures)],
    } for result in results]


def formats_of(results: list[Result], breakdown: bool) -> dict[str, str]:
    tables = tables_of(results, breakdown)
    return {"text": "\n\n".join(table.text() for table in tables),
            "markdown": "\n\n".join(table.markdown() for table in tables),
            "json": json.dumps(document_of(results), indent=1)}


def main() -> int:
    parser = make_parser()
    args = parser.parse_intermixed_args()
    try:
        rows = choose(args.names)
    except KeyError as unknown:
        parser.error(f"no suite, row or folder of scenarios is called {unknown}; --help lists them")
    contenders = contenders_of(args)
    if len({contender.name for contender in contenders}) < len(contenders):
        parser.error("give each --program a name of its own, as in --program old=PATH")
    for contender in contenders:
        if not shutil.which(contender.command[0]):
            parser.error(f"{contender.command[0]} is not a program; scripts/build builds it")

    jobs = 1 if args.cluster else max(1, args.jobs)
    results = results_of(play_all(args.out, rows, contenders, args.seeds, jobs, quiet=args.brief))
    results.sort(key=lambda result: rows.index(result.row))
    for suffix, text in zip(("txt", "md", "json"), formats_of(results, breakdown=True).values()):
        (args.out / f"results.{suffix}").write_text(text + "\n")
    print(formats_of(results, breakdown=not args.brief)[args.format])
    ours = [result for result in results if not result.contender.is_baseline]
    return int(any(result.verdict() not in ("met", "goal") for result in ours)
               or any(distribution.misses() for distribution in distributions_of(ours)))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(INTERRUPTED)
