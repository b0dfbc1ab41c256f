"""The processes of one run, HTTP to them, and the record. Times in seconds are mesh time, unless they say `real`."""

import asyncio
import contextlib
import json
import math
import os
import random
import shutil
import subprocess
import sys
import time
from collections import Counter
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

Fact = dict[str, Any]
BROKEN = (OSError, EOFError, ValueError, asyncio.TimeoutError)
SPACING_M = 277  # On a hexagonal plan, 600 units then cover 40 km².
ZONES = 4
MOVER = 'echo "$(date +%s.%N) $0 $(grep -o "c#[0-9]*")" >> '


class Stuck(Exception):
    """The mesh has not done what the next step needs."""


@dataclass(frozen=True)
class Settings:
    seed: int = 1
    nodes: int = 16
    consoles: int = 3
    gates: int = 4
    speed: float = 2
    host: str = "127.0.0.1"


@dataclass(frozen=True)
class Reply:
    status: int  # 0 if no whole answer came.
    lines: list[Fact]
    clock: str = ""

    @property
    def body(self) -> Fact:
        return self.lines[0] if self.lines else {}


def draw_places(chance: random.Random, count: int) -> dict[int, tuple[float, float]]:
    """A round field, with about twelve neighbours a unit."""
    cells = [(SPACING_M * (i + j % 2 / 2), SPACING_M * 0.866 * j) for i in range(-40, 41) for j in range(-40, 41)]
    nearest = chance.sample(sorted(cells, key=lambda cell: math.hypot(*cell))[:count], count)
    return {node: (chance.gauss(x, 40), chance.gauss(y, 40)) for node, (x, y) in enumerate(nearest, 1)}


def zone_of(gate: int) -> str:
    return f"z{gate % ZONES}"


