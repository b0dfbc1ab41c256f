"""The promises about what senders are told."""

import itertools
from typing import Iterator

from .history import History, by_time, grouped, precedes
from .log_promises import SENT_FIELDS, Findings, unless
from .plan import POINT, name_of, reason_of
from .record import Event

FINAL = ("accepted", "expired")
DROPPED = ("expired", "in_doubt", "unsent")
WAIT_ROUNDING_S = 1  # An entry tells its wait in whole seconds, rounded up.
DOUBT_S = 1  # Between two givers, at most.
RECEIPT_RANK = {"unknown": 0, "delivered": 1, "done": 2, "failed": 2, "cancelled": 2, "disputed": 3}


def saved_answers(history: History, name: object) -> list[Event]:
    """The answers which said that a command was on its console's disk, or further."""
    return [answer for answer in history.answers.get(name, []) if answer["body"].get("state", "saving") != "saving"]


def is_of_another_try(history: History, before: Event, after: Event) -> bool:
    """Whether a console that had dropped its own try now tells of the one that another console has sent."""
    entry = history.log.get(history.index_of.get(before["command"], 0))
    elsewhere = entry is not None and entry["console"] != before["console"]
    return elsewhere and bool(after.get("repeat")) and after["ticket"] != before["ticket"] and not any(
        (event["node"], event["body"]["ticket"]) == (before["console"], before["ticket"])
        for event in history.said("accepted")
    )


def later_answers(history: History) -> Iterator[tuple[str, Event, Event]]:
    """Each answer about a saved command, with the next one from the same disk."""
    for name, answers in history.answers.items():
        newest: dict[int, Event] = {}
        for answer in answers:
            known = newest.get(answer["node"])
            same_disk = known and not history.disk_changed(answer["node"], known["began"], answer["t"])
            if known and same_disk and not is_of_another_try(history, known["body"], answer["body"]):
                yield str(name), known, answer
            if answer["body"].get("state", "saving") != "saving":
                newest[answer["node"]] = answer


def accepted_is_never_lost(history: History) -> Findings:
    """A repeat alone does not keep a command."""
    logs = history.final_logs().values()
    kept = [{entry["command"] for entry in log if entry["verdict"] != "repeat"} for log in logs]
    for name in sorted({event["body"]["command"] for event in history.said("accepted")}):
        lacking = sum(name not in names for names in kept)
        yield unless(kept and not lacking, f"{name} was accepted, and {lacking} of {len(kept)} final logs lack it")


def accepted_has_its_place(history: History) -> Findings:
    """The index told is the true one, and nothing submitted afterwards gets in front."""
    first_accepted: dict[str, Event] = {}
    for event in history.statements:
        name, index = event["body"]["command"], event["body"]["index"]
        if index is not None:
            yield unless(index == history.index_of.get(name), f"{name} was told index {index}, where it is not")
        if event["body"]["state"] == "accepted":
            first_accepted.setdefault(name, event)
    latest: Event | None = None  # Of the commands in front, the one that was submitted last.
    for _, entry in sorted(history.counted.items()):
        name = entry["command"]
        if latest and name in first_accepted:
            overtaken = precedes(first_accepted[name], latest)
            yield unless(not overtaken, f"{latest['command']} was submitted after {name} was accepted, yet precedes it")
        if name in history.asks and (not latest or history.first_ask(name)["began"] > latest["began"]):
            latest = history.first_ask(name)


def dropped_is_never_delivered(history: History) -> Findings:
    """Only another console's try, or for `unsent` another copy, may send what the log lacked when this was asked."""
    first_said = {(event["node"], event["body"]["ticket"]): event["t"] for event in reversed(history.statements)}
    for event in history.said("expired", "unsent"):
        name, state = event["body"]["command"], event["body"]["state"]
        index = history.index_of.get(name)
        known = first_said[event["node"], event["body"]["ticket"]]
        asks = history.asks_at(name, event["node"])
        asked = max((ask["began"] for ask in asks if ask["began"] < known), default=known)
        by_twin = state == "unsent" and event["node"] in history.copied
        by_twin = by_twin or (index is not None and history.log[index]["console"] != event["node"])
        excused = index and (history.sent_anew(event) or (by_twin and index > history.newest_before(asked)))
        yield unless(not index or excused, f"{name} was {state}, and is at index {index}")


