"""Judges the record of an incident. Each promise yields a line for each case: empty if it held."""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterator

from .crews import ALIKE, SEIZED
from .field import Fact

Findings = Iterator[str]
TICK_S = 0.00885
LATER_S = 0.15  # Spans that are further apart say which command is later.
DOUBT_S = 0.25  # Two givers' commands that are closer may be taken in either order.
SURE_S = 2  # Beyond this, only a fault excuses a doubt.
RECOVERY_S = 30  # For so long after a fault, a node may not know the time.


def unless(holds: object, words: str) -> str:
    return "" if holds else words


class Past:
    def __init__(self, record: list[Fact]) -> None:
        self.all: dict[str, list[Fact]] = defaultdict(list)
        for fact in record:
            self.all[fact["kind"]].append(fact)
        self.versions = self.all["version"]
        self.commands = {command["name"]: command for command in self.all["command"]}
        self.tries: dict[str, list[Fact]] = defaultdict(list)
        for attempt in self.all["try"]:
            self.tries[attempt["name"]].append(attempt)
        self.answers = [answer for answer in self.all["try"] + self.all["listed"] if "state" in answer]
        base = (self.all["final"] or [reader for reader in self.all["reader"] if reader["node"] == 1])
        self.log = [self.versions[number] for number in base[0 if self.all["final"] else -1]["versions"]]
        self.counted = {entry["name"]: entry for entry in reversed(self.log) if entry["verdict"] != "repeat"}
        self.loss: Fact = next((one for one in self.all["fault"] if one["what"] in ("split", "burnt")),
                               {"t": math.inf, "nodes": [], "what": None})
        self.incident: Fact = next(iter(self.all["incident"]), {"index": math.inf, "real": math.inf, "waiting": []})
        self.lost_at: dict[str, set[int]] = defaultdict(set)  # By an entry's hash, and by any node's word.
        for version in self.versions:
            self.lost_at[version["hash"]].update(version["superseded_at"] or [])

    def is_kept(self, entry: Fact) -> bool:
        return bool(entry["index"] <= len(self.log) and self.log[entry["index"] - 1]["hash"] == entry["hash"])

    def may_be_given_up(self, node: int, t: float) -> bool:
        """What a lost unit said from shortly before its loss, until it gave way."""
        mended = min((halted["t"] for halted in self.all["halted"]), default=math.inf)
        return node in self.loss["nodes"] and self.loss["t"] - RECOVERY_S < t < mended + 1

    def at_gate(self, gate: int) -> list[Fact]:
        """The entries that name it and count, in the log's order."""
        return [entry for entry in self.log if entry["verdict"] == "applies" and entry["name"]
                and gate in self.commands[entry["name"]]["gates"]]

    def standing(self, gate: int) -> list[Fact]:
        return [entry for entry in self.at_gate(gate) if gate not in self.lost_at[entry["hash"]]]

    def lead_s(self, later: Fact, earlier: Fact) -> float:
        """By how much the one was truly given after the other, at least."""
        return float(self.commands[later["name"]]["not_before"] - self.commands[earlier["name"]]["t"])

    def lag_s(self, entry: Fact, kind: str) -> float:
        """How far a busy medium fell behind its speed, from when it was given until its console's last try or boot.
        The first widens its span, and the second dates it too early. Real radios have no such lag."""
        given, last_try = self.commands[entry["name"]], self.tries[entry["name"]][-1]
        return max((float((fact["real"] - given["real"]) * self.all["field"][0]["speed"] - (fact["t"] - given["t"]))
                    for fact in (self.tries[entry["name"]] if kind == "try" else self.all[kind])
                    if fact["node"] == entry["console"] and given["real"] < fact["real"] <= last_try["real"]),
                   default=0)

    def doubt_s(self, *entries: Fact) -> float:
        """How far apart they can have been given, and yet be in doubt."""
        lag_s = max(self.lag_s(entry, "try") for entry in entries)
        return math.inf if any(map(self.met_a_fault, entries)) else SURE_S + lag_s

    def met_a_fault(self, entry: Fact) -> bool:
        """Whether its console did, from shortly before it was given until its last answer."""
        began, ended = self.commands[entry["name"]]["t"], self.tries[entry["name"]][-1].get("answered", math.inf)
        return any(entry["console"] in fault["nodes"] and fault["t"] < ended
                   and began < fault.get("until", math.inf) + RECOVERY_S for fault in self.all["fault"])


