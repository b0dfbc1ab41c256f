"""A merged record, sorted into what the promises ask about."""

from collections import defaultdict
from typing import Iterable

from .plan import Settings
from .record import Event

CLOCK_SKEW_S = 0.5  # The most by which two machines' clocks are taken to differ.
# Mesh time runs at its top speed at most, and may also make up this much that it had fallen behind.
MADE_UP_S = 0.5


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


class History:
    def __init__(self, events: list[Event]) -> None:
        self._kinds = grouped(events, "kind")
        if len({part["mesh"] for part in self.all("part")}) != 1:
            raise ValueError("these are not the records of one run")
        self.settings = Settings(**self.all("part")[0]["settings"])
        self.commands = {command["command"]: command for command in self.all("command")}
        self.asks = grouped(self.all("ask"), "command")
        self.answers = grouped(self.all("answer"), "command")
        self.readings = grouped(self.all("entry"), "reader")
        # All that a console said of a command, asked or not.
        self.statements = by_time(e for e in self.all("answer") + self.all("told") if "ticket" in e["body"])
        self.handed_over = grouped(self.statements + self.all("entry"), "node")
        self.log: dict[int, Event] = {}  # Each index as it was first read.
        for event in self.all("entry"):
            self.log.setdefault(event["entry"]["index"], event["entry"])
        self.index_of = {entry["command"]: index for index, entry in self.log.items()}
        self._by_node = {kind: grouped(self.all(kind), "node") for kind in ("boot", "disk")}

    def all(self, kind: str) -> list[Event]:
        return self._kinds.get(kind, [])

    def said(self, *states: str) -> list[Event]:
        return [event for event in self.statements if event["body"]["state"] in states]

    def first_ask(self, name: str) -> Event:
        return self.asks[name][0]

    def rebooted(self, node: int, since: float, until: float) -> bool:
        return any(since <= event["t"] <= until for event in self._by_node["boot"].get(node, []))

    def disk_changed(self, node: int, since: float = 0, until: float = float("inf")) -> bool:
        return any(since <= event["t"] <= until for event in self._by_node["disk"].get(node, []))

    def longest_mesh_time_s(self, since: float, until: float) -> float:
        return (until - since) * self.settings.speed + MADE_UP_S

    def final_logs(self) -> dict[int, list[Event]]:
        """What each node gave when it was read from the start, after everything had healed."""
        return {
            final["node"]: [event["entry"] for event in self.readings.get(final["reader"], [])]
            for final in by_time(self.all("final_log"))
        }
