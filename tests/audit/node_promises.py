"""The promises about a node that is in trouble, or is asked wrongly."""

import itertools
from operator import itemgetter
from typing import Iterator

from .history import History, by_time, grouped, precedes
from .log_promises import Findings, unless
from .mistakes import MISTAKES
from .record import Event

VOTERS_MAX = 9
FOUNDERS_MAX = 31


def news_within(history: History, start: Event, until: float, states: tuple[str, ...]) -> Iterator[str]:
    """The commands submitted after `start` that its node delivered, or said were in one of `states`, by `until`."""
    for event in history.handed_over.get(start["node"], []):
        if start["t"] < event["t"] < until:
            said = event.get("entry") or event["body"]
            if "entry" in event or said["state"] in states:
                if said["command"] in history.asks and precedes(start, history.first_ask(said["command"])):
                    yield said["command"]


def a_full_disk_confirms_nothing(history: History) -> Findings:
    ends = grouped(history.all("disk_freed") + history.all("boot"), "node")
    for filled in history.all("disk_filled"):
        until = min((end["t"] for end in ends.get(filled["node"], []) if end["t"] > filled["t"]), default=float("inf"))
        news = set(news_within(history, filled, until, ("queued", "pending", "accepted")))
        yield unless(not news, f"node {filled['node']} could not write, yet confirmed or delivered {sorted(news)}")


def a_cut_off_node_pauses(history: History) -> Findings:
    """While a node hears no frame, no majority can have answered it."""
    for node, statuses in grouped(by_time(history.all("status")), "node").items():
        for _, alike in itertools.groupby(statuses, key=itemgetter("booted", "heard")):
            first, *rest = alike
            if rest and not history.disk_changed(first["node"], first["began"], rest[-1]["t"]):
                news = set(news_within(history, first, rest[-1]["began"], ("accepted",)))
                yield unless(not news, f"node {node} heard nothing, yet accepted or delivered {sorted(news)}")


def a_view_has_one_set_of_voters(history: History) -> Findings:
    """The founders vote in view 0 only."""
    founders = tuple(sorted(history.all("part")[0]["founders"]))
    yield unless(len(founders) <= FOUNDERS_MAX, f"the mesh has {len(founders)} founders")
    for view, statuses in grouped(history.all("status"), "view").items():
        if named := {tuple(sorted(status["voters"])) for status in statuses if status["voters"]}:
            lawful = named == {founders} if view == 0 else max(map(len, named)) <= VOTERS_MAX
            yield unless(len(named) == 1 and lawful, f"view {view} has voters {named}")


def bad_requests_are_refused(history: History) -> Findings:
    for event in history.all("mistake"):
        refused = (event["status"], event["error"]) == MISTAKES[event["mistake"]].refusal
        yield unless(refused, f"node {event['node']} met {event['mistake']} with {event['status']} {event['error']}")