def is_surely_later(entry: Fact, other: Fact) -> bool:
    start = entry["span"]["start"]
    return start is not None and (start - other["span"]["end"]) * TICK_S > LATER_S + TICK_S


def one_order(past: Past) -> Findings:
    """Only a lost unit has read an entry that the last log lacks."""
    for reader in past.all["reader"]:
        strays = [(t, past.versions[number]["index"]) for number, t in zip(reader["versions"], reader["times"])
                  if not past.is_kept(past.versions[number])]
        yield unless(not strays or past.may_be_given_up(reader["node"], strays[0][0]),
                     f"node {reader['node']} read another entry at {strays[:1]}")
    for version in filter(past.is_kept, past.versions):
        kept = past.log[version["index"] - 1]
        yield unless(all(version[key] == kept[key] for key in (*ALIKE, "name", "verdict")),
                     f"{version} is also read as {kept}")


def no_skip_or_repeat(past: Past) -> Findings:
    """Nor does a cursor lead from one history into another."""
    for reader in past.all["reader"] + past.all["final"]:
        entries = [past.versions[number] for number in reader["versions"]]
        kept = list(map(past.is_kept, entries))
        yield unless([entry["index"] for entry in entries] == list(range(1, len(entries) + 1))
                     and kept == sorted(kept, reverse=True), f"a reader at node {reader['node']} left its line")
        if "refused" in reader:
            yield unless(not all(kept), f"node {reader['node']} refused a true cursor: {reader['refused']}")


def every_node_ends_with_the_whole_log(past: Past) -> Findings:
    for final in past.all["final"]:
        hashes = [past.versions[number]["hash"] for number in final["versions"]]
        yield unless(hashes == [entry["hash"] for entry in past.log], f"node {final['node']} ends with {len(hashes)}")


def a_kill_loses_nothing_delivered(past: Past) -> Findings:
    for restart in past.all["restart"]:
        if restart["has"] is not None:
            yield unless(restart["has"] >= restart["had"], f"a node restarted short: {restart}")
    for boot in past.all["boot"]:
        yield unless(not boot["damaged"], f"node {boot['node']} found its records damaged")


def accepted_is_never_lost(past: Past) -> Findings:
    for answer in past.answers:
        if answer["state"] == "accepted" and not past.may_be_given_up(answer["node"], answer["answered"]):
            entry = past.counted.get(answer["name"])
            yield unless(entry and answer["index"] in (None, entry["index"]), f"{answer} is at {entry}")


def a_command_counts_once(past: Past) -> Findings:
    for entry in past.log:
        if entry["name"]:
            first = past.counted.get(entry["name"], {"index": 0})["index"]
            yield unless(first == (entry["repeat_of"] or entry["index"]), f"{entry} also counts at {first}")


def expired_is_never_delivered(past: Past) -> Findings:
    """Another console, or another disk, may have sent another try."""
    for answer in past.answers:
        if answer["state"] in ("expired", "unsent"):
            disks = {(attempt["node"], attempt["disk"]) for attempt in past.tries[answer["name"]]}
            entry = past.counted.get(answer["name"])
            yield unless(not entry or entry["console"] != answer["node"] or
                         sum(node == answer["node"] for node, _ in disks) > 1, f"{answer} is at {entry}")


def spans_tell_the_true_order(past: Past) -> Findings:
    for gate in past.all["field"][0]["gates"]:
        for one, other in itertools.permutations(past.at_gate(gate), 2):
            if is_surely_later(one, other):
                lead_s = past.lead_s(other, one)
                yield unless(lead_s < DOUBT_S or lead_s < DOUBT_S + past.lag_s(other, "boot"),
                             f"{one} passes for later than {other}, and was given {lead_s:.2f} s before it")


def only_a_later_command_undoes(past: Past) -> Findings:
    """Or an urgent one that may be later, if the other is routine. One crew's commands are never in doubt."""
    for gate in past.all["field"][0]["gates"]:
        for before, entry in itertools.combinations(past.standing(gate), 2):
            crews = {past.commands[one["name"]]["console"] for one in (before, entry)}
            is_older = past.commands[entry["name"]]["given_ms"] < past.commands[before["name"]]["given_ms"]
            lead_s, allowed_s = past.lead_s(before, entry), DOUBT_S if len(crews) == 2 else -math.inf
            if len(crews) == 2 and entry["urgent"] and not before["urgent"] and not is_surely_later(before, entry):
                allowed_s = past.doubt_s(entry, before)
            yield unless(not is_older or lead_s < allowed_s or lead_s < past.lag_s(before, "boot"),
                         f"at gate {gate}, {entry} undoes {before}, which is {lead_s:.2f} s later")


