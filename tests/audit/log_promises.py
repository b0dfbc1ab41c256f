"""The promises about what readers get. Each gives a finding for every case that it examines: None if all is well."""

from itertools import pairwise
from typing import Iterator

from .history import CLOCK_SKEW_S, History, by_time, grouped, precedes
from .record import Event, size_on_air

Findings = Iterator[str | None]

ENTRY_FIELDS = (
    "mesh", "command", "digest", "console", "if_quiet_since", "verdict", "stamp", "waited_s", "hash", "expires_after_s",
    "retry_tag", "zone", "subject", "proof", "cursor", "repeat_of", "roster_number", "urgent", "span", "giver",
)
SENT_FIELDS = ("digest", "if_quiet_since", "zone", "subject")
NOT_YET = ("catching_up", "behind_cursor")
PACK_BYTES_MAX = 220
AGE_ROUNDING_S = 10  # "A few" seconds, at most.
SURELY_STALE_S = 20  # An entry is stale after 10 s, and its age may be rounded up by a few.


def unless(holds: object, complaint: str) -> str | None:
    return None if holds else complaint


def one_order(history: History) -> Findings:
    for event in history.all("entry"):
        entry, first = event["entry"], history.log[event["entry"]["index"]]
        same = all(entry.get(field) == first.get(field) for field in ENTRY_FIELDS)
        same = same and history.reached(entry) == history.reached(first)
        judged = {event["node"]} if entry["zone"] else set(history.reached(entry))
        if not entry["may_be_superseded"]:
            same = same and judged & history.superseded[entry["index"]] <= set(entry["superseded_at"])
        yield None if same else f"node {event['node']} gave {entry}, and another {first}"


def the_order_is_that_of_the_stamps(history: History) -> Findings:
    for (_, earlier), (index, later) in pairwise(sorted(history.log.items())):
        # A console's short commands may share a stamp.
        rising = (earlier["stamp"], earlier["console"]) <= (later["stamp"], later["console"])
        yield unless(rising, f"entry {index} has stamp {later['stamp']}, and follows {earlier['stamp']}")


def packed_commands_stay_apart(history: History) -> Findings:
    """Only commands that fit one frame share a console's stamp, and each is an entry of its own."""
    packs = grouped((entry | {"pack": (entry["stamp"], entry["console"])} for entry in history.log.values()), "pack")
    for pack, entries in packs.items():
        if len(entries) > 1:
            apart = all(len({entry[field] for entry in entries}) == len(entries) for field in ("command", "hash"))
            fits = sum(map(size_on_air, entries)) <= PACK_BYTES_MAX
            yield unless(apart and fits, f"stamp and console {pack} are those of {entries}")


def only_what_was_sent(history: History) -> Findings:
    for index, entry in history.log.items():
        if entry["is_order"]:
            continue
        sent = history.commands.get(entry["command"])
        same = sent and all(entry[field] == sent[field] for field in SENT_FIELDS)
        same = same and bool(history.asks_at(entry["command"], entry["console"]))
        if sent and sent["by_roster"]:
            same = same and set(history.reached(entry)) <= set(sent["targets"]) and not entry.get("zone_except")
        elif sent:
            same = same and history.reached(entry) == sent["targets"]
        yield unless(same, f"entry {index} is {entry}, and the client sent {sent}")


def no_skip_or_repeat(history: History) -> Findings:
    for events in history.readings.values():
        cursor = 0
        for event in events:
            index = event["entry"]["index"]
            yield unless(index == cursor + 1, f"node {event['node']} gave {index} to a reader that was at {cursor}")
            cursor = index


def delivered_once(history: History) -> Findings:
    for name, entries in grouped(history.counted.values(), "command").items():
        yield unless(len(entries) == 1, f"{name} is at indexes {[entry['index'] for entry in entries]}")


