"""The clients: those that give commands, those that fly in sectors, and a reader of each node's log."""

import asyncio
import itertools
import math
import random
import re
import time
import uuid
import zlib
from collections.abc import Coroutine
from typing import Any

from .field import BROKEN, Fact, Field, Reply, zone_of

SETTLED = ("accepted", "expired", "unsent")
ALIKE = ("index", "hash", "console", "stamp", "zone", "urgent", "span", "repeat_of")
TOLD = ("error", "state", "index", "confirmed", "receipts", "superseded_at", "repeat", "holder", "offered_to")
SECTORS = ("east", "west", "wild")
SEIZED = "wild"  # Nobody seizes the others, so no two flights in one of them may ever overlap.


def now_ms() -> int:
    return time.monotonic_ns() // 10**6


def name_of(entry: Fact) -> str | None:
    """Each of our commands has its name in its remark."""
    found = re.search(r"c#\d+", entry["text"])
    return found[0] if found else None


def token(giver: int, count: int, urgent: bool, body: bytes) -> str:
    digits = f"{giver:08x}{count:011x}{random.getrandbits(28):07x}"
    check = zlib.crc32(f"{digits} {urgent:d} ".encode() + body) & 0xFFFF
    return f"{digits[:8]}-{digits[8:12]}-8{digits[12:15]}-8{digits[15:18]}-{digits[18:]}{check:04x}"


def told(reply: Reply) -> Fact:
    return {"status": reply.status} | {key: reply.body[key] for key in TOLD if key in reply.body}


