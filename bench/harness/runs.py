"""Draws the scenarios, and plays each for every contender and seed."""

import csv
import fcntl
import hashlib
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

from harness.suites import Row

REPOSITORY = Path(__file__).resolve().parents[2]
NOTHING_KNOWN = {"hops": 0, "disturbed_s": None, "drawn": None}
OUT_OF_TIME = "stopped at the time limit"


@dataclass(frozen=True)
class Contender:
    name: str
    command: tuple[str, ...]  # followed by SCENARIO --out DIR
    is_baseline: bool = False
    draw: int | None = None  # of the nodes' luck, in place of EMBERLINE_DRAW
    limit_s: float | None = None  # of the host's time, for each run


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
    if names := [row.name for row in rows if not row.folder]:
        subprocess.run([sys.executable, REPOSITORY / "scenarios/make.py", scenario_folder(out, seed),
                        "--seed", str(seed), *names], check=True)


@cache
def digest_of(file: Path) -> str:
    return hashlib.sha256(file.read_bytes()).hexdigest()


def key_of(contender: Contender, scenario: Path, seed: int) -> str:
    """All that a run in virtual time depends on, if the scenario's files lie in its folder."""
    program, *words = contender.command
    files = [Path(shutil.which(program) or program), *sorted(file for file in scenario.rglob("*") if file.is_file())]
    return hashlib.sha256(repr([*map(digest_of, files), words, contender.draw, seed]).encode()).hexdigest()[:16]


def read_everywhere(record: Path) -> list[tuple[float, float]]:
    with (record / "latency.csv").open(newline="") as file:
        return [(float(line["submitted_s"]), float(line["to_everywhere_s"]))
                for line in csv.DictReader(file) if line["to_everywhere_s"]]


def play(out: Path, row: Row, contender: Contender, seed: int, reuse: bool) -> Run:
    scenario = row.folder or scenario_folder(out, seed) / row.name
    about = NOTHING_KNOWN if row.folder else json.loads((scenario / "about.json").read_text())
    name = f"{row.name.replace('/', '_')}.{seed}"
    record = out / "kept" / name / key_of(contender, scenario, seed) if reuse else out / contender.name / name
    record.mkdir(parents=True, exist_ok=True)
    report, log, ended = record / "report.json", record / "output.txt", record / "wall_s.txt"
    with log.open("a") as file:
        fcntl.flock(file, fcntl.LOCK_EX)  # two contenders may be one program
        if not (reuse and ended.exists()):
            file.truncate(0)
            report.unlink(missing_ok=True)
            draw = {} if contender.draw is None else {"EMBERLINE_DRAW": str(contender.draw)}
            words = [*contender.command, str(scenario), "--out", str(record), *["--seed", str(seed)] * bool(row.folder)]
            started = time.monotonic()
            try:
                code = subprocess.run(words, stdout=file, stderr=subprocess.STDOUT, env=os.environ | draw,
                                      timeout=contender.limit_s).returncode
            except subprocess.TimeoutExpired:
                return Run(row, contender, seed, about, None, OUT_OF_TIME, [], time.monotonic() - started)
            wall_s = time.monotonic() - started
            # Exit code 1 is a run that ended and was judged to have failed.
            if code not in (0, 1) or not report.exists():
                last_line = "".join(log.read_text(errors="replace").splitlines()[-1:])
                return Run(row, contender, seed, about, None, f"exit code {code}: {last_line}", [], wall_s)
            ended.write_text(f"{wall_s}\n")
    return Run(row, contender, seed, about, json.loads(report.read_text()), "", read_everywhere(record),
               float(ended.read_text()))


def play_all(out: Path, rows: list[Row], contenders: list[Contender], seeds: list[int], jobs: int,
             quiet: bool, reuse: bool = False) -> list[Run]:
    """With `reuse`, a run that `out` has from the same program and scenario is not played again."""
    pool = ThreadPoolExecutor(jobs)
    try:
        list(pool.map(lambda seed: draw_scenarios(out, seed, rows), seeds))
        futures = [pool.submit(play, out, row, contender, seed, reuse)
                   for contender in contenders for row in rows for seed in seeds]
        for count, future in enumerate(as_completed(futures), 1):
            run = future.result()
            if not quiet:
                print(f"[{count}/{len(futures)}] {run.contender.name} {run.row.name}, seed {run.seed}: "
                      f"{run.wall_s:.0f} s", file=sys.stderr)
        return [future.result() for future in futures]
    finally:
        pool.shutdown(cancel_futures=True)
