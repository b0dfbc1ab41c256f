#!/usr/bin/env python3
"""The longest turn of the radio's thread, on a long log that ends with an undated command to a list of 256.

example: bench/turns.py --entries 1000000

Real nodes with a roster of 3,000 get a made-up log of commands to a zone. While each job runs, a client asks for
the page, and takes the processor time that the thread spent before each answer. So a busy machine adds nothing.
"""

import argparse
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.live import LiveMesh
from harness.tables import Table

CONSOLE, GATE = 1, 3
UNITS = 3000
TURN_MS_MAX = 100


def roster() -> str:
    """The late command is for the first 256 gates, and the zone has the others."""
    def row(node: int) -> str:
        kind = "console" if node < GATE else "gate"
        return f"{node},{kind},{kind}-{node},{'south' if node < GATE + 256 else 'north'},{node * 100},0\n"

    return "id,kind,name,zones,x_m,y_m\n" + "".join(map(row, range(1, UNITS + 1)))


def longest_turn_ms(mesh: LiveMesh, node: int, job: Callable[[], object]) -> float:
    def thread_ms() -> float:
        pid = mesh.processes[node].pid
        return int(Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split()[0]) / 1e6

    longest = 0.0
    with ThreadPoolExecutor(1) as client:
        done = client.submit(job)
        last = thread_ms()
        while not done.done():
            mesh.call(node, "GET", "/console.css")
            longest, last = max(longest, (now := thread_ms()) - last), now
        done.result()
    return longest


def jobs_at(mesh: LiveMesh, node: int, last: int) -> dict[str, Callable[[], object]]:
    def read(path: str, **query: object) -> str:
        while True:
            try:
                return mesh.call(node, "GET", path, None, **query)
            except RuntimeError as refusal:
                if "to judge entry" not in str(refusal):
                    raise

    jobs: dict[str, Callable[[], object]] = {
        "idle": lambda: time.sleep(12),
        "the late command": lambda: read("/v1/log", stale="true", **{"from": last}),
        "the late command again": lambda: read("/v1/log", stale="true", **{"from": last}),
        "1,000 entries of a queue": lambda: read("/v1/log", stale="true", limit=1000, **{"from": last // 2}),
        "status and metrics": lambda: (mesh.status(node), mesh.metrics(node)),
    }
    if node == CONSOLE:
        return jobs | {"the table of units": lambda: read("/v1/nodes", stale="true")}
    return jobs | {"the inbox": lambda: read("/v1/inbox", stale="true", serves="gate")}


def measure(folder: Path, options: argparse.Namespace) -> Iterator[list[str]]:
    (folder / "nodes.csv").write_text(roster())
    with LiveMesh(options.program, folder, options.host) as mesh:
        mesh.start_medium(loss=0)
        for node, role in ((GATE, "a gate"), (CONSOLE, "a console")):
            subprocess.run([options.filler, "fill", mesh.data(node), "--entries", str(options.entries), "--bundle",
                            f"bundles/{node}", "--late-list"], cwd=folder, check=True, capture_output=True)
            mesh.start(node)
            for name, job in jobs_at(mesh, node, options.entries).items():
                began = time.monotonic()
                turn_ms = longest_turn_ms(mesh, node, job)
                yield [f"{role}: {name}", f"{time.monotonic() - began:.1f}", f"{turn_ms:.0f}",
                       f"{mesh.memory_mb(node, 'RssAnon'):.0f}", "met" if turn_ms <= TURN_MS_MAX else "MISSED"]
            mesh.stop(node)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=lambda path: Path(path).resolve(), default="build/release/emberline")
    parser.add_argument("--filler", type=lambda path: Path(path).resolve(), default="build/release/emberline-long-log")
    parser.add_argument("--entries", type=int, default=1_000_000)
    parser.add_argument("--host", default="127.0.0.1", help="a loopback address for the nodes")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        lines = list(measure(Path(folder), options))
    print(Table("The longest turn", ["", "takes, s", "longest turn, ms", "memory, MB", ""], lines).text())


if __name__ == "__main__":
    main()
