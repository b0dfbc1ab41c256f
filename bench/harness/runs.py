"""Draws the scenarios, and plays each for every contender and seed."""

import csv
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.suites import Row

REPOSITORY = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Contender:
    name: str
    command: tuple[str, ...]  # followed by SCENARIO --out DIR
    is_baseline: bool = False


@dataclass(frozen=True)
class Run:
    row: Row
    contender: Contender
    seed: int
    about: dict[str, Any]
    report: dict[str, Any] | None  # nothing if the program failed
    error: str
    everywhere: list[tuple[float, float]]  # each command's submission, and its everywhere time
    wall_s: float


def scenario_folder(out: Path, seed: int) -> Path:
    return out / "scenarios" / str(seed)


def draw_scenarios(out: Path, seed: int, rows: list[Row]) -> None:
    subprocess.run([sys.executable, REPOSITORY / "scenarios/make.py", scenario_folder(out, seed), "--seed", str(seed),
                    *(row.name for row in rows)], check=True)


def read_everywhere(record: Path) -> list[tuple[float, float]]:
    with (record / "latency.csv").open(newline="") as file:
        return [(float(line["submitted_s"]), float(line["to_everywhere_s"]))
                for line in csv.DictReader(file) if line["to_everywhere_s"]]


def play(out: Path, row: Row, contender: Contender, seed: int) -> Run:
    scenario = scenario_folder(out, seed) / row.name
    about = json.loads((scenario / "about.json").read_text())
    record = out / contender.name / f"{row.name}.{seed}"
    record.mkdir(parents=True, exist_ok=True)
    report, log = record / "report.json", record / "output.txt"
    report.unlink(missing_ok=True)
    started = time.monotonic()
    with log.open("w") as file:
        code = subprocess.run([*contender.command, str(scenario), "--out", str(record)],
                              stdout=file, stderr=subprocess.STDOUT).returncode
    wall_s = time.monotonic() - started
    # Exit code 1 is a run that ended and was judged to have failed.
    if code not in (0, 1) or not report.exists():
        last_line = "".join(log.read_text(errors="replace").splitlines()[-1:])
        return Run(row, contender, seed, about, None, f"exit code {code}: {last_line}", [], wall_s)
    return Run(row, contender, seed, about, json.loads(report.read_text()), "", read_everywhere(record), wall_s)


def play_all(out: Path, rows: list[Row], contenders: list[Contender], seeds: list[int], jobs: int,
             quiet: bool) -> list[Run]:
    pool = ThreadPoolExecutor(jobs)
    try:
        list(pool.map(lambda seed: draw_scenarios(out, seed, rows), seeds))
        futures = [pool.submit(play, out, row, contender, seed)
                   for contender in contenders for row in rows for seed in seeds]
        for count, future in enumerate(as_completed(futures), 1):
            run = future.result()
            if not quiet:
                print(f"[{count}/{len(futures)}] {run.contender.name} {run.row.name}, seed {run.seed}: "
                      f"{run.wall_s:.0f} s", file=sys.stderr)
        return [future.result() for future in futures]
    finally:
        pool.shutdown(cancel_futures=True)