def only_a_retry_is_a_repeat(history: History) -> Findings:
    """Other bytes under a used key are a new command. A console owns no entry that another sent."""
    for index, entry in history.log.items():
        if entry["verdict"] == "repeat":
            first = history.index_of.get(entry["command"], index)
            true = entry["repeat_of"] == first < index
            yield unless(true, f"entry {index} is called a repeat of {entry['repeat_of']}")
    for event in history.statements:
        body, name = event["body"], event["body"]["command"]
        if body["repeat"]:
            began = history.first_ask(name)["began"]
            again = len(history.asks[name]) > 1 or history.disk_changed(event["node"], began, event["t"])
            yield unless(again, f"{name} was tried once, and is called a repeat")
        elif body["repeat"] is False and (entry := history.log.get(body["index"] or 0, {})):
            yield unless(entry["console"] == event["node"], f"console {event['node']} took {body['index']} for its own")
    for answer in history.all("answer"):
        if history.commands[answer["command"]]["reuses"] and "ticket" not in answer["body"]:
            busy = answer["status"] in (401, 429, 503) or answer["body"]["error"] == "past_log"
            yield unless(busy, f"{answer['command']} is a new command under a used key, and got {answer['body']}")


def prefix_is_kept(history: History) -> Findings:
    """A node that has handed an entry over still has it, unless its disk was changed."""
    entries = grouped(history.all("entry"), "node")
    for node, statuses in grouped(history.all("status"), "node").items():
        for status in statuses:
            yield unless(status["first_index"] == 1, f"node {node} starts at {status['first_index']} unbidden")
        handed: list[Event] = []  # Later entries that reach no further add nothing.
        for event in by_time(entries.get(node, []) + statuses):
            if event["kind"] == "entry":
                handed = [old for old in handed if not history.disk_changed(event["node"], old["began"], event["t"])]
                if not handed or event["entry"]["index"] > handed[-1]["entry"]["index"]:
                    handed = handed[-3:] + [event]
                continue
            for old in handed:
                if precedes(old, event) and not history.disk_changed(event["node"], old["began"], event["t"]):
                    index = old["entry"]["index"]
                    yield unless(event["delivered"] >= index, f"node {node} fell from {index} to {event['delivered']}")


def everyone_catches_up(history: History) -> Findings:
    for event in history.all("stuck"):
        yield f"the run never finished {event['stage']}"
    logs, end = history.final_logs(), max(history.log, default=0)
    summaries = {status["node"]: status["summary"] for status in history.all("status")}
    for node in history.settings.kept_ids():
        length = len(logs.get(node, []))
        yield unless(length == end > 0, f"node {node} ends with {length} of {end} entries: {summaries.get(node)}")


def lost_its_name(history: History, entry: Event) -> bool:
    """Whether a change that its console had not seen took the name from its target."""
    return bool(history.commands.get(entry["command"], {}).get("by_roster")) and not entry["zone"] and any(
        entry["targets"] == [before["point"]] != [after["point"]]
        for before, after in pairwise(history.rosters)
        if after["number"] > entry["roster_number"] and after["index"] < entry["index"]
    )


def changed_zone(history: History, entry: Event) -> bool:
    """Whether a target joined or left a zone since the condition's index. The condition may then fail."""
    return any(
        set(entry["targets"]) & (set(before["front"]) ^ set(after["front"]))
        for before, after in pairwise(history.rosters)
        if entry["if_quiet_since"] < after["index"] < entry["index"]
    )


def verdicts_follow_the_log(history: History) -> Findings:
    last_named: dict[int | str, int] = {}
    revoked_from, thief = history.revoked_from(), history.settings.stolen_console()
    for index, entry in sorted(history.counted.items()):
        since, subject = entry["if_quiet_since"], [entry["subject"]] if entry["subject"] else []
        overridden = since is not None and any(last_named.get(one, 0) > since for one in subject or entry["targets"])
        due = "overridden" if overridden or lost_its_name(history, entry) else "applies"
        is_in_doubt = since is not None and not subject and changed_zone(history, entry)
        if entry["verdict"] == "overridden" and is_in_doubt:
            due = "overridden"
        if not entry["is_order"] and not (entry["console"] == thief and index > revoked_from):
            if since is not None or entry["verdict"] != due:
                yield unless(entry["verdict"] == due, f"entry {index} is {entry['verdict']}, and should be {due}")
        named = history.members(entry) if entry["zone"] else entry["targets"]
        last_named.update(dict.fromkeys(subject + named, index))
    for event in history.statements:
        body = event["body"]
        if body["verdict"] and body["command"] in history.index_of:
            logged = history.log[history.index_of[body["command"]]]["verdict"]
            yield unless(body["verdict"] == logged, f"{body['command']} is {logged}; its sender got {body['verdict']}")


