"""Plays real node processes in real time, under uneven load and faults, and judges what their clients saw."""

import argparse
import base64
import hashlib
import itertools
import json
import random
import signal
import sys
import threading
import time

from . import check
from .field import CLOCK, NET_ERRORS, Field, Inconclusive, ModemField, fault, now, receive, send, until

LOAD_S = 115
SETTLE_S = 120  # Of mesh time, for the healed field to be whole, and then again for it to settle.
FAULTS = {"kill": 5, "stop": 1, "pause": 4, "wipe": 2, "restore": 2, "full": 1.5, "blackout": 1.2, "medium": 0.7,
          "dark": 0.5, "shift": 1, "staggered": 0.8}
MODEM_FAULTS = {"medium": 0, "dark": 0, "partition": 3, "jam": 1, "mute": 1, "unplug": 1.5}
KEY_LIST_MARK = b"\xff\x00order\xe7\x14"  # as in docs/maintainers/disk.md
FLAVOURS = ["plain", "idle", "wide", "peak", "cards"]
AIR = ["partition", "partition", "jam", "mute", "slow_disk"]


def digest(payload):
    return hashlib.sha1(payload).hexdigest()[:14]


def slim(document):
    """Keeps a digest in place of a payload's two forms."""
    if "payload_base64" in document:
        payload = base64.b64decode(document.pop("payload_base64"))
        document["digest"] = digest(payload)
        if payload.startswith(KEY_LIST_MARK):
            is_empty = payload.removeprefix(KEY_LIST_MARK)[0] & 1
            document["order"] = "countermand" if is_empty else "keys"
        text = document["text"]
        document["text"] = text[:14] + "".join(c for c in text[14:] if ord(c) < 32 or 127 <= ord(c) < 160)
    for key in "proof_base64", "orders", "message", "not_on_roster":
        document.pop(key, None)
    return document


