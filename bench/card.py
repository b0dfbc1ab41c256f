#!/usr/bin/env python3
"""What a month costs a small board: the bytes that its card is given, its memory, and the delay that damage brings.

example: sudo unshare --mount bench/card.py

It runs real nodes, and prints one table. `writes` mounts an ext4 loop device for each node that it measures, so it
needs root, and takes ten minutes. `damage` takes twenty minutes and 5 GB.
"""

import argparse
import contextlib
import json
import math
import mmap
import os
import random
import shutil
import sqlite3
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.live import LiveMesh, wait_until
from harness.processes import numbers_in
from harness.tables import Table

Row = tuple[str, float, float | None]  # what is measured, its figure, and the most that it may be
MONTH_S = 30 * 86400
SMALL_ROSTER = "id,kind,name,x_m,y_m\n1,console,north,100,0\n2,console,south,200,0\n3,gate,gate-3,300,0\n"
GATE = 3


def round_field(rng: random.Random, count: int = 30) -> str:
    """With the brief's 15 units a square kilometre. The first three are consoles."""
    step = 277
    places = sorted(((step * (i + j % 2 / 2), step * 0.866 * j) for i in range(-9, 10) for j in range(-9, 10)),
                    key=lambda place: math.hypot(*place))[:count]
    rng.shuffle(places)
    return "id,role,x_m,y_m\n" + "".join(
        f"{node},{'console' if node <= 3 else 'relay'},{rng.gauss(x, 60):.0f},{rng.gauss(y, 60):.0f}\n"
        for node, (x, y) in enumerate(places, 1))


@contextlib.contextmanager
def card_under(mesh: LiveMesh, node: int) -> Iterator[Path]:
    """Moves the node to a file system of its own, and gives that device's counters."""
    image, mounted = mesh.folder / f"card-{node}.img", mesh.folder / f"card-{node}"
    mounted.mkdir()
    with image.open("wb") as file:
        file.truncate(1 << 30)
    subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", image], check=True)
    subprocess.run(["mount", "-o", "loop,noatime", image, mounted], check=True)
    try:
        mesh.stop(node)
        mesh.data(node).symlink_to(shutil.move(mesh.data(node), mounted / "data"))
        mesh.start(node)
        device = mounted.stat().st_dev
        yield Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    finally:
        subprocess.run(["umount", "--lazy", mounted], check=True)


def send_steadily(mesh: LiveMesh, console: int, rate: float, seconds: float, rng: random.Random) -> None:
    due = time.monotonic()
    end = due + seconds
    with ThreadPoolExecutor(64) as clients:
        sent = []
        while (due := due + rng.expovariate(rate)) < end:
            time.sleep(max(due - time.monotonic(), 0))
            sent.append(clients.submit(mesh.send, console, rng.randbytes(100).hex().encode()))
        for each in sent:
            each.result()


def measure_writes(folder: Path, options: argparse.Namespace) -> Iterator[Row]:
    rng = random.Random(options.seed)
    (folder / "nodes.csv").write_text(round_field(rng))
    with LiveMesh(options.program, folder, options.host) as mesh, contextlib.ExitStack() as cards:
        mesh.start_medium(loss=0.3)
        for node in range(1, 31):
            mesh.start(node)
        mesh.wait_until_whole()
        time.sleep(60)  # until the voters have been chosen anew
        voters = mesh.status(1)["voters"]
        console = min((1, 2, 3), key=voters.__contains__)
        roles = {"a relay": max(set(mesh.ports) - set(voters)), "a voter": max(voters),
                 "a console that sends them all": console}
        counters = {role: cards.enter_context(card_under(mesh, node)) for role, node in roles.items()}
        mesh.wait_until_whole()
        # Until the journals have stopped growing, and the console forgets a command for each that it takes.
        send_steadily(mesh, console, 25, 180, rng)

        def counts_of(role: str) -> tuple[float, ...]:
            metrics = mesh.metrics(roles[role])
            sectors_written = int(counters[role].read_text().split()[6])
            return metrics["delivered_index"], metrics["disk_writes_total"], sectors_written * 512

        for rate, seconds, limits in ((10, 100, (4, 10, 25)), (1, 200, (12, None, None))):
            before = {role: counts_of(role) for role in roles}
            send_steadily(mesh, console, rate, seconds, rng)
            for role, limit in zip(roles, limits):
                commands, batches, written = (new - old for new, old in zip(counts_of(role), before[role]))
                if mesh.status(roles[role])["voter"] != (role == "a voter"):
                    role += ", whose seat has changed"
                yield f"kB a command at {rate} a second: {role}", written / commands / 1e3, limit
                yield "  synced writes a command", batches / commands, None
                yield "  GB in 30 days", written / commands * rate * MONTH_S / 1e9, None


