#!/usr/bin/env python3
"""Tell whether a story of tests/sim/limits.toml has tripped by luck: play it on fresh seeds in the builds before and
after the change. Exits with 1 unless it was luck.

example:
  tools/retrial.py ../old/build/release build/release ConsoleStory.AJoinCausesNoStall
"""

import argparse
import os
import random
import re
import secrets
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

LIMITS = Path(__file__).resolve().parents[1] / "tests/sim/limits.toml"
SEEDS_A_ROUND = 24
ROUNDS_MAX = 4
SIGNIFICANCE = 0.025
LUCK, WORSE, UNDECIDED = "luck", "WORSE", "UNDECIDED"


@dataclass(frozen=True)
class Play:
    seed: int
    figures: dict[str, float]
    missed: set[str]
    is_broken: bool  # by a check of the story's own, which no luck excuses


def play(build: Path, story: str, seed: int) -> Play:
    output = subprocess.run([build / "sim_tests", f"--gtest_filter={story}"], stdout=subprocess.PIPE, text=True,
                            stderr=subprocess.STDOUT, env=os.environ | {"STORY_SEED": str(seed)}).stdout
    rows = re.findall(r"^figure \S+ (\w+): .* (kept|MISSED).* of (\S+)$", output, re.MULTILINE)
    return Play(seed, {row: float(value) for row, _, value in rows},
                {row for row, word, _ in rows if word == "MISSED"}, not rows or "replay with STORY_SEED" in output)


def chance_of_so_much_worse(old: list[float], new: list[float]) -> float:
    """Wilcoxon's signed-rank test, by swapping the two builds' figures at random. More is worse."""
    changes = [after - before for before, after in zip(old, new) if after != before]
    sizes = [abs(change) for change in changes]
    ranks = [sum(other < size for other in sizes) + (sizes.count(size) + 1) / 2 for size in sizes]
    seen = sum(rank for rank, change in zip(ranks, changes) if change > 0)
    coin, swaps = random.Random(0), 10_000
    return sum(sum(rank for rank in ranks if coin.getrandbits(1)) >= seen for _ in range(swaps)) / swaps


def verdict_on(old: list[float], new: list[float], old_misses: list[bool], new_misses: list[bool]) -> str:
    if min(chance_of_so_much_worse(old, new),
           chance_of_so_much_worse(list(map(float, old_misses)), list(map(float, new_misses)))) < SIGNIFICANCE:
        return WORSE
    return LUCK if sum(new_misses) <= sum(old_misses) else UNDECIDED


def judge(name: str, row: dict[str, Any], old: list[Play], new: list[Play]) -> str:
    sign = -1 if "at_least" in row else 1
    # Where a recorded miss excuses every seed, what counts is to be past its worst.
    record = sign * row["miss"]["worst"] if "miss" in row and "kept_seeds" not in row["miss"] else None
    values = [[sign * each.figures[name] for each in plays] for plays in (old, new)]
    misses = [[name in each.missed and (record is None or sign * each.figures[name] > record) for each in plays]
              for plays in (old, new)]
    verdict = verdict_on(values[0], values[1], misses[0], misses[1])
    print(f"{name}: {verdict}")
    for build, own, missed in zip(("old", "new"), values, misses):
        print(f"  {build}: {sum(missed)} of {len(own)} past the {'limit' if record is None else 'recorded worst'}, "
              f"median = {sign * median(own):.4g}, worst = {sign * max(own):.4g}", flush=True)
    return verdict


def is_luck(args: argparse.Namespace, story: str, rows: dict[str, Any]) -> bool:
    old: list[Play] = []
    new: list[Play] = []
    while True:
        seeds = range(args.seed + len(old), args.seed + len(old) + SEEDS_A_ROUND)
        print(f"== {story}, seeds {seeds[0]} to {seeds[-1]}", flush=True)
        with ThreadPoolExecutor(args.jobs) as pool:
            futures = [[pool.submit(play, build, story, seed) for seed in seeds] for build in (args.old, args.new)]
        for plays, batch in zip((old, new), futures):
            plays.extend(future.result() for future in batch)
        for build, plays in (("old", old), ("new", new)):
            if broken := [each.seed for each in plays if each.is_broken]:
                print(f"The story itself fails in the {build} build, with STORY_SEED of {broken}")
        pairs = [pair for pair in zip(old, new) if all(each.figures.keys() >= rows.keys() for each in pair)]
        if not pairs:
            print("No seed has stated every figure in both builds.")
            return False
        verdicts = {judge(name, row, [pair[0] for pair in pairs], [pair[1] for pair in pairs])
                    for name, row in rows.items() if not args.row or name in args.row}
        if WORSE in verdicts or any(each.is_broken for each in new):
            return False
        if UNDECIDED not in verdicts or len(old) >= ROUNDS_MAX * SEEDS_A_ROUND:
            return UNDECIDED not in verdicts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("old", type=Path, help="a build folder with sim_tests")
    add("new", type=Path, help="another")
    add("story", help="as in SUITE.NAME")
    add("--row", action="append", help="judge only this figure (default: all)")
    add("--seed", type=int, default=1000 + secrets.randbelow(10**6), help="the first seed (default: a fresh one)")
    add("-j", "--jobs", type=int, default=len(os.sched_getaffinity(0)), help="plays at once (default: one a core)")
    args = parser.parse_args()
    suite, _, name = args.story.partition(".")
    rows = tomllib.loads(LIMITS.read_text()).get(suite, {}).get(name, {})
    rows.pop("seeds", None)
    if not rows or not rows.keys() >= set(args.row or ()):
        parser.error(f"{LIMITS} has no such story or row")
    for build in (args.old, args.new):
        if not (build / "sim_tests").is_file():
            parser.error(f"{build} has no sim_tests")
    if is_luck(args, args.story, rows):
        print("It was luck. Record the miss in its row, and these figures in the commit's message.")
        return 0
    print("Luck does not explain it.")
    return 1


if __name__ == "__main__":
    sys.exit(main())
