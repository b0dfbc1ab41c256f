#!/usr/bin/env python3
"""What one node process costs under a steady load: processor time, memory, syncs and bytes written.

example: bench/node_cost.py out/scenarios/steady-10

It starts `emberline cluster run`, and compares each node's counters at two indexes of the log. Figures are per
command, so a host that slows the mesh's time does not flatter them.
"""

import argparse
import csv
import json
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from harness.processes import arguments_of, cpu_seconds_by_thread, numbers_in

START_S = 5  # of the load, which is left out
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def node_processes(cluster: subprocess.Popen[bytes]) -> list[Path]:
    children = [Path("/proc", pid) for task in Path(f"/proc/{cluster.pid}/task").iterdir()
                for pid in (task / "children").read_text().split()]
    return [child for child in children if "node" in arguments_of(child)]


def counters_of(process: Path) -> dict[str, float]:
    arguments = arguments_of(process)
    address = json.loads((process / "cwd" / arguments[arguments.index("--data") + 1] / "api.json").read_text())
    request = urllib.request.Request(address["url"] + "/metrics",
                                     headers={"Authorization": f"Bearer {address['token']}"})
    with DIRECT.open(request) as answer:
        text = answer.read().decode()
    counters = numbers_in(text + (process / "io").read_text() + (process / "smaps_rollup").read_text())
    threads = cpu_seconds_by_thread(process)
    counters["loop_s"] = threads.pop(process.name)
    counters["disk_s"] = sum(threads.values())
    return counters


def counters_at(cluster: subprocess.Popen[bytes], index: int) -> dict[Path, dict[str, float]]:
    while cluster.poll() is None:
        time.sleep(1)
        try:
            nodes = node_processes(cluster)
            if nodes and counters_of(nodes[0])["emberline_delivered_index"] >= index:
                return {node: counters_of(node) for node in nodes}
        except OSError:
            continue  # not every node has booted yet
    raise SystemExit(f"the run ended before index {index}")


def rate_of(scenario: Path) -> float:
    with (scenario / "commands.csv").open(newline="") as file:
        times = [float(row["t_s"]) for row in csv.DictReader(file)]
    return (len(times) - 1) / (max(times) - min(times))


def costs(before: dict[str, float], after: dict[str, float], rate: float) -> dict[str, float]:
    def per_command(name: str) -> float:
        commands = after["emberline_delivered_index"] - before["emberline_delivered_index"]
        return (after[name] - before[name]) / max(commands, 1)

    loop, disk, writing = (100 * per_command(name) * rate
                           for name in ("loop_s", "disk_s", "emberline_disk_write_seconds_total"))
    return {"% of a core": loop + disk,
            "  of which for the disk and for proofs": disk,
            "% of the time with a write under way": writing,
            "own memory, MB": (after["Private_Clean"] + after["Private_Dirty"]) / 1000,
            "synced writes a command": per_command("emberline_disk_writes_total"),
            "kB written a command": per_command("write_bytes") / 1000}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path, help="the folder of one with a steady load")
    parser.add_argument("--program", default="build/release/emberline")
    parser.add_argument("--commands", type=int, default=300, help="how many to measure over")
    options = parser.parse_args()
    rate = rate_of(options.scenario)
    first_index = round(START_S * rate)
    with tempfile.TemporaryDirectory() as out:
        with subprocess.Popen([options.program, "cluster", "run", options.scenario, "--out", out]) as cluster:
            try:
                before = counters_at(cluster, first_index)
                after = counters_at(cluster, first_index + options.commands)
            finally:
                cluster.send_signal(signal.SIGINT)
    by_node = [costs(before[node], after[node], rate) for node in before]
    print(f"{f'{len(by_node)} nodes, {rate:.1f} commands a second':40}{'mean':>8}{'most':>8}")
    for name in by_node[0]:
        values = [node[name] for node in by_node]
        print(f"{name:40}{statistics.mean(values):8.2f}{max(values):8.2f}")


if __name__ == "__main__":
    main()