class Crews:
    def __init__(self, field: Field) -> None:
        self.read_to: dict[int, int] = {}
        self.in_reach = list(field.consoles)  # Those at which a command may be given or retried.
        self.is_flying = False
        self._field = field
        self._numbers = itertools.count(1)
        self._last_ms = 0
        self._versions: dict[str, int] = {}
        self._jobs: list[asyncio.Task[Any]] = []

    def start(self, job: Coroutine[Any, Any, Any]) -> None:
        self._jobs.append(asyncio.create_task(job))

    async def finish(self) -> None:
        self.is_flying = False
        while self._jobs:
            await self._jobs.pop()

    def version(self, node: int, entry: Fact) -> int:
        """Each different reading of an entry is recorded once, and has a number."""
        facts = {key: entry.get(key) for key in ALIKE} | {
            "name": name_of(entry), "verdict": entry["verdict"].replace("unproven", "applies"),
            "superseded_at": entry["superseded_at"], "may_be_superseded": entry.get("may_be_superseded"),
            "by_console": node in self._field.consoles}
        if (text := repr(facts)) not in self._versions:
            self._versions[text] = len(self._versions)
            self._field.note("version", number=self._versions[text], **facts)
        return self._versions[text]

    async def follow(self, node: int) -> None:
        """It resumes by its cursor, and begins again on a new disk, or if the node refuses that."""
        field, cursor = self._field, None
        reader: Fact = {}
        while True:
            if reader.get("disk") != field.disks[node] or "refused" in reader:
                reader = field.note("reader", node=node, disk=field.disks[node], versions=[], times=[])
                cursor, self.read_to[node] = None, 0
            try:
                async for reply in field.stream(node, "/v1/log", follow=True, after=cursor):
                    for entry in reply.lines:
                        if "error" not in entry:
                            reader["versions"].append(self.version(node, entry))
                            reader["times"].append(round(field.now(), 2))
                            cursor, self.read_to[node] = entry["cursor"], entry["index"]
                        elif entry["error"] in ("other_history", "behind_cursor"):
                            reader["refused"] = {"t": field.now(), "error": entry["error"]}
            except BROKEN:
                pass
            await asyncio.sleep(0.5)

    async def post(self, console: int, path: str, body: bytes, given_ms: int, **options: object) -> Reply:
        """Dates the request by the console's clock, as docs/operators/api.md says."""
        asked = now_ms()
        boot, _, reading = (await self._field.ask(console, "/v1/status", patience_real_s=20)).clock.rpartition(".")
        if not boot:
            return Reply(0, [])
        start = int(reading) - math.ceil((now_ms() - given_ms) * 1.001)
        end = int(reading) + 1 + math.ceil(given_ms - asked + abs(given_ms - asked) / 1000)
        return await self._field.ask(console, path, body, 60, given=f"{boot}.{start}..{boot}.{end}", **options)

    def draft(self, console: int, words: str, targets: str | None = None, gates: tuple[int, ...] = (),
              urgent: bool = False, expiry_s: object = None, size: int = 0) -> Fact:
        """The moment at which a crew gives a command."""
        name, before = f"c#{next(self._numbers)}", self._field.now()
        while (given_ms := now_ms()) == self._last_ms:  # A giver's count must rise.
            pass
        self._last_ms = given_ms
        return self._field.note(
            "command", name=name, console=console, action=words.split()[0], text=f"{words}: {name} ".ljust(size, "x"),
            targets=targets, gates=gates, urgent=urgent, expiry_s=expiry_s, given_ms=given_ms, not_before=before)

    def draw(self, console: int) -> Fact:
        chance, gates = self._field.chance, self._field.gates
        expiry_s = chance.choice([None, None, 10, 120, "never", "never"])
        if (lot := chance.random()) > 0.3:
            return self.draft(console, "note", expiry_s=expiry_s, size=chance.choice([200] * 8 + [20, 150]))
        aim = {chance.choice(gates[:3] if chance.random() < 0.6 else gates) for _ in range(chance.choice([1, 1, 2]))}
        targets = ",".join(f"unit-{gate}" if gate % 2 else str(gate) for gate in aim)
        if lot < 0.015:
            targets, aim = f"zone:{zone_of(min(aim))}", {gate for gate in gates if zone_of(gate) == zone_of(min(aim))}
        action = chance.choice(["open", "close"])
        urgent = chance.random() < (0.3 if action == "close" else 0.05)
        return self.draft(console, action, targets, tuple(aim), urgent, expiry_s, chance.choice([0, 130, 200]))

    async def submit(self, command: Fact, console: int, wait: str) -> Reply:
        """One try. Three keys in four are tokens, and the rest come with their giver beside them."""
        body, giver, count = command["text"].encode(), 1000 + command["console"], command["given_ms"]
        has_token, is_first = count % 4 != 0, "key" not in command
        if is_first:
            command["key"] = token(giver, count, command["urgent"], body) if has_token else str(uuid.uuid4())
        disk = self._field.disks[console]
        attempt = self._field.note("try", name=command["name"], node=console, disk=disk, wait=wait)
        reply = await self.post(
            console, "/v1/commands", body, count, retry_key=command["key"], first_try=is_first, wait=wait,
            timeout_s=15, giver=None if has_token else f"{giver}.{count}",
            **{name: command[name] for name in ("targets", "urgent", "expiry_s")})
        attempt.update(told(reply), answered=self._field.now(), answered_real=time.time())
        return reply

    async def give(self, command: Fact) -> None:
        """Some requests stall on their way, and some are retried though they had their answer."""
        chance, console = self._field.chance, command["console"]
        if chance.random() < 0.1:
            await self._field.sleep(chance.uniform(0, 8))
        for _ in range(5):
            wait = chance.choice(["accepted", "confirmed"]) if command["gates"] else "accepted"
            state = (await self.submit(command, console, wait)).body.get("state")
            if state in SETTLED and (state != "accepted" or chance.random() > 0.03):
                return
            await self._field.sleep(chance.choice([0.5, 3, 8]))
            console = chance.choice(self.in_reach) if chance.random() < 0.6 else console

    async def review(self, console: int) -> None:
        """What the console says of each of its commands, which includes those whose senders have given up."""
        for line in (await self._field.ask(console, "/v1/commands", limit=4096)).lines:
            if "ticket" in line and (name := name_of(line)):
                self._field.note("listed", name=name, node=console, answered=self._field.now(),
                                 answered_real=time.time(), **told(Reply(200, [line])))

    async def offer(self, steps: list[tuple[int, int]]) -> None:
        """Each step is a length and a rate. A few consoles are far busier than the rest."""
        field, at = self._field, self._field.now()
        for seconds, rate in steps:
            end, ranks = at + seconds, field.chance.sample(self.in_reach, len(self.in_reach))
            while (at := at + field.chance.expovariate(rate)) < end:
                await field.sleep(at - field.now())
                [console] = field.chance.choices(ranks, [1 / (1 + rank) for rank in range(len(ranks))])
                self.start(self.give(self.draw(console)))
            await field.sleep((at := end) - field.now())

    async def step(self, console: int, sector: str, step: str, timeout_s: float = 30, **options: object) -> bool:
        attempt, given_ms = self._field.note("step", node=console, sector=sector, step=step), now_ms()
        reply = await self.post(console, "/v1/sectors", b"", given_ms, step=step, sector=sector, timeout_s=timeout_s,
                                giver=f"{1000 + console}.{given_ms}", **options)
        attempt.update(told(reply), answered=self._field.now(), answered_real=time.time())
        return reply.status == 200

    async def sectors(self, console: int) -> list[Fact] | None:
        reply = await self._field.ask(console, "/v1/sectors")
        if reply.status != 200:
            return None
        self._field.note("sectors", node=console, rows=[
            {key: row.get(key) for key in ("sector", "holder", "offered_to", "index")} for row in reply.lines])
        # Each console has its own word on whether a seizure has settled.
        return [{key: value for key, value in row.items() if key != "settling"} for row in reply.lines]

    async def fly(self, console: int, sector: str, crews: list[int]) -> None:
        """It keeps the manual's rules for flying. But it is impatient, and may change its mind after no answer."""
        field, chance = self._field, self._field.chance
        while self.is_flying:
            rows = [row for row in await self.sectors(console) or [] if row["sector"] == sector]
            step = "accept" if rows and rows[0].get("offered_to") == console else "take"
            if sector == SEIZED and chance.random() < 0.1:
                step = "seize"
            reason = "lost" if step == "seize" else None
            after = rows[0].get("index") if rows and step == "seize" else None
            if await self.step(console, sector, step, chance.choice([1, 15]), reason=reason, after=after):
                flight = field.note("flight", node=console, sector=sector, step=step)
                await field.sleep(chance.uniform(1, 6))
                flight["landed_real"] = time.time()
                heir = chance.choice([None, *(crew for crew in crews if crew != console)])
                await self.step(console, sector, "offer" if heir else "release", chance.choice([0.1, 15]), to=heir)
            await field.sleep(chance.choice([0, 1, 4]))

    def take_off(self) -> None:
        self.is_flying = True
        for sector in SECTORS:
            crews = self._field.chance.sample(self.in_reach, min(len(self.in_reach), 3))
            for console in crews:
                self.start(self.fly(console, sector, crews))