class Run:
    def __init__(self, options):
        self.rng = rng = random.Random(options.seed)
        self.seed, self.events, self.numbers, self.began = options.seed, [], itertools.count(1), now()
        self.without = (
            set(FAULTS) | set(AIR) | {"move", "unplug"} if options.control else set(options.without.split(","))
        )
        count, consoles = rng.choice([10, 12, 14, 16, 20]), rng.choice([2, 3, 3, 4])
        self.flavour = options.flavour or random.Random(f"flavour {options.seed}").choice(FLAVOURS + ["plain"] * 2)
        count = {"wide": 36, "cards": max(count, 14)}.get(self.flavour, count)
        if self.flavour == "cards":
            self.without |= {
                "wipe", "restore", "dark", "staggered", "move", "partition", "jam", "mute", "unplug", "slow_disk"
            }
        ids = list(range(1, count + 1))
        zones = {
            "north": sorted(rng.sample(ids, 4)), "gates": sorted(rng.sample(ids, 3)),
            "most": sorted(rng.sample(ids, count - 1))
        }
        self.hot = rng.sample(ids, 3)  # most commands name these, so that they meet
        self.rate, self.fault_gap = rng.choice([0.7, 2, 4, 8]), rng.choice([5, 8, 14])
        self.rate = {"idle": 0.3, "peak": 20}.get(self.flavour, self.rate)
        self.losable = [rng.choice(ids[:consoles]), rng.choice(self.hot + ids)]  # two disks: within the limits
        self.kiss = options.radio == "kiss" if options.radio else options.seed % 4 == 0
        self.weights = {
            kind: weight * rng.choice([0.2, 1, 1, 3])
            for kind, weight in (FAULTS | MODEM_FAULTS if self.kiss else FAULTS).items()
            if weight and kind not in self.without
        }
        if self.flavour == "cards" and not options.control:
            self.weights["cards"] = sum(self.weights.values())
        air, moves = "", []
        for _ in range(rng.randint(2, 6)):
            kind, at = rng.choice(AIR), rng.uniform(5, 75)
            nodes = (
                rng.sample(ids, rng.randint(1, count // 2)) if kind == "partition"
                else [rng.choice(ids[:consoles] + self.hot)]
            )
            more = {"sync_ms": rng.choice([200, 1000, 3000])} if kind == "slow_disk" else {}
            air += "" if kind in self.without else fault(
                kind, nodes, round(at, 1), round(rng.uniform(3, 25), 1), **more
            )
        side = 300 * (count ** 0.5 - 1)
        for console in ids[:consoles] * ("move" not in self.without):
            moves += [
                (t, console, rng.uniform(0, side), rng.uniform(0, side)) for t in (0, 45, 90)
            ] * (rng.random() < 0.4)
        self.field = Field(
            options.binary, count, consoles, options.seed, rng.choice([0.1, 0.3, 0.3]), zones, air, 300, moves
        )
        if self.kiss:
            air, self.rate, self.fault_gap = "", self.rate / 2, self.fault_gap * 1.5
            self.field = ModemField(
                options.binary, count, consoles, options.seed, self.field.loss, zones, spacing=300, slowdown=2
            )
        self.note(
            "field", flavour=self.flavour, slowdown=self.field.slowdown, wall=time.time(), seed=options.seed, ids=ids,
            consoles=ids[:consoles], zones=zones, air=air, rate=self.rate
        )
        self.loading, self.running, self.held, self.frozen = True, True, set(), set()
        self.backups, self.commands, self.tips, self.threads, self.crashes, self.mesh = {}, [], {}, [], [], None
        self.guard, self.places = threading.Lock(), threading.Semaphore(250)

    # The record.
    def note(self, kind, **fields):
        self.events.append({"kind": kind, "t": now(), **fields})

    def call(self, kind, at, method, path, body=None, timeout=10, more=None, **query):
        """t0 is before the request, `sent` is when the node's socket had it, and t is after the answer."""
        if not at:
            return -1, []
        event = {
            "kind": kind, "t0": now(), "node": at.node, "boot": at.boot, "disk": at.disk, "query": query,
            **(more or {}), "code": 0, "docs": [], "sent": None, "t": float("inf")
        }
        self.events.append(event)
        try:
            link = send(at, method, path, body, timeout, **query)
            event["sent"] = now()
            code, documents = receive(link)
        except NET_ERRORS:
            code, documents = 0, []
        event.update(code=code, docs=[slim(d) for d in documents], t=now())
        return code, event["docs"]

    def stream(self, kind, at, path, **query):
        try:
            began, link = now(), send(at, "GET", path, timeout=20, follow="true", **query)
            try:
                answer, name = link.getresponse(), next(self.numbers)
                where = {"node": at.node, "boot": at.boot, "disk": at.disk, "stream": name, "query": query, "t0": began}
                while answer.status == 200 and self.running and (line := answer.readline()):
                    document = slim(json.loads(line))
                    self.note(kind, code=200, docs=[document], **where)
                    yield document
            finally:
                link.close()
        except NET_ERRORS:
            pass

    def start(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception as error:  # a fault of this program's, which must not pass for a clean run
                self.crashes += [repr(error)] * self.running
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def random(self, *name):
        return random.Random(f"{self.seed}{name}")

    # The clients.
    def keep_time(self):
        base = last = 0
        boot = None
        while self.running:
            began, at, reading = now(), self.field.at.get(CLOCK), self.field.true_time()
            if self.kiss:
                self.note("clock", t0=began, true=reading)
            elif reading is not None and at is self.field.at.get(CLOCK):
                base, boot = (base, boot) if boot == at.boot else (last - reading, at.boot)
                last = base + reading
                self.note("clock", t0=began, true=last, boot=boot)
            time.sleep(0.1)

    def draw(self, rng, console, **fixed):
        field, query, number = self.field, {}, next(self.numbers)
        size = rng.choice([8, 12, 30, 60, 150, 200, 200, 217, 221, 400, 980] if rng.random() < 0.5 else [8, 20, 200])
        filler = rng.randbytes(size) if rng.random() < 0.1 else b"x" * size
        payload, where = (b"c%d " % number + filler)[:max(size, 8)], rng.random()
        if where < 0.55:
            units = (
                rng.sample(self.hot, rng.randint(1, 2)) if rng.random() < 0.7
                else rng.sample(field.ids, rng.randint(1, 8))
            )
            query["targets"] = ",".join(rng.choice([str(n), f"unit-{n}", f"UNIT_{n}"]) for n in units)
        elif where < 0.7:
            query["targets"] = "zone:" + rng.choice(list(field.zones))
        if rng.random() < 0.15:
            query["subject"] = rng.choice(["sector-1", "sector-2"])
        if rng.random() < 0.3 and (where < 0.55 or "subject" in query):
            query["if_quiet_since"] = max(
                0,
                self.tips.get(rng.choice([console, console, rng.choice(field.ids)]), 0) - rng.choice([0, 0, 0, 3, 30])
            )
        for name, chance, values in [
            ("urgent", 0.15, ["true"]), ("expiry_s", 0.5, [2, 5, 12, 60, 3600, "never", "never"]),
            ("waited_s", 0.06, [1, 4, 20]), ("require_proof", 0.05, ["true"]), ("retry_key", 0.75, [f"k{number}"])
        ]:
            if rng.random() < chance:
                query[name] = rng.choice(values)
        query["wait"] = rng.choice(
            ["queued", "queued", "accepted", "accepted", "delivered"] + ["confirmed"] * ("targets" in query)
        )
        query = {k: v for k, v in (query | fixed).items() if v is not None}
        command = {"id": number, "console": console, "payload": payload, "query": query, "tickets": set(),
                   "first_try": "retry_key" in query and rng.random() < 0.6, "again": rng.random() < 0.15}
        self.note("command", id=number, console=console, digest=digest(payload), size=len(payload), query=query)
        self.commands.append(command)
        return command

    def reuse_key(self, command):
        """Other bytes under the same key are another command, and are judged as one."""
        number = next(self.numbers)
        payload = b"other bytes %d" % number
        other = command | {"id": number, "payload": payload, "tickets": set(), "first_try": False}
        self.note(
            "command", id=number, console=other["console"], digest=digest(payload), size=len(payload),
            query=other["query"]
        )
        self.commands.append(other)
        self.submit(other, wait="queued")

    def submit(self, command, **more):
        at = self.field.at.get(command["console"])
        query = command["query"] | {"timeout_s": 8} | more
        if at and command.pop("first_try", None):
            query["first_try"] = "true"
        code, documents = self.call("submit", at, "POST", "/v1/commands", command["payload"], 50,
                                    {"id": command["id"]}, **query)
        if documents and "ticket" in documents[0]:
            command["tickets"].add(documents[0]["ticket"])
        return code, documents[0] if documents else {}

    def see_through(self, command):
        rng, keyed = self.random(command["id"]), "retry_key" in command["query"]
        with self.places:
            for _ in range(6):
                code, answer = self.submit(command)
                if not self.loading or not (
                    code in (-1, 429, 503) or keyed and (code == 0 or code == 504 and rng.random() < 0.5)
                ):
                    break
                time.sleep(rng.uniform(0.3, 4))
        if keyed and command["again"]:
            time.sleep(rng.uniform(0, 40))
            if self.loading and "ticket" in self.submit(command, wait="queued")[1] and rng.random() < 0.2:
                self.reuse_key(command)

    def sender(self, console):
        rng, share = self.random("sender", console), self.rate / len(self.field.consoles)
        while self.loading:
            mood, end = rng.choice([0, 0.3, 1, 1, 3]), now() + rng.uniform(3, 15)
            # a burst that queues, one after another so that their order is known
            if rng.random() < 0.25 and self.flavour != "idle":
                for _ in range(rng.randint(5, 40)):
                    self.submit(self.draw(rng, console, wait="queued"), timeout_s=2)
            while self.loading and now() < end:
                gap = rng.expovariate(mood * share + 0.01)
                time.sleep(min(gap, 2))
                if gap < 2 and self.loading:
                    self.start(self.see_through, self.draw(rng, console))

    def rivals(self):
        rng = self.random("rivals")
        while time.sleep(rng.uniform(3, 60 if self.flavour == "idle" else 12)) or self.loading:
            subject = f"claim-{rng.randint(1, 3)}"
            for console in rng.sample(self.field.consoles, 2):
                self.start(
                    self.see_through,
                    self.draw(rng, console, subject=subject, wait="accepted", if_quiet_since=self.tips.get(console, 0))
                )

    def application(self, node):
        """Follows the log from its own cursor, and reports as a target. A new disk gives it a new cursor."""
        rng, cursor, disk = self.random("application", node), 1, 0
        while time.sleep(0.1) or self.running:
            if at := self.field.at.get(node):
                cursor, disk = (cursor if disk == at.disk else 1), at.disk
                for entry in self.stream("follow", at, "/v1/log", mesh=self.mesh, **{"from": cursor}):
                    cursor = entry["index"] + 1
                    if node in entry["targets"] and not entry["before_installation"] and rng.random() < 0.9:
                        self.start(
                            self.report, node, entry["index"], rng.choice([0, 0, 0, 0.7, 3]), rng.random() < 0.8,
                            rng.random() < 0.1
                        )

    def report(self, node, index, delay, done, wavers):
        time.sleep(delay)
        for outcome in [done] + [not done] * wavers:
            query = {} if outcome else {"reason": f"r{node}-{index}"}
            word = "done" if outcome else "failed"
            while self.running and self.call(
                "report", self.field.at.get(node), "POST", f"/v1/log/{index}/{word}", timeout=50,
                more={"index": index, "outcome": word}, **query
            )[0] in (-1, 0, 429, 503):
                time.sleep(1.5)

    def watcher(self, node):
        rng = self.random("watcher", node)
        while time.sleep(rng.uniform(0.1, 0.7)) or self.running:
            at = self.field.at.get(node)
            code, documents = self.call("status", at, "GET", "/v1/status", timeout=50)
            tip = self.tips[node] = documents[0]["delivered"] if code == 200 else self.tips.get(node, 0)
            if rng.random() < 0.5:
                self.call("read", at, "GET", "/v1/log", timeout=50, tail=rng.choice([1, 2, 4]))
            elif rng.random() < 0.12 and self.loading:
                query = rng.choice(
                    [
                        {}, {"target": rng.choice(self.hot)}, {"target": "zone:gates"}, {"subject": "sector-1"},
                        {"target": node}, {"record": "true"}
                    ]
                )
                query |= rng.choice(
                    [{"tail": 5}, {"from": rng.randint(1, tip + 2), "limit": 8}, {"from": max(1, tip - 15)}]
                )
                self.call("read", at, "GET", "/v1/log", timeout=50, **query)
            elif rng.random() < 0.02:
                self.call(
                    "state", at, "POST", "/v1/state", battery=rng.randint(0, 100), state=f"s{node}-{next(self.numbers)}"
                )

    def rover(self):
        """Carries one cursor from node to node."""
        rng, cursor = self.random("rover"), 1
        while time.sleep(0.4) or self.running:
            code, entries = self.call(
                "read", self.field.at.get(rng.choice(self.field.ids)), "GET", "/v1/log", timeout=2, mesh=self.mesh,
                limit=20, **{"from": cursor}
            )
            cursor = entries[-1]["index"] + 1 if code == 200 and entries else cursor

    def sieve(self, node):
        """Follows the entries for one unit, zone or subject, from a tail or an index, for a while."""
        rng = self.random("sieve", node)
        while time.sleep(1) or self.running:
            if at := self.field.at.get(node):
                query = rng.choice(
                    [
                        {"target": node}, {"target": "zone:north"}, {"subject": "sector-2"},
                        {"target": node, "subject": "sector-1"}
                    ]
                )
                for _ in self.stream(
                    "sieve", at, "/v1/log", limit=rng.randint(3, 30), **query,
                    **{"from": rng.randint(1, self.tips.get(node, 0) + 5)}
                ):
                    pass

    def command_follower(self, console):
        while time.sleep(0.1) or self.running:
            if at := self.field.at.get(console):
                for _ in self.stream("change", at, "/v1/commands", limit=60):
                    pass

    def operator(self, console):
        rng = self.random("operator", console)
        while time.sleep(rng.uniform(0.3, 1.5)) or self.running:
            at = self.field.at.get(console)
            if own := [t for c in self.commands[-200:] if c["console"] == console for t in list(c["tickets"])]:
                ticket = rng.choice(own)
                self.call("show", at, "GET", f"/v1/commands/{ticket}", more={"ticket": ticket})
            if console == 1 and rng.random() < 0.2:
                self.call("units", at, "GET", "/v1/nodes")

    # The faults.
    def off(self, nodes, how=signal.SIGKILL):
        for node in nodes:
            self.note("off", node=node)
            self.field.kill(node, how)

    def on(self, nodes):
        for node in nodes:
            self.note("on", node=node, boot=self.field.boots.get(node, 0) + 1, disk=self.field.disks.get(node, 0))
            if not self.field.boot(node):
                self.note("died", node=node, words="it did not start: " + self.field.errors(node))

    def sleep(self, seconds):
        until(lambda: not self.loading, seconds)

    def freeze(self, nodes, wait):
        for node in nodes:
            self.field.pause(node)
            self.note("frozen", node=node)
        wait()
        for node in nodes:
            self.note("thawed", node=node)
            self.field.resume(node)

    def strike(self, kind, nodes, seconds, rng):
        field, node = self.field, nodes[0]
        self.note("fault", what=kind, nodes=nodes, seconds=seconds)
        if kind in ("kill", "stop", "wipe", "restore", "blackout"):
            self.off(nodes, signal.SIGTERM if kind == "stop" else signal.SIGKILL)
            if kind in ("wipe", "restore"):
                field.change_disk(node, self.backups.get(node) if kind == "restore" else None)
                self.note("disk", node=node, disk=field.disks[node], old=kind == "restore" and node in self.backups)
            self.sleep(seconds)
            self.on(rng.sample(nodes, len(nodes)))
        elif kind == "staggered":  # a power cut from which the consoles, or some relays, come back late
            first = rng.choice([field.consoles, field.consoles[:1], rng.sample(field.relays, 2)])
            self.off([n for n in nodes if n not in first])
            self.sleep(rng.choice([0, 6]))
            self.off(first)
            self.on([n for n in nodes if n not in first])
            self.sleep(seconds)
            self.on(first)
        elif kind == "cards":
            field.until(field.is_whole, 20)
            copies = {relay: field.backup(relay) for relay in field.relays}
            time.sleep(rng.choice([0.5, 2, 4]))
            self.off(nodes)
            for relay, copy in copies.items():
                field.change_disk(relay, copy)
                self.note("disk", node=relay, disk=field.disks[relay], old=True)
            self.on(nodes)
            field.until(field.is_whole, 45)
        elif kind == "pause":
            self.freeze(nodes, lambda: self.sleep(seconds))
        elif kind == "full":
            field.fill_disk(node)
            self.note("full", node=node)
            self.sleep(seconds)
            self.note("freed", node=node)
            field.fill_disk(node, False)
        elif kind == "shift":
            self.call("sign", field.at.get(node), "POST", "/v1/sign-off")
            self.sleep(seconds)
            self.call("sign", field.at.get(node), "POST", "/v1/sign-on")
        elif kind in ("partition", "jam", "mute", "unplug"):
            field.set_modems(**{kind: nodes + rng.sample(field.ids, rng.choice([0, 3, 6]) * (kind == "partition"))})
            self.sleep(seconds)
            field.set_modems(**{kind: []})
        elif kind == "medium":
            field.kill("medium")
            self.sleep(min(seconds, 4))
            field.start_medium()
        elif kind == "dark":  # the medium and all but one frozen node lose power
            def cut():
                self.sleep(7)
                field.kill("medium")
                self.off(nodes[1:])
                field.kill(CLOCK)
                field.start_medium("")
            self.freeze(nodes[:1], cut)
            time.sleep(2)
            field.boot(CLOCK)
            self.on(nodes[1:])
        self.note("mended", what=kind, nodes=nodes)
        with self.guard:
            self.held -= set(nodes)

    def nemesis(self):
        rng, field = self.random("faults"), self.field
        while self.weights and (self.sleep(rng.expovariate(1 / self.fault_gap)) or self.loading):
            kind, seconds = rng.choices(
                list(self.weights), list(self.weights.values())
            )[0], rng.choice([0.1, 1, 3, 6, 12, 20])
            nodes = list(
                {
                    rng.choice(field.consoles + self.hot + [rng.choice(field.ids)] * 3)
                    for _ in range(rng.choice([1, 1, 1, 2, 4]))
                }
            )
            nodes = {"wipe": [rng.choice(self.losable)], "restore": [rng.choice(self.losable)], "full": nodes[:1],
                     "shift": [rng.choice(field.consoles)]}.get(kind, nodes)
            if kind in ("blackout", "staggered", "dark", "medium", "cards"):
                nodes, seconds = rng.sample(field.ids, len(field.ids)), min(seconds, 8)
                until(lambda: not self.held, 12)
            with self.guard:
                if self.held & set(nodes) or not self.loading:
                    continue
                for node in set(self.losable) - self.held:
                    if node not in self.backups or rng.random() < 0.25:
                        self.backups[node] = field.backup(node)
                self.held |= set(nodes)
            self.threads.append(self.start(self.strike, kind, nodes, seconds, random.Random(rng.random())))

    def is_settled(self, receipts):
        field = self.field
        views = [field.status(n) for n in field.ids]
        if not all(
            s and not s["pause"] and not s["queued"] + s["pending"] for s in views
        ) or len({s["delivered"] for s in views}) > 1:
            return False
        books = [c for n in field.consoles for c in field.call(n, "GET", "/v1/commands", limit=5000)[1]]
        return not any(c["state"] == "in_doubt" and c["retry_key"] or receipts and c["state"] == "accepted" and
                       any(r["state"] == "unknown" for r in c["receipts"]) for c in books if "state" in c)

    def play(self):
        field = self.field
        if not self.kiss:
            field.boot(CLOCK)
            field.until(lambda: field.true_time() is not None, 15)
        for node in field.ids:
            self.note("on", node=node, boot=1, disk=0, t=self.began)
        self.mesh = field.status(1)["mesh"]
        for work, group in [
            (self.application, field.ids), (self.watcher, field.ids), (self.command_follower, field.consoles),
            (self.operator, field.consoles), (self.sieve, self.hot)
        ]:
            for node in group:
                self.start(work, node)
        self.start(self.keep_time), self.start(self.rover)
        time.sleep(1)
        self.threads += [
            self.start(self.sender, c) for c in field.consoles
        ] + [self.start(self.rivals), self.start(self.nemesis)]
        time.sleep(min(LOAD_S, self.began + 140 - now()))
        self.loading = False
        until(lambda: not any(t.is_alive() for t in self.threads), 15)
        if field.faults:
            field.set_air("")
        self.note("healed")
        field.until(field.is_whole, SETTLE_S)
        rng = self.random("last")
        for console in field.consoles:
            self.start(
                self.submit,
                self.draw(
                    rng, console, targets=None, subject=None, if_quiet_since=None, expiry_s="never", wait="queued"
                )
            )
        time.sleep(10)
        field.until(lambda: self.is_settled(True) or time.sleep(1), SETTLE_S)
        self.note("end", settled=self.is_settled(False))
        for node in field.ids:
            at, final = field.at.get(node), {"final": True}
            self.call("status", at, "GET", "/v1/status", timeout=50, more=final)
            if node in field.consoles:
                self.call("list", at, "GET", "/v1/commands", timeout=50, more=final, limit=5000)
                self.call("open", at, "GET", "/v1/commands", timeout=50, more=final, limit=5000, open="true")
            self.call(
                "read", at, "GET", "/v1/log", timeout=50, more=final, **{"from": 1},
                **{"record": "true"} if node in field.consoles else {}
            )
        time.sleep(0.5)
        self.running = False
        for name in list(field.processes):
            field.kill(name)
        for name, code, words in field.died:
            self.note("died", node=name, words=f"exit code {code}: {words}")


def main():
    parser = argparse.ArgumentParser(prog="python3 -m tests.soak", description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", help="write the record here, for tests.soak.check")
    parser.add_argument(
        "--without", default="", help="faults to leave out: " + ", ".join([*FAULTS, *set(AIR), "move", "unplug"])
    )
    parser.add_argument("--radio", choices=["medium", "kiss"])
    parser.add_argument("--flavour", choices=FLAVOURS)
    parser.add_argument("--control", action="store_true", help="no faults")
    options = parser.parse_args()
    run = Run(options)
    try:
        with run.field:
            run.play()
    except Inconclusive as error:
        print(f"INCONCLUSIVE: {error}")
        return 2
    lines = [json.dumps(dict(event)) for event in list(run.events)]
    if options.keep:
        with open(options.keep, "w") as file:
            file.writelines(line + "\n" for line in lines)
    if run.crashes:
        print(f"INCONCLUSIVE: a client of this program failed: {run.crashes[0]}")
        return 2
    return check.verdict([json.loads(line) for line in lines])


if __name__ == "__main__":
    sys.exit(main())
