"""Real gates and sirens keep every promise of the drill, and its judge catches a planted fault of each kind."""

import copy

import pytest

from .drill import promises
from .drill.promises import PROMISES, Past
from .launch import cause_first, launch
from .record import read_records


def last(past, kind, is_such=lambda _: True):
    return next(event for event in reversed(past.all[kind]) if is_such(event))


def leave_a_gate_open(past):
    rest = last(past, "rest", lambda rest: rest["topic"] == "gate" and any(
        entry["command"].startswith("close") for entry in rest["entries"][-1:]))
    past.moves(rest["node"], rest["t"])[-1].update(command="open", action="open")


def leave_gates_out(past):
    for rest in past.all["rest"]:
        rest["entries"] = []


def move_back(past):
    move = past.all["move"][-1]
    past.all["move"].append(move | {"command": min(past.places, key=past.places.get)})


def confirm_without_a_move(past):
    answer = last(past, "answer", lambda answer: answer["command"].startswith("close")
                  and past.commands[answer["command"]]["zones"] == [] and promises.is_accepted(answer)
                  and all(any(row["kind"] == "gate" for row in rows) and len(rows) == 1
                          for rows in past.meanings(past.commands[answer["command"]])))
    answer["body"].update(confirmed=True, receipts=[])
    past.all["move"] = [move for move in past.all["move"] if move["command"] != answer["command"]]
    past.all["answer"] = [answer]


def send_an_expired_command(past):
    answer = last(past, "answer", lambda answer: answer["command"] in past.places
                  and not past.commands[answer["command"]]["roams"])
    answer["body"].update(state="expired")


def supersede_by_nothing(past):
    for rest in past.all["rest"]:
        rest["superseded"], rest["entries"] = [entry["command"] for entry in rest["entries"]], []


def lose_a_lone_urgent_close(past):
    close = last(past, "command", lambda one: one["urgent"] and one["command"].startswith("close")
                 and not one["expiry_s"] and one["command"] in past.queued)
    past.commands = {close["command"]: close}
    past.places.clear()


def reopen_after_the_urgent_close(past):
    for rest in past.all["rest"]:
        rest["entries"] += [{"command": name} for name in past.commands]


PLANTED = {
    promises.a_gate_ends_where_it_was_told: leave_a_gate_open,
    promises.a_command_reaches_whom_it_names: leave_gates_out,
    promises.a_move_has_its_command: lambda past: past.all["move"][-1].update(node=1),
    promises.moves_follow_the_log: move_back,
    promises.a_siren_sounds_once: lambda past: past.all["move"].append(
        last(past, "move", lambda move: move["action"] == "sound")),
    promises.confirmed_means_moved: confirm_without_a_move,
    promises.a_command_counts_once: lambda past: past.log.append(past.log[0]),
    promises.accepted_keeps_its_index: lambda past: past.places.clear(),
    promises.given_up_is_never_sent: send_an_expired_command,
    promises.an_urgent_close_is_logged: lose_a_lone_urgent_close,
    promises.no_older_command_follows_a_later_one: reopen_after_the_urgent_close,
    promises.a_command_loses_only_to_one_that_may_be_later: supersede_by_nothing,
    promises.nothing_dies_or_sticks: lambda past: past.all["stuck"].append({"stage": "swap"}),
}


@pytest.mark.parametrize("waited_s, restarts, caught", [(1, False, True), (8, False, False), (1, True, False)])
def test_a_command_may_lose_to_one_of_an_earlier_scene_only_after_a_long_wait(waited_s, restarts, caught):
    def given(name, console, t):
        return {"kind": "command", "command": name, "console": console, "t": t, "given_ms": 1000 * t}

    def logged(name, index, console, end):
        return {"command": name, "index": index, "console": console, "verdict": "applies",
                "span": {"start": 100, "end": end}}

    past = Past([
        {"kind": "scene"}, given("close a", 1, 0), *[{"kind": "boot", "node": 6}] * restarts,
        {"kind": "scene"}, given("open b", 6, 10),
        {"kind": "answer", "command": "open b", "node": 6, "t": 10 + waited_s, "body": {"state": "accepted"}},
        {"kind": "rest", "node": 3, "topic": "gate", "entries": [{"command": "close a"}], "superseded": ["open b"]},
        {"kind": "log", "t": 20, "entries": [logged("close a", 1, 1, 100), logged("open b", 2, 6, 3000)]},
    ])
    assert any(promises.a_command_loses_only_to_one_that_may_be_later(past)) == caught


def test_no_promise_is_broken_and_each_planted_fault_is_caught(emberline, repository, tmp_path):
    result = launch(repository, "tests.audit.drill", "--program", emberline, "--out", tmp_path, "--keep", "--flood", 0)
    assert result.returncode == 0, cause_first(result)
    events = read_records(tmp_path.glob("seed-*/record.jsonl"))
    for promise in PROMISES:
        past = Past(copy.deepcopy(events))
        PLANTED[promise](past)
        assert any(promise(past)), promise.__name__
