"""Catch-up time and cost, as clients see them. A miss is said as one, but fails no run: it is a known issue."""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from statistics import median
from typing import Iterator

from .history import TICK_S, History, by_time, grouped

CATCH_UP_S = 5
ABSENCE_S = 3  # Real time. A status is read three times as often.
COST_MAX = 0.6


@dataclass(frozen=True)
class Figure:
    name: str
    words: str
    is_missed: bool

    def __str__(self) -> str:
        return f"  {'MISSED' if self.is_missed else 'kept':9} {self.name} {self.words}"


class MeshClock:
    """Mesh time at a moment of real time, between the nodes' own readings of it."""

    def __init__(self, history: History) -> None:
        self._real: list[float] = []
        self._mesh: list[float] = []
        for status in by_time(history.all("status")):
            if status["mesh_time"] is not None and (not self._mesh or status["mesh_time"] * TICK_S > self._mesh[-1]):
                self._real.append(status["t"])
                self._mesh.append(status["mesh_time"] * TICK_S)

    def mesh_s(self, moment: float) -> float:
        return interpolate(self._real, self._mesh, moment)

    def moment(self, mesh_s: float) -> float:
        return interpolate(self._mesh, self._real, mesh_s)


def interpolate(xs: list[float], ys: list[float], x: float) -> float:
    at = bisect_left(xs, x)
    if at in (0, len(xs)):
        return ys[min(at, len(ys) - 1)] if ys else 0
    return ys[at - 1] + (ys[at] - ys[at - 1]) * (x - xs[at - 1]) / (xs[at] - xs[at - 1])


@dataclass(frozen=True)
class Outage:
    cause: str
    node: int
    began: float
    ended: float


def outages(history: History, clock: MeshClock) -> Iterator[Outage]:
    statuses = grouped(by_time(history.all("status")), "node")
    for boot in history.all("boot"):
        if seen := [status["t"] for status in statuses.get(boot["node"], []) if status["t"] < boot["t"]]:
            lost = history.disk_changed(boot["node"], seen[-1], boot["t"])
            yield Outage("a lost disk" if lost else "a restart", boot["node"], seen[-1], boot["t"])
    for fault in history.all("part")[0]["radio"]:
        began, ended = clock.moment(fault["at_s"]), clock.moment(fault["at_s"] + fault["for_s"])
        yield from (Outage("a radio fault", node, began, ended) for node in fault["nodes"])
    for kind, start in (("resumed", "fault"), ("disk_freed", "disk_filled")):
        for end in history.all(kind):
            if begun := [e["t"] for e in history.all(start) if e["node"] == end["node"] and e["t"] < end["t"]]:
                yield Outage("a pause or full disk", end["node"], max(begun), end["t"])
    # Nobody tells the record when a whole machine is paused or cut off. Its nodes' clocks stand, and then leap.
    for own in statuses.values():
        timed = [status for status in own if status["mesh_time"] is not None]
        for before, after in pairwise(timed):
            behind_s = clock.mesh_s(after["t"]) - before["mesh_time"] * TICK_S
            in_step = clock.mesh_s(after["t"]) - after["mesh_time"] * TICK_S < history.settings.speed
            if before["booted"] == after["booted"] and in_step and behind_s > ABSENCE_S * history.settings.speed:
                last_seen = before["t"] if after["t"] - before["t"] < ABSENCE_S else after["t"]
                began = clock.moment(before["mesh_time"] * TICK_S)
                yield Outage("another absence", after["node"], began, last_seen)


def catch_up(history: History) -> Iterator[Figure]:
    """Times each return until the node has all that anyone had by then, unless it fails again first."""
    clock = MeshClock(history)
    stolen = history.settings.stolen_ids()
    known = [outage for outage in outages(history, clock) if outage.node not in stolen]
    progress: dict[object, list[tuple[float, int]]] = defaultdict(list)
    for event in by_time(history.all("entry") + history.all("status")):
        index = event["entry"]["index"] if "entry" in event else event["delivered"]
        progress[event["node"]].append((event["t"], index))
    by_node: dict[int, list[Outage]] = defaultdict(list)
    for outage in known:
        by_node[outage.node].append(outage)
    rows: dict[str, list[tuple[float, int]]] = defaultdict(list)
    for outage in known:
        due, own = history.newest_before(outage.ended), progress[outage.node]
        at = bisect_left(own, (outage.ended, 0))
        backlog = due - (0 if outage.cause == "a lost disk" else max((index for _, index in own[:at][-9:]), default=0))
        reached = next((moment for moment, index in own[at:] if index >= due), None)
        if backlog <= 0 or reached is None:
            continue
        if any(other.ended > outage.ended and other.began < reached for other in by_node[outage.node]):
            continue
        rows[outage.cause].append((clock.mesh_s(reached) - clock.mesh_s(outage.ended), backlog))
    for cause, cases in sorted(rows.items()):
        took_s, backlog = max(cases)
        yield Figure(
            "catch-up",
            f"after {cause}: {len(cases)} returns, median {median(case[0] for case in cases):.1f} s, "
            f"{sum(case[0] > CATCH_UP_S for case in cases)} over {CATCH_UP_S} s; "
            f"the longest {took_s:.1f} s for {backlog} commands",
            took_s > CATCH_UP_S,
        )


def cost(history: History) -> Figure:
    """From the first submission to the last, by the nodes' own counters. A kill loses a moment's count."""
    clock = MeshClock(history)
    asked = [history.first_ask(name)["began"] for name in history.commands.keys() & history.asks]
    start = min(asked, default=0)
    end = min(start + history.settings.seconds, max(asked, default=0))
    counts: dict[tuple[int, float], list[float]] = defaultdict(lambda: [0, 0])
    for event in by_time(history.all("frames")):
        for side, moment in enumerate((start, end)):
            if event["t"] <= moment:
                counts[event["node"], event["booted"]][side] = event["count"]
    frames, commands = sum(last - first for first, last in counts.values()), history.newest_before(end)
    each = frames / max(commands, 1) / history.settings.nodes
    return Figure(
        "cost",
        f"of {each:.3f} frames a node a command, for {commands} commands in "
        f"{clock.mesh_s(end) - clock.mesh_s(start):.0f} s (bound {COST_MAX})",
        each > COST_MAX,
    )
