"""The promises that an answer is of the present, or says how old it may be."""

import itertools
from operator import itemgetter

from .history import History, by_time, grouped, precedes
from .log_promises import Findings, unless
from .plan import DEFAULT_EXPIRY_S
from .record import Event

EVIDENCE_MAX_S = 100
CONSOLE_SILENCE_MAX_S = 15
ROUNDING_S = 1


def no_answer_is_short(history: History) -> Findings:
    """A node that answers a plain read, or says that it has caught up, has all that anyone read before its boot."""
    for read in history.all("read"):
        due = history.newest_before(read["booted"])
        if read["status"] == 200 and read["first"] <= due:
            yield unless(read["last"] >= due, f"node {read['node']} ended at {read['last']}, and booted after {due}")
    for status in history.all("status"):
        if status["caught_up"]:
            has, due = status["delivered"], history.newest_before(status["booted"])
            yield unless(has >= due, f"node {status['node']} had caught up at {has}, and booted after {due}")


def only_a_caught_up_node_answers(history: History) -> Findings:
    """Reads, reports and unknown tickets get `catching_up` until the status says otherwise, and never afterwards.

    A failing disk takes `caught_up` back, even before a poll has seen it, and the node goes on answering.
    """
    unknown_tickets = [answer for answer in history.all("answer") if answer["body"].get("error") == "unknown_ticket"]
    reports = [report for report in history.all("reported") if not report["stale"]]
    inboxes = [read for read in history.all("inbox") if not read["follows"]]
    statuses = by_time(history.all("status"))
    first_ready = {(status["node"], status["booted"]): status for status in reversed(statuses) if status["caught_up"]}
    refusals = [read for read in history.all("read") if read.get("error") == "catching_up"]
    unready = sorted([status for status in statuses if not status["caught_up"] and not status["disk_failing"]]
                     + refusals, key=itemgetter("began"))
    last_unready = {(status["node"], status["booted"]): status for status in unready}
    for event in history.all("read") + inboxes + reports + unknown_tickets:
        boot = event["node"], event["booted"]
        if event.get("error") == "catching_up":
            had = boot in first_ready and precedes(first_ready[boot], event)
            yield unless(not had, f"node {event['node']} had caught up, and then said that it had not")
        elif event["status"] in (200, 404):
            early = boot in last_unready and precedes(event, last_unready[boot])
            yield unless(not early, f"node {event['node']} gave {event['status']} before it had caught up")


def no_age_is_too_small(history: History) -> Findings:
    for event in history.all("entry"):
        entry = event["entry"]
        least_s = history.least_time_since_s(entry["stamp"], event["began"])
        least_s += max(entry["waited_s"] - ROUNDING_S, 0) if history.reached(entry) else 0
        for age in ("age_s", "age_max_s"):
            if entry[age] is not None and least_s > 0:
                complaint = f"node {event['node']} gave {entry['index']} the {age} {entry[age]} after {least_s:.1f} s"
                yield unless(entry[age] >= least_s, complaint)


def a_live_command_is_never_called_expired(history: History) -> Findings:
    """Nor is a least age too great. An expiry is `unknown` only if the bounds on the age leave it open."""
    for event in history.all("entry"):
        entry = event["entry"]
        if entry["command"] not in history.asks:
            continue
        oldest_s = history.longest_mesh_time_s(history.given_after(entry["command"]), event["t"])
        least_s, most_s = entry["age_min_s"], float("inf") if entry["age_max_s"] is None else entry["age_max_s"]
        chosen_s, left_s = history.commands[entry["command"]]["expiry_s"], entry["expires_after_s"]
        holds = least_s <= min(oldest_s, most_s) and entry["expired"] == (entry["expiry"] != "live")
        if entry["expiry"] != "live" and None in (chosen_s, left_s):
            holds = False
        elif entry["expiry"] == "expired":
            holds = holds and chosen_s <= oldest_s
        elif entry["expiry"] == "unknown":
            holds = holds and least_s <= chosen_s + ROUNDING_S and left_s <= most_s + ROUNDING_S
        yield None if holds else f"node {event['node']} gave {entry}, which is at most {oldest_s:.1f} s old"


def is_from_before_a_power_cut(history: History, reading: Event) -> bool:
    """Nobody can tell for how long the field was off."""
    node, index = reading["node"], reading["entry"]["index"]
    cuts = (fault["t"] for fault in history.all("fault") if fault["fault"] == "power_cut" and fault["node"] == node)
    return any(index <= history.newest_before(cut) and history.rebooted(node, cut, reading["began"]) for cut in cuts)


def a_chosen_expiry_travels(history: History) -> Findings:
    for event in history.all("entry"):
        entry = event["entry"]
        chosen_s, left_s = history.commands.get(entry["command"], {}).get("expiry_s"), entry["expires_after_s"]
        if chosen_s in (None, DEFAULT_EXPIRY_S):
            holds = left_s is None and not entry["expired"]
        elif left_s is None or left_s > chosen_s:
            holds = False
        elif history.least_time_since_s(entry["stamp"], event["began"]) > left_s:
            holds = entry["expired"]
        elif entry["age_s"] is None:
            holds = entry["expired"] or not is_from_before_a_power_cut(history, event)
        else:
            holds = not entry["expired"] or entry["age_s"] + ROUNDING_S >= left_s
        yield unless(holds, f"node {event['node']} gave {entry}, which was sent with an expiry of {chosen_s}")


def delivering_has_recent_evidence(history: History) -> Findings:
    """A node that hears no frame gains no evidence, so what it has is at least as old as the silence."""
    consoles = [*history.settings.console_ids(), history.settings.stolen_console()]
    for node, statuses in grouped(by_time(history.all("status")), "node").items():
        for _, alike in itertools.groupby(statuses, key=itemgetter("booted", "heard")):
            first, *rest = alike
            for status in [first, *rest]:
                age_s, silence_s = status["evidence_age_s"], history.least_mesh_time_s(first["t"], status["began"])
                if status["summary"].startswith("Delivering"):
                    recent = age_s is not None and silence_s - ROUNDING_S <= age_s <= EVIDENCE_MAX_S
                    in_touch = node not in consoles or (status["source"] and silence_s <= CONSOLE_SILENCE_MAX_S)
                    complaint = f"after {silence_s:.1f} s of silence, node {node} said {status}"
                    yield unless(recent and in_touch and status["caught_up"], complaint)
