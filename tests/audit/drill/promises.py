"""What gates and sirens must do, judged from the drill's record alone."""

from collections import Counter, defaultdict
from itertools import combinations, pairwise
from typing import Callable

from ..history import MADE_UP_S, TICK_S
from ..log_promises import Findings
from ..plan import Settings
from ..record import Event
from .crew import ACTIONS

DOUBT_TICKS = 16


class Past:
    def __init__(self, events: list[Event]) -> None:
        self.all: dict[str, list[Event]] = defaultdict(list)
        for event in events:
            self.all[event["kind"]].append(event)
            event["scene"] = len(self.all["scene"])
        self.commands = {event["command"]: event for event in self.all["command"]}
        self.log: list[Event] = self.all["log"][-1]["entries"] if self.all["log"] else []
        self.entries = {entry["command"]: entry for entry in reversed(self.log)}  # The first of each.
        self.places = {entry["command"]: entry["index"] for entry in reversed(self.log) if entry["verdict"] != "repeat"}
        self.end = self.all["log"][-1]["t"] if self.log else 0
        self.queued = {one["command"]: one["t"] for one in reversed(self.all["answer"]) if "ticket" in one["body"]}

    def is_surely_later(self, one: Event, other: Event) -> bool:
        """By the spans that the log has for the two commands."""
        start, end = self.span(one).get("start"), self.span(other).get("end")
        return start is not None and end is not None and bool(start > end + DOUBT_TICKS)

    def span(self, command: Event) -> Event:
        return dict(self.entries.get(command["command"], {}).get("span") or {})

    def may_reach_back(self, command: Event, rival: Event) -> bool:
        """Whether a command was so long on its way that its span may touch a rival of an earlier scene.

        Its console must count that time at the medium's top speed, even if mesh time stood. If that leads to before
        its boot, it can only say what it had seen before then.
        """
        if not self.span(command) or not self.span(rival):
            return False
        console = self.entries[command["command"]]["console"]
        taken = next((answer["t"] for answer in self.answers(command["command"])
                      if answer["node"] == console and answer["body"].get("state", "saving") != "saving"), command["t"])
        start = self.span(command)["end"] - ((taken - command["t"]) * Settings.speed + MADE_UP_S) / TICK_S
        ends = [self.span(rival)["end"]]
        if any((boot["node"], boot["scene"]) == (console, rival["scene"]) for boot in self.all["boot"]):
            ends = [self.span(one)["end"] for one in self.commands.values()
                    if one["scene"] > rival["scene"] and self.span(one)]
        return bool(start <= min(ends) + DOUBT_TICKS)

    def moves(self, node: int, before: float) -> list[Event]:
        return [move for move in self.all["move"] if move["node"] == node and move["t"] < before]

    def answers(self, command: str) -> list[Event]:
        return [answer for answer in self.all["answer"] if answer["command"] == command]

    def meanings(self, command: Event) -> list[list[Event]]:
        """The rows that it names, in each roster from its scene's start until it was accepted."""
        accepted = [answer["t"] for answer in self.answers(command["command"]) if is_accepted(answer)]
        return [
            [row for row in roster["rows"] if row["node"] in command["units"] or row["zone"] in command["zones"]]
            for roster in self.all["roster"]
            if roster["scene"] == command["scene"] and all(roster["t"] < t for t in accepted)
        ]


def is_accepted(answer: Event) -> bool:
    return bool(answer["body"].get("state") == "accepted")


def action_of(event: Event) -> str:
    return str(event["command"].split()[0])


def last_position(entries: list[Event]) -> Event | None:
    return next((entry for entry in reversed(entries) if action_of(entry) in ACTIONS["gate"]), None)