def refused_is_never_delivered(history: History) -> Findings:
    logged = {entry["command"] for entry in history.log.values()}
    for name, answers in history.answers.items():
        if len(answers) == len(history.asks[name]) and not any("ticket" in answer["body"] for answer in answers):
            yield unless(name not in logged, f"{name} was only ever refused, and is in the log")


def retry_keys_hold(history: History) -> Findings:
    for name, known, answer in later_answers(history):
        if "ticket" in answer["body"] or answer["status"] in (404, 409):
            same = answer["body"].get("ticket") == known["body"]["ticket"]
            yield unless(same, f"{name} had ticket {known['body']['ticket']}, and its retry got {answer['body']}")
    for name, command in history.commands.items():
        for answer in history.answers.get(name, []):
            if "ticket" in answer["body"]:
                own = answer["body"]["digest"] == command["digest"]
                yield unless(own, f"asking after {name} gave {answer['body']['command']}")


def final_states_stay(history: History) -> Findings:
    for name, known, answer in later_answers(history):
        before, after = known["body"]["state"], answer["body"].get("state")
        if before in FINAL and after:
            yield unless(after == before, f"{name} was {before}, and then {after}")


def nothing_is_dropped_without_cause(history: History) -> Findings:
    for event in history.said(*DROPPED):
        body, console = event["body"], event["node"]
        command, ask = history.commands[body["command"]], history.asks_at(body["command"], console)[0]
        began, waited_s = ask["began"], history.longest_mesh_time_s(history.dated_from(ask), event["t"])
        expired = command["expiry_s"] and command["expiry_s"] <= waited_s
        restarted = history.rebooted(console, began, event["t"])
        retried = expired and (len(history.asks[body["command"]]) > 1 or command["reuses"])
        # A disk that changed before the command was given is no cause alone. It may still be behind the log when
        # the console restarts, or when a copy has run, and then the console cannot tell what it has sent.
        behind = history.disk_changed(console, until=event["t"]) and (expired or restarted or console in history.copied)
        perished = command["expiry_s"] and restarted
        unproven = perished or retried or behind or history.disk_changed(console, began, event["t"])
        lapsed = expired and body["state"] == "unsent" and body.get("proof")  # It has a proof once it is stamped.
        cause = expired if body["state"] == "expired" else unproven or lapsed
        yield unless(cause, f"{body['command']} is {body['state']} for no stated reason")


def was_old_news(history: History, rival: Event, entry: Event) -> bool:
    """Whether the entry's console had the rival well before it was asked, and met no fault until it had sent it."""
    ask = history.asks_at(entry["command"], entry["console"])[0]
    had_it = [status["began"] for status in history.all("status")
              if status["node"] == ask["node"] and status["delivered"] >= rival["index"] and status["caught_up"]
              and status["t"] + DOUBT_S < history.dated_from(ask)]
    sent = min(event["t"] for event in history.all("entry") if event["entry"]["index"] == entry["index"])
    harms = history.all("fault") + history.all("disk") + history.all("boot")
    return bool(had_it) and not any(harm["node"] == ask["node"] and max(had_it) < harm["t"] < sent for harm in harms)


def only_what_may_be_later_supersedes(history: History) -> Findings:
    """These commands have no topic, so only an urgent one can."""
    for index, entry in history.log.items():
        for unit in history.superseded[index]:
            rivals = (rival for place, rival in history.counted.items() if place < index and rival["urgent"]
                      and unit in history.standing(rival) and not was_old_news(history, rival, entry))
            yield unless(any(rivals), f"entry {index} is superseded at node {unit} for no stated reason")


def whoever_loses_is_told(history: History) -> Findings:
    for event in history.statements:
        body = event["body"]
        lost = {receipt["target"] for receipt in body["receipts"] if receipt["state"] == "cancelled"}
        if lost or (body["superseded_at"] is not None and body["index"] in history.log):
            holds = lost == set(body["superseded_at"] or []) == history.superseded[body["index"]]
            yield unless(holds, f"{body['command']} is superseded at {history.superseded[body['index']]}, not {lost}")
        elif history.superseded.get(body["index"]):  # Only a console that lacks entries may be unable to tell.
            behind = body["repeat"] is None or history.disk_changed(event["node"], until=event["t"])
            yield unless(behind, f"{body['command']} has its index, and was not told where it is superseded")