def stale_entries_are_marked(history: History) -> Findings:
    for event in history.all("entry"):
        entry = event["entry"]
        if entry["age_s"] is None or (entry["age_s"] > SURELY_STALE_S and not history.reached(entry)):
            yield unless(entry["catch_up"], f"node {event['node']} gave {entry['index']} as live at {entry['age_s']}")


def ages_are_possible(history: History) -> Findings:
    """No entry is older than its submission, and no node knows the age of one that was read before its boot."""
    first_read: dict[int, Event] = {}
    for event in by_time(history.all("entry")):
        entry, node = event["entry"], event["node"]
        index, age_s = entry["index"], entry["age_s"]
        first = first_read.setdefault(index, event)
        if age_s is not None and entry["command"] in history.asks:
            oldest_s = history.longest_mesh_time_s(history.given_after(entry["command"]), event["t"])
            yield unless(0 <= age_s <= oldest_s + AGE_ROUNDING_S, f"node {node} gave {index} an age of {age_s}")
            booted_since = event["booted"] > first["t"] + CLOCK_SKEW_S
            yield unless(not booted_since, f"node {node} gave {index}, from before its boot, an age of {age_s}")


def bytes_stay_text(history: History) -> Findings:
    for event in history.all("entry"):
        entry = event["entry"]
        yield unless(entry["text_is_plain"], f"node {event['node']} gave control characters in {entry['index']}'s text")


def foreign_cursors_are_refused(history: History) -> Findings:
    for event in history.all("foreign_cursor"):
        # 401 is another node that has taken over the port of one just killed.
        yield unless(event["error"] == "other_mesh" or event["status"] == 401, f"another mesh's cursor got {event}")
    for event in history.all("other_history"):
        refused = event["error"] in ("other_history", *NOT_YET) or event["status"] == 401
        yield unless(refused, f"a place in another history got {event}")


def the_inbox_is_exact(history: History) -> Findings:
    """Between two cursors it gives all that name its unit and apply, in order, and nothing else.

    One that it could not prove may come late. These commands have no topic, so that is only before any later one.
    """
    index_of = {entry["cursor"]: index for index, entry in history.log.items()}
    for event in history.all("inbox"):
        node, after = event["node"], index_of.get(event["after"], 0)
        if event["status"] != 200:
            behind = event["error"] != "behind_cursor" or after > history.newest_before(event["booted"])
            fair = event["status"] == 401 or (event["error"] in NOT_YET and behind)
            yield unless(fair, f"node {node} refused the true cursor of {after} with {event['error']}")
            continue
        through = index_of.get(event["through"], 0)
        last = min(through, history.enrolled[node]) if history.is_by_old_unit(event) else through
        spanned = (history.log[index] for index in range(event["had"] + 1, last + 1) if index in history.log)
        own = (entry for entry in spanned if entry["verdict"] == "applies" and node in history.standing(entry))
        due = [entry["index"] for entry in own if entry["index"] in event["indexes"]
               or (entry["index"] > after and not history.may_lack_mac(event, entry))]
        complaint = f"node {node} gave {event['indexes']} after {after} through {through}, and not {due}"
        yield unless(event["indexes"] == due and event["is_sound"] and after <= through, complaint)


def nothing_dies_or_halts(history: History) -> Findings:
    for event in history.all("died"):
        yield f"{event['process']} ended by itself with code {event['code']}: {event['last_words']}"
    for status in history.all("status"):
        yield unless(not status["halted"], f"node {status['node']} halted: {status['summary']}")