def a_command_loses_only_to_one_that_may_be_later(past: Past) -> Findings:
    for gate in past.all["field"][0]["gates"]:
        standing = past.standing(gate)
        for entry in past.at_gate(gate):
            is_of_old_incident = entry["index"] > past.incident["index"] and \
                past.commands[entry["name"]]["real"] < past.incident["real"]
            if entry not in standing and not is_of_old_incident:
                rivals = [one for one in standing if one["index"] < entry["index"] and not is_surely_later(entry, one)]
                yield unless(any(past.lead_s(entry, one) < past.doubt_s(entry, one) for one in rivals),
                             f"{entry} is superseded at gate {gate} for no reason")


def has_truly_failed(past: Past, answer: Fact, receipt: Fact) -> bool:
    """No gate here ever jams. Its `act` can be killed, or a command can reach it too late to be begun."""
    command, gate = past.commands[answer["name"]], receipt["target"]

    def meanwhile(kind: str) -> list[Fact]:
        return [fact for fact in past.all[kind] if command["real"] < fact["real"] < answer["answered_real"]]

    if receipt["state"] != "failed":
        return False
    if receipt.get("reason") == "interrupted":
        return any(ended["name"] == f"act-{gate}" for ended in meanwhile("ended"))
    has_moved = any((move["node"], move["name"]) == (gate, answer["name"]) for move in meanwhile("move"))
    is_new = any(emptied["node"] == gate for emptied in meanwhile("emptied"))
    return receipt.get("reason") == "too old" and command["expiry_s"] not in (None, "never") and \
        (is_new or not has_moved)


def whoever_loses_is_told(past: Past) -> Findings:
    for answer in past.answers:
        entry = past.counted.get(answer["name"])
        if entry and answer["receipts"] and not past.may_be_given_up(answer["node"], answer["answered"]):
            lost = past.lost_at[entry["hash"]]
            if past.commands[answer["name"]]["action"] == "close":  # Its gate has the last word.
                lost = lost - {one["target"] for one in answer["receipts"]
                               if one["state"] == "done" or has_truly_failed(past, answer, one)}
            if answer["kind"] == "listed" and answer["state"] == "accepted":
                yield unless(lost == set(answer["superseded_at"] or []), f"{answer} is superseded at {lost}")
            elif answer["status"] == 200 and answer.get("wait") in ("accepted", "confirmed"):
                yield unless(not lost, f"{answer} is superseded at {lost}")
            elif answer.get("error") == "overtaken" or answer["superseded_at"]:
                yield unless(lost and lost == set(answer["superseded_at"]), f"{answer} is superseded at {lost}")
    for version in past.versions:
        if version["superseded_at"] is not None and (version["by_console"] or not version["zone"]):
            lost = past.lost_at[version["hash"]]
            cannot_tell = version["may_be_superseded"] and not version["by_console"]
            yield unless(set(version["superseded_at"]) == lost or cannot_tell, f"{version} is not lost at {lost}")


def gates_move_in_the_order_of_the_log(past: Past) -> Findings:
    """And only for what stands there, or for a superseded "close" in the order of its giving.

    A gate that was lost may have moved for what was given up.
    """
    for gate in past.all["field"][0]["gates"]:
        places = {entry["name"]: entry["index"] for entry in past.standing(gate)}
        late = {entry["name"] for entry in past.at_gate(gate)
                if entry["name"] not in places and past.commands[entry["name"]]["action"] == "close"}
        moves = [move for move in past.all["move"] if move["node"] == gate
                 and not (gate in past.loss["nodes"] and move["real"] > past.loss["real"] - RECOVERY_S)]
        for move in moves:
            yield unless(move["name"] in {*places, *late} and past.commands[move["name"]]["action"] == move["action"],
                         f"{move} has no command that stands")
        for before, move in itertools.pairwise(moves):
            is_new = any(one["node"] == gate and one["real"] < move["real"] for one in past.all["emptied"])
            in_order = places.get(before["name"], 0) <= places.get(move["name"], 0)
            if late & (names := {before["name"], move["name"]}) and names <= set(past.counted):
                in_order = not is_surely_later(past.counted[before["name"]], past.counted[move["name"]])
            yield unless(in_order or (is_new and move["action"] == "close"), f"{move} follows {before}")