def saved_commands_are_settled(history: History) -> Findings:
    """A queued command outlives kills and full disks: it is delivered, or its console says why not."""
    dropped = {event["body"]["command"] for event in history.said(*DROPPED)}
    for name, command in history.commands.items():
        saved = saved_answers(history, name)
        stolen = command["console"] == history.settings.stolen_console()
        if saved and not stolen and not history.disk_changed(saved[0]["node"], saved[0]["began"]):
            yield unless(name in history.index_of or name in dropped, f"{name} was saved, and then vanished")


def urgent_is_not_followed_by_older(history: History) -> Findings:
    aimed = [history.commands[name] for name in history.index_of if history.commands.get(name, {}).get("targets")]
    for commands in grouped(aimed, "console").values():
        for urgent, older in itertools.product([command for command in commands if command["urgent"]], commands):
            name, old_name = urgent["command"], older["command"]
            first, second = (history.log[history.index_of[each]] for each in (name, old_name))
            if set(history.reached(first)) & set(history.reached(second)):
                saved = saved_answers(history, old_name)
                if saved and precedes(saved[0], history.first_ask(name)) and not history.sent_anew(saved[0]):
                    shared = set(history.standing(first)) & set(history.standing(second))
                    follows = shared and first["index"] < second["index"] and second["console"] == saved[0]["node"]
                    yield unless(not follows, f"{old_name} follows the later, urgent {name} to the same target")


def receipts_are_true(history: History) -> Findings:
    reports = {(e["node"], e["command"], e["outcome"]): e for e in reversed(by_time(history.all("report")))}
    statuses = grouped(history.all("status"), "node")
    first_heard: dict[tuple[str, int, str], Event] = {}
    for event in history.statements:
        body = event["body"]
        states = [receipt["state"] for receipt in body["receipts"]]
        if body["confirmed"]:
            yield unless(set(states) <= {"done"}, f"{body['command']} is confirmed with receipts {states}")
        for receipt in body["receipts"]:
            if "reason" in receipt:
                due = reason_of(receipt["target"], body["command"])
                given = receipt["state"] == "failed" and receipt["reason"] == due
                yield unless(given, f"{body['command']} has the receipt {receipt}, which no application gave")
            if receipt["state"] != "unknown":
                first_heard.setdefault((body["command"], receipt["target"], receipt["state"]), event)
    for (name, target, state), event in first_heard.items():
        if state == "cancelled":
            continue
        if state == "disputed":
            yield unless(target in history.copied, f"{name} is disputed at node {target}, which never had a twin")
        report = reports.get((target, name, "done" if state == "disputed" else state))
        reported = state == "delivered" or (report and not precedes(event, report | {"began": report["t"]}))
        yield unless(reported, f"{name} is {state} at node {target}, whose application did not report that first")
        after = next((status for status in statuses.get(target, []) if precedes(event, status)), None)
        if after and not history.disk_changed(target, until=after["t"]):
            has_it = after["delivered"] >= history.index_of.get(name, float("inf"))
            yield unless(has_it, f"{name} is {state} at node {target}, which has only {after['delivered']} entries")


def a_saved_report_stands(history: History) -> Findings:
    saved: dict[tuple[int, str], Event] = {}
    for event in history.all("reported"):
        node, name = event["node"], event["command"]
        known = saved.get((node, name))
        same_disk = known and not history.disk_changed(node, known["began"], event["t"])
        if same_disk and saved[node, name]["outcome"] != event["outcome"]:
            yield unless(event["status"] != 200, f"node {node} took {event['outcome']} for {name}, after the contrary")
        elif event["status"] == 200:
            saved[node, name] = event


