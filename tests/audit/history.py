"""A merged record, sorted into what the promises ask about."""

from bisect import bisect_left
from collections import defaultdict
from typing import Iterable

from .plan import FRONT, Settings
from .record import Event

CLOCK_SKEW_S = 0.5  # The most by which two machines' clocks are taken to differ.
# Mesh time runs at its top speed at most, and may also make up this much that it had fallen behind.
MADE_UP_S = 0.5
LOOK_S = 0.5  # A running console has seen its connections empty within this time.
TICK_S = 0.00885
STAMP_LEAD_S = 3.3  # The most by which a stamp runs ahead of mesh time.


def grouped(events: Iterable[Event], key: str) -> dict[object, list[Event]]:
    groups = defaultdict(list)
    for event in events:
        groups[event[key]].append(event)
    return groups


def by_time(events: Iterable[Event]) -> list[Event]:
    return sorted(events, key=lambda event: float(event["t"]))


def precedes(earlier: Event, later: Event) -> bool:
    """Whether one answer had come before another request began."""
    return bool(earlier["t"] + (0 if earlier["clock"] == later["clock"] else CLOCK_SKEW_S) < later["began"])


def named_by(entry: Event) -> list[int]:
    """A node moves a target at which the entry is superseded to another list."""
    return sorted(entry["targets"] + ([] if entry["zone"] else entry["superseded_at"] or []))