def fault_at_rest(past: Past, rest: Event) -> str | None:
    """Only an "open" may be refused, and its sender is then told. New hardware must itself carry a "close" out."""
    if rest["topic"] != "gate" or not (last := last_position(rest["entries"])):
        return None
    moves = past.moves(rest["node"], rest["t"])
    is_there = bool(moves) and moves[-1]["command"] == last["command"]
    if action_of(last) == "close":
        is_right = is_there and moves[-1]["hardware"] == rest["hardware"]
    else:
        is_right = is_there or any(
            (receipt["target"], receipt["state"]) == (rest["node"], "failed")
            for answer in past.answers(last["command"]) for receipt in answer["body"].get("receipts", [])
        )
    return None if is_right else f"gate {rest['node']} has not ended with {last['command']}, its last command"


def a_gate_ends_where_it_was_told(past: Past) -> Findings:
    yield from (fault_at_rest(past, rest) for rest in past.all["rest"] if rest["topic"] == "gate" and rest["entries"])


def a_command_reaches_whom_it_names(past: Past) -> Findings:
    for rest in past.all["rest"]:
        node, named = rest["node"], {entry["command"] for entry in rest["entries"]} | set(rest["superseded"])
        meant = {name: [any(row["node"] == node for row in rows) for rows in past.meanings(command)]
                 for name, command in past.commands.items() if command["scene"] == rest["scene"]}
        for entry in past.log:
            if (name := entry["command"]) not in meant or entry["verdict"] not in ("applies", "unproven"):
                continue
            is_right = any(meant[name]) if name in named else not all(meant[name])
            yield None if is_right else f"{name} {'reached' if name in named else 'missed'} unit {node}"


def a_move_has_its_command(past: Past) -> Findings:
    for move in past.all["move"]:
        name = move["command"]
        rows = [row for rows in past.meanings(past.commands[name]) for row in rows] if name in past.places else []
        is_right = move["action"] == action_of(move) and any(row["node"] == move["node"] for row in rows)
        yield None if is_right else f"unit {move['node']} did '{move['action']}' for {name}"


def is_lost_at(past: Past, move: Event) -> bool:
    return move["node"] in (past.entries.get(move["command"], {}).get("superseded_at") or [])


def moves_follow_the_log(past: Past) -> Findings:
    """New hardware may take up an older "close" while it cannot check the command after that.

    A superseded command moves a unit only if it is safe, and then in the order in which the two were given.
    """
    for node in {move["node"] for move in past.all["move"]}:
        moves = [move for move in past.all["move"] if move["node"] == node]
        for move in moves:
            is_right = move["action"] in ("close", "stop") or not is_lost_at(past, move)
            yield None if is_right else f"unit {node} did {move['command']}, which is superseded there"
        for first, second in pairwise(moves):
            in_order = past.places.get(first["command"], 0) <= past.places.get(second["command"], 0)
            if is_lost_at(past, first) or is_lost_at(past, second):
                in_order = not past.is_surely_later(first, second) or second["action"] == "stop"
            is_right = in_order or (first["hardware"] != second["hardware"] and second["action"] == "close")
            yield None if is_right else f"unit {node} did {second['command']} after the later {first['command']}"


def a_siren_sounds_once(past: Past) -> Findings:
    sounds = Counter((move["node"], move["command"]) for move in past.all["move"] if move["action"] == "sound")
    yield from (None if count == 1 else f"siren {node} did {name} twice" for (node, name), count in sounds.items())


def confirmed_means_moved(past: Past) -> Findings:
    for answer in past.all["answer"]:
        body, command = answer["body"], past.commands[answer["command"]]
        units = {receipt["target"] for receipt in body.get("receipts", []) if receipt["state"] == "done"}
        if body.get("confirmed"):
            units |= set.intersection(*(
                {row["node"] for row in rows if action_of(command) in ACTIONS.get(row["kind"], ())}
                for rows in past.meanings(command)
            ))
        for unit in units:
            has_moved = any(move["command"] == answer["command"] for move in past.moves(unit, answer["t"]))
            yield None if has_moved else f"{answer['command']} was called done before unit {unit} had begun it"


