"""The promises about proofs and revocation."""

from itertools import pairwise

from .history import History, by_time, grouped, precedes
from .log_promises import Findings, unless
from .record import Event, size_on_air
from .revoker import UNFINISHED

SURELY_SIGNED_BYTES = 115  # "About 135", less a subject, a condition and an expiry.
ONE_FRAME_BYTES_MAX = 228


def revoked_entries(history: History) -> set[int]:
    first, thief = history.revoked_from(), history.settings.stolen_console()
    later = (entry for index, entry in history.log.items() if index > first)
    # An order is the authority's, whoever carries it.
    return {entry["index"] for entry in later if entry["console"] == thief and entry["verdict"] != "order"}


def no_true_command_is_forged(history: History) -> Findings:
    """Nor is one taken for an order. The alarm too names only what a revoked console sent."""
    revoked = revoked_entries(history)
    for event in history.all("entry"):
        entry = event["entry"]
        if entry["index"] not in revoked:
            holds = entry["verdict"] != "forged" and (entry["verdict"] == "order") == entry["is_order"]
            yield unless(holds, f"node {event['node']} called {entry['command']} {entry['verdict']}")
    for status in history.all("status"):
        if (index := status["newest_forged"]) is not None:
            yield unless(index in revoked, f"node {status['node']} raised the alarm for entry {index}")


def proofs_reach_their_targets(history: History) -> Findings:
    """Only a long broadcast may go unproven, and a node vouches for nothing that it cannot have checked."""
    revoked = revoked_entries(history)
    signed_frames = {(one["stamp"], one["console"]) for one in history.log.values() if one["proof"] == "signature"}
    for event in history.all("entry"):
        entry, node = event["entry"], event["node"]
        if entry["is_order"] or entry["index"] in revoked:
            continue
        if (entry.get("read_as"), entry["authenticated"]) in (("applies", False), ("unproven", True)):
            yield f"node {node} gave a verdict that does not fit the proof: {entry}"
        if history.may_lack_mac(event, entry):
            continue
        required = history.commands.get(entry["command"], {}).get("require_proof")
        is_short, is_long = size_on_air(entry) <= SURELY_SIGNED_BYTES, entry["size"] > ONE_FRAME_BYTES_MAX
        signed = required or entry["zone"] or is_short or is_long
        shares_one = entry["proof"] == "in_pack" and (entry["stamp"], entry["console"]) in signed_frames
        if signed or node in history.reached(entry) or entry["proof"] == "signature" or shares_one:
            yield unless(entry["authenticated"], f"node {node} did not authenticate {entry}")
        elif entry["proof"] == "none" or node != entry["console"]:
            yield unless(not entry["authenticated"], f"node {node} authenticated {entry}")


def a_revoked_console_commands_nothing(history: History) -> Findings:
    """What it sends once the order is in the log is forged, if it is delivered at all."""
    revoked, first = revoked_entries(history), history.revoked_from()
    for event in history.all("entry"):
        entry = event["entry"]
        if entry["index"] in revoked and event["node"] not in history.settings.stolen_ids():
            holds = entry["verdict"] == "forged" and not entry["authenticated"]
            yield unless(holds, f"node {event['node']} gave {entry}, after the order at {first}")
    for name, command in history.commands.items():
        if command["console"] == history.settings.stolen_console() and name in history.asks:
            if history.newest_before(history.first_ask(name)["began"]) >= first:
                index = history.index_of.get(name)
                yield unless(index is None or index in revoked, f"{name} followed the order, and is at index {index}")


def a_revoked_unit_is_shut_out(history: History) -> Findings:
    """It gets no new key, and no command that a console took after `revoke` had ended and it had changed its key."""
    done = next((event for event in by_time(history.all("revoke")) if event["code"] == 0), None)
    statuses = grouped(by_time(history.all("status")), "node")
    changed: dict[object, Event] = {}
    for node, own in statuses.items():
        changed.update({node: status for status in reversed(own) if status["orders"]["key"]})
    for node in history.settings.stolen_ids():
        yield unless(node not in changed, f"node {node} is revoked, and has the new key")
        read = {event["entry"]["command"] for event in history.handed_over.get(node, []) if "entry" in event}
        for name, command in history.commands.items():
            if done and name in history.asks and command["console"] in changed:
                if all(precedes(event, history.first_ask(name)) for event in (done, changed[command["console"]])):
                    yield unless(name not in read, f"node {node} was revoked, and then read {name}")


def every_other_unit_follows_the_key(history: History) -> Findings:
    """However often `revoke` is run, it makes one order, and one more key if it finds a unit replaced since."""
    for event in history.all("revoke"):
        yield unless(event["code"] in (0, *UNFINISHED), f"revoke ended with {event['code']}: {event['words']}")
    further = [order["index"] for order in history.key_orders if not order["voided"]]
    once = len(history.key_orders) - len(further) == 1 and len(further) <= len(history.enrolled)
    once = once and all(index > enrolment for index, enrolment in zip(further, history.enrolled.values()))
    yield unless(once, f"revoke made the orders {history.key_orders}")
    due = len(history.orders), max((order["number"] for order in history.key_orders), default=0), False
    statuses = grouped(by_time(history.all("status")), "node")
    for node in history.settings.kept_ids():
        own = statuses.get(node, [])
        orders = own[-1]["orders"] if own else {}
        follows = orders and (orders["count"], orders["key"], orders["revoked"]) == due
        yield unless(follows, f"node {node} ends with the orders {orders}")
        for before, after in pairwise(own):
            if before["orders"]["key"] > after["orders"]["key"] and precedes(before, after):
                yield unless(history.disk_changed(node, before["began"], after["t"]), f"node {node} went back a key")
