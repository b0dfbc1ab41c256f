"""The promises about changes of the roster."""

from .history import History, by_time
from .log_promises import Findings, unless
from .revoker import UNFINISHED


def a_change_is_made_once(history: History) -> Findings:
    """However often `provision` is run for a change, the log has it once, at the index that was told."""
    asked, revoked_at = 0, max((event["t"] for event in history.all("revoke")), default=0)
    for event in by_time(history.all("change") + history.all("provision")):
        if event["kind"] == "change":
            asked += 1
            continue
        fair = event["code"] in (0, *UNFINISHED) or ("by `revoke`" in event["words"] and event["began"] < revoked_at)
        yield unless(fair, f"provision ended with {event['code']}: {event['words']}")
        if event["index"] is not None:
            logged = [roster["index"] for roster in history.rosters[asked:asked + 1]]
            yield unless(logged == [event["index"]], f"change {asked} was told {event['index']}, and is at {logged}")
    made = len(history.orders) - len(history.key_orders)
    yield unless(made == asked, f"{asked} changes of the roster made {made} orders")


def a_name_reaches_its_holder(history: History) -> Findings:
    """A command to a name applies only at the unit that has the name at the command's index."""
    for index, entry in history.counted.items():
        if history.commands.get(entry["command"], {}).get("by_roster") and not entry["zone"]:
            holder = history.roster_at(index)["point"]
            holds = entry["verdict"] != "applies" or entry["targets"] == [holder]
            yield unless(holds, f"entry {index} applies at {entry['targets']}, and {holder} has the name")


def a_sender_awaits_whom_the_entry_names(history: History) -> Findings:
    for event in history.statements:
        body, entry = event["body"], history.counted.get(event["body"]["index"])
        if entry and entry["verdict"] == "applies" and event["node"] not in history.settings.stolen_ids():
            awaited = [receipt["target"] for receipt in body["receipts"]]
            complaint = f"console {event['node']} awaits {awaited} for {body['index']}, not {history.reached(entry)}"
            yield unless(awaited == history.reached(entry), complaint)


def a_replaced_unit_confirms_nothing(history: History) -> Findings:
    """After an enrolment, a receipt needs the new unit to have had the entry. The old one reports all as done."""
    for node, index in history.enrolled.items():
        reported = {event["command"] for event in history.all("report")
                    if (event["node"], event["outcome"]) == (node, "done")}
        old_from, old_until = ([swap["t"] for swap in history.swaps] + [float("inf")] * 2)[1:3]
        for event in history.statements:
            name = event["body"]["command"]
            for receipt in event["body"]["receipts"] if history.index_of.get(name, 0) > index else []:
                if receipt["target"] == node:
                    only_old = old_from < history.first_ask(name)["began"] and event["t"] < old_until
                    false = receipt["state"] == "done" and name not in reported
                    false = false or (only_old and receipt["state"] != "unknown")
                    yield unless(not false, f"{name} is {receipt['state']} at node {node}, by a unit that was replaced")