def a_command_counts_once(past: Past) -> Findings:
    counts = Counter(entry["command"] for entry in past.log if entry["verdict"] != "repeat")
    yield from (None if count == 1 else f"{name} counts {count} times" for name, count in counts.items())


def accepted_keeps_its_index(past: Past) -> Findings:
    for answer in past.all["answer"]:
        if is_accepted(answer) and answer["t"] < past.end and answer["body"]["index"] is not None:
            told, place = answer["body"]["index"], past.places.get(answer["command"])
            yield None if told == place else f"{answer['command']} was accepted at {told}, and is at {place}"


def given_up_is_never_sent(past: Past) -> Findings:
    for name, command in past.commands.items():
        states = {answer["body"].get("state") for answer in past.answers(name)}
        if "expired" in states and not command["roams"]:
            yield f"{name} was given up, and is at {past.places[name]}" if name in past.places else None


def an_urgent_close_is_logged(past: Past) -> Findings:
    """One with an expiry is not sent after a restart."""
    for name, close in past.commands.items():
        if close["urgent"] and action_of(close) == "close" and not close["expiry_s"]:
            if past.queued.get(name, past.end) < past.end:
                yield None if name in past.places else f"the log lacks the urgent {name}"


def of_its_topic(past: Past, rest: Event, names: list[str]) -> list[Event]:
    return [past.commands[name] for name in names if action_of(past.commands[name]) in ACTIONS[rest["topic"]]]


def no_older_command_follows_a_later_one(past: Past) -> Findings:
    """But for an urgent one that another crew gave at about the time of a routine one."""
    for rest in past.all["rest"]:
        for first, second in combinations(of_its_topic(past, rest, [one["command"] for one in rest["entries"]]), 2):
            may_win = second["urgent"] and not first["urgent"] and first["console"] != second["console"]
            is_right = second["given_ms"] >= first["given_ms"] or (
                may_win and second["scene"] == first["scene"] and not past.is_surely_later(first, second))
            yield None if is_right else f"{second['command']} follows {first['command']} at unit {rest['node']}"


def a_command_loses_only_to_one_that_may_be_later(past: Past) -> Findings:
    """Faults widen a span, but only a long wait takes it beyond its scene. A crew's own last word holds."""
    for rest in past.all["rest"]:
        stood = of_its_topic(past, rest, [entry["command"] for entry in rest["entries"]])
        for lost in of_its_topic(past, rest, rest["superseded"]):
            is_right = lost["scene"] != rest["scene"] or any(
                not past.is_surely_later(lost, rival)
                and (rival["scene"] == lost["scene"] or past.may_reach_back(lost, rival))
                and past.places.get(rival["command"], 0) < past.places.get(lost["command"], 0)
                and (rival["console"] != lost["console"] or rival["given_ms"] >= lost["given_ms"]) for rival in stood)
            yield None if is_right else f"{lost['command']} is superseded at unit {rest['node']} by nothing later"


def nothing_dies_or_sticks(past: Past) -> Findings:
    yield from (f"{event['process']} ended: {event['last_words']}" for event in past.all["died"])
    yield from (f"the drill is stuck in {event['stage']}" for event in past.all["stuck"])
    for run in past.all["tool"]:
        yield run["words"] if run["tool"] != "sign-off" and run["code"] in (1, 2, 5) else None


PROMISES: list[Callable[[Past], Findings]] = [
    a_gate_ends_where_it_was_told,
    a_command_reaches_whom_it_names,
    a_move_has_its_command,
    moves_follow_the_log,
    a_siren_sounds_once,
    confirmed_means_moved,
    a_command_counts_once,
    accepted_keeps_its_index,
    given_up_is_never_sent,
    an_urgent_close_is_logged,
    no_older_command_follows_a_later_one,
    a_command_loses_only_to_one_that_may_be_later,
    nothing_dies_or_sticks,
]