def confirmed_means_moved(past: Past) -> Findings:
    moved = {(move["node"], move["name"]): move["real"] for move in reversed(past.all["move"])}
    for answer in past.answers:
        for receipt in answer["receipts"]:
            if receipt["state"] == "done":
                yield unless(moved.get((receipt["target"], answer["name"]), math.inf) < answer["answered_real"],
                             f"{answer} came before the move")


def a_gate_ends_closed_if_it_was_told_to(past: Past) -> Findings:
    """Unless that "close" had an expiry."""
    for rest, gate in itertools.product(past.all["rest"], past.all["field"][0]["gates"]):
        since = past.incident["index"] if rest["real"] > past.incident["real"] else 0
        wanted = [past.commands[one["name"]] for one in past.standing(gate) if since < one["index"] <= rest["index"]]
        moves = [move for move in past.all["move"] if move["node"] == gate and move["real"] < rest["real"]]
        if wanted and wanted[-1]["action"] == "close" and wanted[-1]["expiry_s"] in (None, "never"):
            yield unless(moves and moves[-1]["action"] == "close", f"{moves[-1:]} is the last, after {wanted[-1]}")


def a_sector_has_one_holder(past: Past) -> Findings:
    for one, other in itertools.combinations(past.all["flight"], 2):
        if one["sector"] == other["sector"] and one["node"] != other["node"]:
            seized = one["sector"] == SEIZED and any(
                step["step"] == "seize" and step["sector"] == SEIZED and step["real"] < other["real"]
                and (step.get("status") != 200 or step["answered"] > one["t"] - RECOVERY_S)
                for step in past.all["step"])
            yield unless(one.get("landed_real", math.inf) < other["real"] or seized, f"{one} overlaps {other}")
    seen: dict[tuple[str, int], Fact] = {}
    for listing in past.all["sectors"]:
        for row in listing["rows"]:
            if not past.may_be_given_up(listing["node"], listing["t"]):
                yield unless(seen.setdefault((row["sector"], row["index"]), row) == row, f"{listing} differs")
    for rest in past.all["rest"]:
        yield unless(None not in rest["sectors"] and all(rows == rest["sectors"][0] for rows in rest["sectors"]),
                     f"the consoles list {rest['sectors']}")


def a_new_incident_leaves_nothing_wanted(past: Past) -> Findings:
    for move in past.all["move"]:
        if move["real"] > past.incident["real"]:
            yield unless(past.commands[move["name"]]["real"] > past.incident["real"], f"{move} is of the old incident")
    for name in past.incident["waiting"]:
        yield unless(past.tries[name][-1].get("error") == "overtaken", f"{name} ended as {past.tries[name][-1]}")
    for rest in [rest for rest in past.all["rest"] if rest["real"] > past.incident["real"]][:1]:
        held = [row for rows in rest["sectors"] for row in rows or [] if row.get("holder")]
        yield unless(not held, f"{held[:1]} is still held")


def only_a_unit_with_entries_of_its_own_halts(past: Past) -> Findings:
    """And one history is left."""
    strayed = {reader["node"] for reader in past.all["reader"]
               if not all(past.is_kept(past.versions[number]) for number in reader["versions"])}
    for halted in past.all["halted"]:
        for node in {*halted["nodes"], *past.loss["nodes"]}:
            yield unless((node in halted["nodes"]) == (node in strayed), f"{node}: {strayed} strayed; {halted}")
    for rest in past.all["rest"]:
        yield unless(len(rest["histories"]) == 1, f"the histories {rest['histories']} are left")


def nothing_dies_or_sticks(past: Past) -> Findings:
    for ended in past.all["ended"]:
        yield unless(ended["by_itself"] is None, f"{ended['name']} ended with {ended['by_itself']}")
    for stuck in past.all["stuck"]:
        yield f"it waited in vain until {stuck['what']}"


PROMISES: list[Callable[[Past], Findings]] = [
    one_order, no_skip_or_repeat, every_node_ends_with_the_whole_log, a_kill_loses_nothing_delivered,
    accepted_is_never_lost, a_command_counts_once, expired_is_never_delivered, spans_tell_the_true_order,
    only_a_later_command_undoes, a_command_loses_only_to_one_that_may_be_later, whoever_loses_is_told,
    gates_move_in_the_order_of_the_log, confirmed_means_moved, a_gate_ends_closed_if_it_was_told_to,
    a_sector_has_one_holder, a_new_incident_leaves_nothing_wanted, only_a_unit_with_entries_of_its_own_halts,
    nothing_dies_or_sticks,
]