class History:
    def __init__(self, events: list[Event]) -> None:
        self._kinds = grouped(events, "kind")
        if len({part["mesh"] for part in self.all("part")}) != 1:
            raise ValueError("these are not the records of one run")
        self.settings = Settings(**self.all("part")[0]["settings"])
        self.commands = {command["command"]: command for command in self.all("command")}
        self.asks = grouped(self.all("ask"), "command")
        self.answers = grouped(self.all("answer"), "command")
        # All that a console said of a command, asked or not.
        bodies = self.all("answer") + self.all("told")
        self.statements = by_time(e for e in bodies if "ticket" in e["body"] and not e["body"]["is_order"])
        self._members = self.settings.zone_members()
        known: Event = max(self.all("orders"), key=lambda event: len(event["orders"]), default={})
        self.orders: list[Event] = known.get("orders", [])
        keys = {status["orders"]["key"] for status in self.all("status")}
        self.key_orders = [order for order in self.orders if order["voided"] or order["number"] in keys]
        changes = [order for order in self.orders if order not in self.key_orders]
        self.rosters = [self.all("part")[0]["labels"] | {"number": 0, "index": 0}]
        self.rosters += [asked | order for asked, order in zip(by_time(self.all("change")), changes)]
        self.swaps = [event for event in by_time(self.all("disk")) if event["change"] == "swap"]
        swapped = [event["node"] for event in self.swaps]
        self.enrolled: dict[int, int] = dict(zip(swapped[:1], known.get("enrolments", [])))
        self._by_node = {kind: grouped(self.all(kind), "node") for kind in ("boot", "disk")}
        told = {event["entry"]["index"]: event["entry"] for event in self.all("entry")
                if event["entry"]["verdict"] != "unknown"}
        self._kinds["entry"] = [self._without_doubt(event, told) for event in self.all("entry")]
        self.readings = grouped((event for event in self.all("entry") if event["reader"]), "reader")
        self.handed_over = grouped(self.statements + self.all("entry"), "node")
        self.log: dict[int, Event] = {}  # Each index as it was first read, with all its targets.
        self.superseded: dict[int, set[int]] = defaultdict(set)  # The units, by any node's word.
        for event in self.all("entry"):
            entry = event["entry"]
            self.log.setdefault(entry["index"], entry | {"targets": named_by(entry)})
            self.superseded[entry["index"]].update(entry["superseded_at"] or [])
        self.counted = {index: entry for index, entry in self.log.items() if entry["verdict"] != "repeat"}
        self.index_of = {entry["command"]: index for index, entry in self.counted.items()}
        self.copied = {event["node"] for event in self.all("disk") if event["change"] == "copy"}
        self._skew_s = CLOCK_SKEW_S if len({event["clock"] for event in events}) > 1 else 0
        self._heard_at: dict[tuple[int, float | None], list[tuple[float, float]]] = defaultdict(list)
        for event in by_time(self.all("status") + self.all("answer")):
            self._heard_at[self._process(event["node"], event["t"])].append((event["t"], event["began"]))
        readings = by_time(self.all("entry"))
        self._read_at = [event["t"] for event in readings]
        self._newest = [0]
        for event in readings:
            self._newest.append(max(self._newest[-1], event["entry"]["index"]))

    def all(self, kind: str) -> list[Event]:
        return self._kinds.get(kind, [])

    def reached(self, entry: Event) -> list[int]:
        """Whom an entry is for. Its `targets` show a zone only as the node that was read sees it."""
        if not entry["zone"]:
            return sorted(set(named_by(entry)))
        return [member for member in self.members(entry) if member not in entry.get("zone_except", [])]

    def standing(self, entry: Event) -> list[int]:
        """Those of them at which it holds. That ignores its proof."""
        counts = entry["verdict"] in ("applies", "unproven", "forged")
        return [unit for unit in self.reached(entry) if counts and unit not in self.superseded[entry["index"]]]

    def members(self, entry: Event) -> list[int]:
        """Of its zone, at its index."""
        return list(self.roster_at(entry["index"])["front"]) if entry["zone"] == FRONT else self._members

    def roster_at(self, index: int) -> Event:
        return next(roster for roster in reversed(self.rosters) if roster["index"] < index)

    def is_by_old_unit(self, reading: Event) -> bool:
        return reading["node"] in self.enrolled and sum(swap["t"] <= reading["booted"] for swap in self.swaps) % 2 == 0

    def may_lack_mac(self, reading: Event, entry: Event) -> bool:
        """Whether the entry's console may have proved it to the other unit that has had the reader's id."""
        if entry["proof"] != "macs" or (enrolment := self.enrolled.get(reading["node"])) is None:
            return False
        if self.is_by_old_unit(reading):
            return bool(entry["index"] > enrolment)
        ask = self.asks_at(entry["command"], entry["console"])[0]
        return not any(
            precedes(status, ask) and not self.disk_changed(ask["node"], status["t"])
            for status in self.all("status") if status["node"] == ask["node"] and status["delivered"] >= enrolment
        )

    def _without_doubt(self, reading: Event, told: dict[int, Event]) -> Event:
        """A try that a new unit cannot prove may be a forged copy, so its retry reads `unknown` there."""
        entry, unit = reading["entry"], reading["node"]
        first = told.get(told.get(entry["index"], {}).get("repeat_of") or 0)
        if (entry["verdict"] == "unknown" and first and first["index"] > self.enrolled.get(unit, first["index"])
                and unit in named_by(first) and not self.is_by_old_unit(reading) and self.may_lack_mac(reading, first)):
            return reading | {"entry": entry | {"verdict": "repeat", "repeat_of": first["index"]}}
        return reading

    def revoked_from(self) -> float:
        """The index of the first order that voids a unit."""
        return float(min((order["index"] for order in self.orders if order["voided"]), default="inf"))

    def said(self, *states: str) -> list[Event]:
        return [event for event in self.statements if event["body"]["state"] in states]

    def first_ask(self, name: str) -> Event:
        return self.asks[name][0]

    def _process(self, node: int, moment: float) -> tuple[int, float | None]:
        """The node, and since when a copy then ran in the place of its frozen original, if one did."""
        turns = by_time(event for event in self._by_node["disk"].get(node, [])
                        if event["change"] in ("copy", "original") and event["t"] <= moment)
        return node, turns[-1]["t"] if turns and turns[-1]["change"] == "copy" else None

    def dated_from(self, ask: Event) -> float:
        """A request with no token may count from when its console last ran, which a freeze can make long ago."""
        node, copied = self._process(ask["node"], ask["began"])
        heard = self._heard_at[node, copied]
        place = bisect_left(heard, (ask["began"], 0))
        return float(min(heard[place - 1][1] if place else copied or ask["began"], ask["began"]) - LOOK_S)

    def given_after(self, name: str) -> float:
        return min(map(self.dated_from, self.asks[name]))

    def asks_at(self, name: str, console: int) -> list[Event]:
        return [ask for ask in self.asks.get(name, []) if ask["node"] == console]

    def rebooted(self, node: int, since: float, until: float) -> bool:
        return any(since <= event["t"] <= until for event in self._by_node["boot"].get(node, []))

    def disk_changed(self, node: int, since: float = 0, until: float = float("inf")) -> bool:
        return any(since <= event["t"] <= until for event in self._by_node["disk"].get(node, []))

    def longest_mesh_time_s(self, since: float, until: float) -> float:
        return (until - since) * self.settings.speed + MADE_UP_S

    def newest_before(self, moment: float) -> int:
        """The furthest index that any reader had got by then."""
        return self._newest[bisect_left(self._read_at, moment - self._skew_s)]

    def least_time_since_s(self, stamp: int, until: float) -> float:
        """Clients cannot see mesh time, but it had got close to the stamp of every entry that they had read."""
        newest = self.log.get(self.newest_before(until), {"stamp": stamp})
        return max(float(newest["stamp"] - stamp) * TICK_S - STAMP_LEAD_S, 0)

    def least_mesh_time_s(self, since: float, until: float) -> float:
        """Counts from the first entry that was submitted after `since`."""
        for index in range(self.newest_before(since) + 1, self.newest_before(until)):
            entry = self.log.get(index, {})
            if entry.get("command") in self.asks and self.first_ask(entry["command"])["began"] > since + self._skew_s:
                return self.least_time_since_s(entry["stamp"], until)
        return 0

    def sent_anew(self, statement: Event) -> bool:
        """Whether a client went on to retry at another disk, which had no way to know of this statement."""
        name = statement["body"]["command"]
        if self.index_of.get(name, 0) in range(1, self.newest_before(statement["t"]) + 1):
            return False
        last_ask = self.asks_at(name, statement["node"])[-1]
        return self.disk_changed(statement["node"], statement["began"], last_ask["began"])

    def final_logs(self) -> dict[int, list[Event]]:
        """What each node gave when it was read from the start, after everything had healed."""
        return {
            final["node"]: [event["entry"] for event in self.readings.get(final["reader"], [])]
            for final in by_time(self.all("final_log"))
        }