def fill(mesh: LiveMesh, data: Path | str, bundle: str, options: argparse.Namespace) -> None:
    """Makes up commands of 200 bytes, each with a retry key."""
    subprocess.run([options.filler, "fill", data, "--entries", str(options.entries), "--bundle", bundle],
                   cwd=mesh.folder, check=True, capture_output=True)


def inherit_long_log(mesh: LiveMesh, options: argparse.Namespace) -> None:
    """Far quicker than sending them: the commands are made up, and a successor mesh takes them over."""
    others = "".join(f"{node},relay,relay-{node},{node},50\n" for node in range(4, 601))
    (mesh.folder / "old.csv").write_text(SMALL_ROSTER + others)
    mesh.run("provision", "old.csv", "--out", "old")
    fill(mesh, "old-data", "old/1", options)
    old = ["--data", "old-data", "--bundle", "old/1"]
    old_mesh = json.loads(mesh.run("log", *old, "--limit", 1, "--json"))["mesh"]
    mesh.run("successor", "nodes.csv", *old, "--out", "bundles", "--abandon-mesh", old_mesh)
    shutil.rmtree(mesh.folder / "old-data")
    for node in (1, 2, GATE):
        mesh.run("log", "import", "bundles/inherited-log.jsonl", "--bundle", f"bundles/{node}", "--data",
                 mesh.data(node))
    (mesh.folder / "bundles/inherited-log.jsonl").unlink()