class Field:
    """Used in a `with`, which ends every process and writes the record."""

    def __init__(self, program: Path, settings: Settings, folder: Path) -> None:
        self.settings = settings
        self.chance = random.Random(settings.seed)
        self.places = draw_places(self.chance, settings.nodes)
        self.consoles = list(range(1, settings.consoles + 1))
        self.gates = list(range(settings.consoles + 1, settings.consoles + settings.gates + 1))
        self.running: dict[int, tuple[int, str]] = {}  # Each node's port and token.
        self.disks: Counter[int] = Counter()
        self._program = program
        self._folder = folder
        self._record: list[Fact] = []
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._medium = f"{settings.host}:0"
        self._clock: int | None = None

    def __enter__(self) -> "Field":
        return self

    def __exit__(self, *_: object) -> None:
        self._end(list(self._processes))
        for gate in self.gates:
            moves = self._folder / f"moves-{gate}"
            for real, action, name in map(str.split, moves.read_text().splitlines() if moves.exists() else []):
                self.note("move", node=gate, real=float(real), action=action, name=name)
        (self._folder / "record.jsonl").write_text("".join(json.dumps(fact) + "\n" for fact in self._record))

    def note(self, kind: str, **facts: Any) -> Fact:
        self._record.append({"kind": kind, "t": self.now(), "real": time.time(), **facts})
        return self._record[-1]

    def now(self) -> float:
        """The medium counts mesh time in a file. A busy host slows it, so real time would misjudge what was later."""
        return int.from_bytes(os.pread(self._clock, 8, 16), sys.byteorder) / 1e6 if self._clock else 0.0

    async def sleep(self, seconds: float) -> None:
        end = self.now() + seconds
        while (left := end - self.now()) > 0:
            await asyncio.sleep(min(max(left / self.settings.speed, 0.005), 0.5))

    async def until(self, what: str, holds: Callable[[], Awaitable[bool]], patience_s: float = 400) -> None:
        began = self.now()
        while not await holds():
            if self.now() > began + patience_s:
                raise Stuck(what)
            await self.sleep(1)
        print(f"{time.strftime('%T')}, at {self.now():.0f} s, after {self.now() - began:.0f} s: {what}", flush=True)

    def near(self, centre: int, count: int) -> list[int]:
        return sorted(self.places, key=lambda node: math.dist(self.places[node], self.places[centre]))[:count]

    def data(self, node: int) -> Path:
        return self._folder / "data" / str(node)

    async def tool(self, *words: object) -> Fact:
        """Runs a subcommand, and gives its JSON with its exit code."""
        began = time.time()
        process = await asyncio.create_subprocess_exec(
            self._program, *map(str, words), "--json", cwd=self._folder, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        output, errors = await process.communicate()
        answer: Fact = json.loads(output or "{}") | {"code": process.returncode}
        self.note("tool", words=list(map(str, words)), began=began, answer=answer, errors=errors.decode())
        return answer

    async def provision(self) -> None:
        kinds = dict.fromkeys(self.consoles, "console") | dict.fromkeys(self.gates, "gate")
        rows = [f"{node},{kinds.get(node, 'relay')},unit-{node},{zone_of(node) if node in self.gates else ''},"
                f"{x:.0f},{y:.0f}\n" for node, (x, y) in self.places.items()]
        (self._folder / "nodes.csv").write_text("id,kind,name,zones,x_m,y_m\n" + "".join(rows))
        (self._folder / "output").mkdir()
        if (await self.tool("provision", "nodes.csv"))["code"]:
            raise Stuck("the bundles are written")

    def start_medium(self, cuts: Iterable[tuple[float, float, list[int]]] = ()) -> None:
        """In place of any earlier one, whose time it takes up. Each cut is a start, a length and one side."""
        self._end(["medium"])
        faults = [f'[[fault]]\nat_s = {at_s:.2f}\nfor_s = {for_s}\nkind = "partition"\nnodes = {nodes}\n'
                  for at_s, for_s, nodes in cuts]
        (self._folder / "scenario.toml").write_text(
            f"seed = {self.settings.seed}\nwarmup_s = 0\nduration_s = 1000000\n[radio]\nrange_m = 540\nloss = 0.3\n"
            '[field]\nnodes = "nodes.csv"\n' + "".join(faults))
        greeting = self._spawn("medium", "medium", "scenario.toml", "--key", "medium.key", "--json",
                               "--speed", self.settings.speed, "--listen", self._medium).stdout
        assert greeting
        self._medium = json.loads(greeting.readline())["listening"]
        self._clock = os.open(self._folder / "medium.key.time", os.O_RDONLY)

    async def switch_on(self, nodes: Iterable[int]) -> None:
        await asyncio.gather(*map(self._boot, nodes))

    def switch_off(self, nodes: list[int]) -> None:
        for node in nodes:
            self.running.pop(node, None)
        self._end([f"{part}-{node}" for node in nodes for part in ("node", "act")])

    def empty(self, node: int) -> None:
        self.disks[node] += 1
        self.note("emptied", node=node)
        shutil.rmtree(self.data(node))

    def signal(self, nodes: list[int], number: int) -> None:
        for node in nodes:
            self._processes[f"node-{node}"].send_signal(number)

    async def stream(self, node: int, path: str, body: bytes | None = None,
                     **options: object) -> AsyncGenerator[Reply, None]:
        """Gives an answer's whole lines as they come. It posts if there is a body."""
        if node not in self.running:
            raise ConnectionRefusedError
        (port, token), host = self.running[node], self.settings.host
        query = urlencode({name: str(value).lower() if isinstance(value, bool) else value
                           for name, value in options.items() if value is not None})
        reader, writer = await asyncio.open_connection(host, port, local_addr=(host, 0), limit=1 << 22)
        with contextlib.closing(writer):
            writer.write(f"{'GET' if body is None else 'POST'} {path}?{query} HTTP/1.1\r\nHost: {host}\r\n"
                         f"Authorization: Bearer {token}\r\nContent-Length: {len(body or '')}\r\n\r\n".encode()
                         + (body or b""))
            first, *rows = (await reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")[:-2]
            headers, status = dict(row.split(": ", 1) for row in rows), int(first.split()[1])
            if "content-length" in headers:
                lines = (await reader.readexactly(int(headers["content-length"]))).splitlines()
                yield Reply(status, list(map(json.loads, lines)), headers.get("emberline-clock", ""))
                return
            rest = b""
            yield Reply(status, [])
            while size := int(await reader.readline(), 16):
                *lines, rest = (rest + (await reader.readexactly(size + 2))[:-2]).split(b"\n")
                yield Reply(status, [json.loads(line) for line in lines if line.strip()])

    async def ask(self, node: int, path: str, body: bytes | None = None, patience_real_s: float = 60,
                  **options: object) -> Reply:
        async def collect() -> Reply:
            parts = [part async for part in self.stream(node, path, body, **options)]
            return Reply(parts[0].status, [line for part in parts for line in part.lines], parts[0].clock)

        try:
            return await asyncio.wait_for(collect(), patience_real_s)
        except BROKEN:
            return Reply(0, [])

    async def status(self, node: int) -> Fact:
        return (await self.ask(node, "/v1/status", patience_real_s=10)).body

    async def _boot(self, node: int) -> None:
        name, bundle = f"node-{node}", self._folder / "bundles" / str(node)
        process = self._spawn(name, "node", "--bundle", bundle, "--data", self.data(node), "--json", "--listen",
                              f"{self.settings.host}:0", "--medium", self._medium, "--medium-key", "medium.key")
        assert process.stdout
        greeting = json.loads(await asyncio.to_thread(process.stdout.readline) or "{}")
        if "url" not in greeting:
            raise Stuck(f"node {node} starts")
        self.running[node] = int(greeting["url"].rsplit(":", 1)[1]), (bundle / "api-token").read_text().strip()
        self.note("boot", node=node, disk=self.disks[node], damaged=len(list(self.data(node).rglob("damaged-*"))))
        if node in self.gates:
            self._spawn(f"act-{node}", "act", "gate", "--actions", "open,close", "--safe", "close",
                        "--data", self.data(node), "--", "sh", "-c", f"{MOVER} moves-{node}")

    def _spawn(self, name: str, *words: object) -> subprocess.Popen[bytes]:
        with (self._folder / "output" / name).open("ab") as output:
            self._processes[name] = subprocess.Popen(
                [self._program, *map(str, words)], cwd=self._folder, stderr=output, start_new_session=True,
                stdout=output if words[0] == "act" else subprocess.PIPE)
        return self._processes[name]

    def _end(self, names: list[str]) -> None:
        ending = {name: self._processes.pop(name) for name in names if name in self._processes}
        for name, process in ending.items():
            self.note("ended", name=name, by_itself=process.poll())
            process.kill()
        for process in ending.values():
            process.communicate()