def receipts_only_advance(history: History) -> Findings:
    for name, known, answer in later_answers(history):
        later = {receipt["target"]: receipt for receipt in answer["body"].get("receipts", [])}
        for before in known["body"]["receipts"] if "receipts" in answer["body"] else []:
            after = later.get(before["target"], {"state": "unknown"})  # It may have left the zone meanwhile.
            same = before["state"] == after["state"] and before.get("reason") in (None, after.get("reason"))
            forward = same or RECEIPT_RANK[before["state"]] < RECEIPT_RANK[after["state"]]
            yield unless(forward, f"a receipt of {name} went from {before} to {after}")


def success_means_what_was_asked(history: History) -> Findings:
    for answer in history.all("answer"):
        if answer["status"] != 200 or not answer["wait"]:
            continue
        body, name = answer["body"], answer["command"]
        receipts = {receipt["state"] for receipt in body["receipts"]}
        logged = history.log.get(history.index_of.get(name, 0), {})
        # A revoked console that is still fetching its log cannot know that the order came first.
        spoilt = logged.get("verdict") == "overridden" or (logged.get("verdict") == "forged" and body["index"])
        accepted = body["state"] == "accepted" and not spoilt and "cancelled" not in receipts
        reached = {
            "queued": body["state"] != "saving",
            "accepted": accepted,
            "delivered": accepted and body["index"] and "unknown" not in receipts,
            "confirmed": accepted and receipts <= {"done"},
        }
        yield unless(reached[answer["wait"]], f"{name} waited for {answer['wait']}, and got 200 with {body}")


def names_of(history: History, node: int) -> set[str | None]:
    """All that it has had."""
    return {POINT if roster["point"] == node else name_of(node) for roster in history.rosters}


def answers_describe_their_command(history: History) -> Findings:
    """A ticket names one command, and what is said under it is what was sent and what is in the log."""
    owners: dict[tuple[int, int], str] = {}
    for event in history.statements:
        body, name = event["body"], event["body"]["command"]
        told = body | {"targets": [receipt["target"] for receipt in body["receipts"]]}
        sent = history.commands.get(name, {})
        same = all(told[key] == sent.get(key) for key in (*SENT_FIELDS, "urgent"))
        same = same and body["console"] == event["node"] and bool(history.asks_at(name, event["node"]))
        same = same and (set(told["targets"]) <= set(sent["targets"]) if sent["by_roster"] else
                         told["targets"] == sent["targets"])
        same = same and all(each.get("name") in names_of(history, each["target"]) for each in body["receipts"])
        yield unless(same, f"a console said {body}, and the client sent {sent}")
        if body["state"] != "saving":
            owner = owners.setdefault((event["node"], body["ticket"]), name)
            yield unless(owner == name, f"{owner} and {name} share ticket {body['ticket']}")
        if body["state"] == "accepted" and name in history.index_of:
            stamp = history.log[history.index_of[name]]["stamp"]
            yield unless(body["stamp"] == stamp, f"{name} was accepted with stamp {body['stamp']}, and has {stamp}")


def errors_mean_what_they_say(history: History) -> Findings:
    for answer in history.all("answer"):
        body, name = answer["body"], answer["command"]
        if answer["status"] == 200 or "ticket" not in body:
            continue
        logged = history.log.get(history.index_of.get(name, 0), {})
        receipts = {receipt["state"] for receipt in body["receipts"]}
        truths = {
            (409, "overridden"): logged.get("verdict") == "overridden",
            (409, "revoked"): logged.get("verdict") == "forged",
            (409, "failed"): "failed" in receipts,
            (409, "in_doubt"): body["state"] == "in_doubt" or "disputed" in receipts,
            (409, "unsent"): body["state"] == "unsent",
            (409, "overtaken"): "cancelled" in receipts,
            (410, "expired"): body["state"] == "expired",
            (504, "timed_out"): body["state"] != "expired",
        }
        yield unless(truths.get((answer["status"], body["error"])), f"{name} got {answer['status']} with {body}")


def nothing_is_sent_past_its_expiry(history: History) -> Findings:
    """Only an entry with targets tells how long it waited."""
    for entry in history.log.values():
        if history.reached(entry) and (expiry_s := history.commands.get(entry["command"], {}).get("expiry_s")):
            in_time = entry["waited_s"] <= expiry_s + WAIT_ROUNDING_S
            yield unless(in_time, f"{entry['command']} expires in {expiry_s} s, and waited {entry['waited_s']}")