def spoil(database: Path, index: int, whole_sector: bool) -> None:
    with contextlib.closing(sqlite3.connect(database)) as tables:
        [value] = tables.execute("SELECT value FROM entries WHERE place = ?", [index]).fetchone()
    with database.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        place = content.find(value) + len(value) // 2
        if whole_sector:
            content[place // 4096 * 4096:place // 4096 * 4096 + 4096] = bytes(4096)
        else:
            content[place] ^= 1


def slowest_close_s(mesh: LiveMesh) -> float:
    """From the gate's start until well after its own pass over the log has met the damage."""
    def close() -> float:
        began = time.monotonic()
        mesh.send(1, b"close", targets=GATE, wait="delivered")
        return time.monotonic() - began

    with ThreadPoolExecutor(200) as clients:
        closes = []
        calls_left = 20
        while calls_left > 0:
            closes.append(clients.submit(close))
            calls_left -= mesh.metrics(GATE)["entries_refilled_total"] > 0
            time.sleep(0.5)
        return max(each.result() for each in closes)


def measure_keys(folder: Path, options: argparse.Namespace) -> Iterator[Row]:
    (folder / "nodes.csv").write_text(SMALL_ROSTER)
    with LiveMesh(options.program, folder, options.host) as mesh:
        mesh.start_medium(loss=0)

        def memory_mb() -> tuple[float, ...]:
            mesh.start(GATE)
            figures = tuple(mesh.memory_mb(GATE, kind) for kind in ("RssAnon", "VmHWM"))
            mesh.stop(GATE)
            return figures

        own_mb, most_mb = memory_mb()
        yield "MB of memory of a relay with no log", most_mb, None
        shutil.rmtree(mesh.data(GATE))
        fill(mesh, mesh.data(GATE), f"bundles/{GATE}", options)
        size = (mesh.data(GATE) / "node.db").stat().st_size
        yield "bytes of the card for a command of 200", size / options.entries, None
        own_with_keys_mb, most_with_keys_mb = memory_mb()
        yield "bytes of memory for a retry key, after a restart", (own_with_keys_mb - own_mb) * 1e6 / options.entries, 9
        yield "  during the restart", (most_with_keys_mb - most_mb) * 1e6 / options.entries, None


def measure_damage(folder: Path, options: argparse.Namespace) -> Iterator[Row]:
    (folder / "nodes.csv").write_text(SMALL_ROSTER)
    mesh = LiveMesh(options.program, folder, options.host)
    inherit_long_log(mesh, options)
    with mesh:
        mesh.start_medium(loss=0)
        for node in (1, 2, GATE):
            mesh.start(node)
        mesh.wait_until_whole()
        wait_until(lambda: mesh.status(GATE)["delivered"] >= options.entries, "the gate has checked its import")
        read = numbers_in(Path(f"/proc/{mesh.processes[GATE].pid}/io").read_text())["read_bytes"]
        size = (mesh.data(GATE) / "node.db").stat().st_size
        yield "times that the card gives a log, while its import is checked", read / size, None
        for damage, index in (("one bad bit", 3000), ("a blank sector", 4000)):
            mesh.stop(GATE)
            spoil(mesh.data(GATE) / "node.db", index, whole_sector=damage != "one bad bit")
            mesh.start(GATE)
            mesh.wait_until_whole()
            mesh.send(1, b"close", targets=GATE, wait="delivered")
            yield f"s for a close at a gate with {damage} in {options.entries:,} entries", slowest_close_s(mesh), 2


def measure_act(folder: Path, options: argparse.Namespace) -> Iterator[Row]:
    (folder / "nodes.csv").write_text(SMALL_ROSTER)
    with LiveMesh(options.program, folder, options.host) as mesh, ThreadPoolExecutor(32) as clients:
        mesh.start_medium(loss=0, speed=100)
        for node in (1, 2, GATE):
            mesh.start(node)
        mesh.wait_until_whole()
        for past in (3_000, 30_000):
            while (left := past - mesh.status(1)["delivered"]) > 0:
                moves = [(b"open", b"close")[number % 2] for number in range(min(left, 1000))]
                list(clients.map(lambda move: mesh.send(1, move, targets=GATE, wait="queued"), moves))
                wait_until(lambda: not (status := mesh.status(1))["queued"] + status["pending"], "all are logged")
            mesh.spawn("act", "act", "gate", "--actions", "open,close", "--safe", "close", "--data", mesh.data(GATE),
                       "--state", f"act-{past}", "--", "true")
            mesh.send(1, b"close", targets=GATE, wait="confirmed")
            yield f"MB of memory of a new act, with {past:,} past commands", mesh.memory_mb("act", "VmHWM"), 25
            mesh.stop("act")


PARTS = {"writes": measure_writes, "keys": measure_keys, "damage": measure_damage, "act": measure_act}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", choices=PARTS, action="append", help="a part of the table")
    parser.add_argument("--program", type=lambda path: Path(path).resolve(), default="build/release/emberline")
    parser.add_argument("--filler", type=lambda path: Path(path).resolve(), default="build/release/emberline-long-log")
    parser.add_argument("--entries", type=int, default=2_600_000, help="of the long log")
    parser.add_argument("--seed", type=int, default=1, help="for the field and the load of `writes`")
    parser.add_argument("--host", default="127.0.0.1", help="a loopback address for the nodes")
    options = parser.parse_args()
    lines = []
    for part in options.only or PARTS:
        with tempfile.TemporaryDirectory() as folder:
            for name, figure, limit in PARTS[part](Path(folder), options):
                verdict = "" if limit is None else "met" if figure <= limit else "MISSED"
                lines.append([name, f"{figure:.2f}", "" if limit is None else f"{limit:g}", verdict])
    print(Table("A month on a card", ["", "figure", "at most", ""], lines).text())


if __name__ == "__main__":
    main()
