#!/usr/bin/env python3
"""Measures the CPU and memory of a running cluster's processes on this machine.

    bench/process_load.py out/run --seconds 30
"""

import argparse
import os
import statistics
import time
from collections import defaultdict
from pathlib import Path

from harness.processes import arguments_of, cpu_seconds_by_thread, numbers_in


def find_processes(folder: str) -> dict[Path, str]:
    """The subcommand of each `emberline` whose arguments name the folder, by its place under /proc."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            program, *arguments = arguments_of(process)
        except OSError:
            continue
        if Path(program).name == "emberline" and any(folder in argument for argument in arguments):
            found[process] = arguments[0]
    return found


def cpu_seconds(process: Path) -> float:
    return sum(cpu_seconds_by_thread(process).values())


def own_megabytes(process: Path) -> float:
    """Its private pages, and its share of those that the processes have in common."""
    return numbers_in((process / "smaps_rollup").read_text())["Pss"] / 1024


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", help="a folder that the cluster's commands name, such as their --out")
    parser.add_argument("--seconds", type=float, default=30)
    options = parser.parse_args()

    processes = find_processes(options.folder)
    before = {process: (cpu_seconds(process), time.monotonic()) for process in processes}
    time.sleep(options.seconds)
    shares = {process: (cpu_seconds(process) - cpu) / (time.monotonic() - wall)
              for process, (cpu, wall) in before.items()}

    kinds: dict[str, list[Path]] = defaultdict(list)
    for process, kind in processes.items():
        kinds[kind].append(process)
    print(f"{len(os.sched_getaffinity(0))} cores, over {options.seconds:g} s of wall time")
    for kind, members in sorted(kinds.items()):
        cpu = [100 * shares[process] for process in members]
        memory = [own_megabytes(process) for process in members]
        print(f"{len(members):5} x {kind:8} {statistics.mean(cpu):6.2f}% of a core (most {max(cpu):.2f}%), "
              f"{statistics.mean(memory):.1f} MB (most {max(memory):.1f})")


if __name__ == "__main__":
    main()
