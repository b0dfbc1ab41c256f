"""The examples' decisions, against a stand-in for the node's API, in scenes that a mesh gives only by chance."""

import argparse
import base64
import http.client
import importlib.util
import json
import socket
import threading
import time
import urllib.parse
from pathlib import Path

import pytest
from test_open_bugs import open_bug

STATUS = {"node": 4, "name": "Ridge 4", "mesh": "m", "mesh_time": 10, "stamp_s": 1, "first_index": 1, "delivered": 1,
          "newest_index": 1, "entries_missing": 0, "caught_up": True, "checks_proofs": True, "pause": None,
          "backlog": 0, "installed": 5, "inherited": 0, "cut_off": False, "radio": {"neighbours": 3, "slowdown": 1}}


@pytest.fixture
def load(repository):
    def load(path):
        spec = importlib.util.spec_from_file_location("example", repository / "examples" / path)
        module = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(module)
        return module

    return load


def entry(index, text, **fields):
    return {"index": index, "text": text, "payload_base64": base64.b64encode(text.encode()).decode(), "console": 1,
            "verdict": "applies", "authenticated": True, "age_s": 1, "expired": False, "stamp": 0, "targets": [4],
            "if_quiet_since": 0, "catch_up": False, "before_installation": False, "waited_s": 0, "long_wait_s": None,
            "lead": None, "expires_after_s": None, "hash": f"{index}-{text.split()[0]}", **fields}


class Node:
    def __init__(self):
        self.status, self.log, self.posts = dict(STATUS), [], []
        self.arriving = []  # in the first read of the log

    def call(self, method, path, **query):
        if method == "POST":
            self.posts.append(path.partition("&hash=")[0])
            return []
        if path == "/v1/status":
            return [dict(self.status)]
        query.update(urllib.parse.parse_qsl(path.partition("?")[2]))
        first = int(query["from"])
        assert first >= self.status["first_index"], "the node would answer 410"
        answer = [one for one in self.log if one["index"] >= first][:int(query.get("limit", 10_000))]
        self.log += self.arriving
        self.arriving = []
        return answer


@pytest.fixture
def node():
    return Node()


@pytest.fixture
def siren(load, node, tmp_path):
    made = load("sequence/siren.py").Siren(argparse.Namespace(state=tmp_path / "siren.json", within=2, horn=["true"]))
    made.call = node.call
    return made


@pytest.mark.parametrize("text, owed", [
    ("sound ridge-4=10 North Ridge 4=99", "done"),
    ("Sound 5=99, RIDGE_4=9.5\n", "done"),
    ("sound 4=10", "done"),
    ("sound North Ridge 4=10", "no time for this siren"),
    ("sound Ridge 4=10,5 5=99", "no time for this siren"),
    ("sound Ridge 4=10 ridge-4=10", "no time for this siren"),
])
def test_a_siren_takes_only_its_own_time_however_its_name_is_spelled(siren, node, text, owed):
    node.log = [entry(1, text)]
    siren.step()
    assert siren.state.get("owed") == owed


def test_a_siren_that_a_slow_card_makes_late_stays_silent(siren, node):
    node.log, save = [entry(1, "sound Ridge 4=10")], siren.save

    def save_slowly(**changes):
        node.status["mesh_time"] += 4
        save(**changes)

    siren.save = save_slowly
    siren.step()
    assert siren.state["owed"] == "too late"


def test_a_siren_is_silent_while_its_node_lacks_what_may_call_it_off(siren, node):
    node.log, node.status["entries_missing"] = [entry(1, "sound Ridge 4=10")], 300
    siren.step()
    assert not siren.state.get("owed")


def test_a_siren_is_silent_while_its_node_cannot_save_what_may_call_it_off(siren, node):
    node.log, node.status["newest_index"] = [entry(1, "sound Ridge 4=10")], 2
    siren.step()
    assert not siren.state.get("owed")


def test_a_siren_sounds_in_a_mesh_so_busy_that_an_entry_is_always_unsaved(siren, node):
    def call(method, path, **query):
        node.status.update(delivered=node.status["newest_index"], newest_index=node.status["newest_index"] + 1)
        return node.call(method, path, **query)

    node.log, siren.call = [entry(1, "sound Ridge 4=10")], call
    siren.step()
    assert siren.state["owed"] == "done"


def test_a_sequence_may_outlast_its_expiry(siren, node):
    node.log = [entry(1, "sound Ridge 4=25")]
    siren.step()
    node.log[0]["expired"], node.status["mesh_time"] = True, 25
    siren.step()
    assert siren.state["owed"] == "done"


@pytest.fixture
def start_gate(load, node, tmp_path):
    def start():
        made = load("gate/gate.py").Controller(argparse.Namespace(
            state=tmp_path / "gate.json", replay=False, open_within=60, move_within=60, actuator=["true"]))
        made.call = node.call
        return made

    return start


def test_a_gate_never_obeys_later_what_it_has_passed_over(start_gate, node):
    node.log = [entry(1, "close", authenticated=False)]
    start_gate().step()
    node.log[0]["authenticated"] = True
    start_gate().step()
    assert [post for post in node.posts if "/log/" in post] == ["/v1/log/1/failed?reason=not%20authenticated&mesh=m"]


def test_a_gate_heeds_what_came_during_a_long_read_and_does_not_read_it_all_again(start_gate, node):
    others = [entry(index, "other", targets=[]) for index in range(1, 2000)]
    node.log, node.arriving = [*others[:999], entry(1000, "open")], [entry(1001, "close")]
    start_gate().step()
    assert [post for post in node.posts if "/done" in post] == ["/v1/log/1001/done?mesh=m"]
    node.log += others[1001:]
    start_gate().step()
    assert start_gate().state.index == 1999


@pytest.mark.parametrize("first, report", [("close", "done?"), ("open", "failed?reason=superseded&")])
def test_a_command_that_is_not_understood_bars_an_open_but_no_close(start_gate, node, first, report):
    node.log = [entry(1, first), entry(2, "evacuate north")]
    start_gate().step()
    assert {post for post in node.posts if "/log/" in post} == {
        f"/v1/log/1/{report}mesh=m", "/v1/log/2/failed?reason=not%20understood&mesh=m"}


def reports_of(node):
    return [post.removeprefix("/v1/log/").removesuffix("mesh=m") for post in node.posts if "/log/" in post]


@pytest.mark.parametrize("text, stamp, inherited, reports", [
    ("close", 6, 0, ["1/done?"]),
    ("open", 6, 0, ["1/failed?reason=may%20predate%20this%20unit&"]),
    ("close", 5, 0, []),
    ("close", 6, 1, []),
])
def test_a_new_gate_answers_what_the_old_unit_cannot_have_got(start_gate, node, text, stamp, inherited, reports):
    node.log = [entry(1, text, stamp=stamp, before_installation=True)]
    gate = start_gate()
    for installed in None, 5:
        node.status.update(installed=installed, inherited=inherited)
        gate.step()
    assert reports_of(node) == reports


@pytest.mark.parametrize("first", ["open", "close"])
@pytest.mark.parametrize("second", ["open", "close"])
def test_an_expired_command_supersedes_all_but_a_close_before_a_close(start_gate, node, first, second):
    report = "1/done?" if first == second == "close" else "1/failed?reason=superseded&"
    node.log = [entry(1, first), entry(2, second, expired=True)]
    start_gate().step()
    assert set(reports_of(node)) == {report, "2/failed?reason=too%20old&"}


@pytest.mark.parametrize("ages, obeyed", [((25, 91), ["1/done?"]), ((91, 92), []), ((25, None), []),
                                          ((25, 50), ["2/done?"])])
def test_a_stale_open_does_not_supersede_a_close_that_was_given_after_it(start_gate, node, ages, obeyed):
    waited_s = ages[1] - ages[0] if ages[1] else 255
    node.log = [entry(1, "close", age_s=ages[0]), entry(2, "open", age_s=ages[1], waited_s=waited_s)]
    start_gate().step()
    assert [report for report in reports_of(node) if "done" in report] == obeyed


@pytest.mark.parametrize("close, later, slowdown, is_obeyed", [
    ({}, {"stamp": 12, "waited_s": 80}, 1, True),
    ({}, {"stamp": 90, "waited_s": 80}, 1, False),
    ({}, {"stamp": 1}, 1, False),
    ({}, {"stamp": 12, "waited_s": 80}, 4, True),
    ({}, {"stamp": 17, "waited_s": 80}, 4, False),
    ({"waited_s": 70}, {"stamp": 12, "waited_s": 80}, 1, False),
    ({"lead": 30}, {"stamp": 1, "waited_s": 20}, 1, False),
    ({"waited_s": 255}, {"stamp": 1, "waited_s": 255, "long_wait_s": 300}, 1, False),
])
def test_nor_at_a_gate_that_knows_no_ages(start_gate, node, close, later, slowdown, is_obeyed):
    node.status.update(stamp_s=slowdown, radio={"neighbours": 3, "slowdown": slowdown})
    node.log = [entry(1, "close", age_s=None, **close), entry(2, "open", age_s=None, **later)]
    start_gate().step()
    assert ("1/done?" in reports_of(node)) == is_obeyed


def test_nor_does_an_open_that_waited_too_long_to_have_an_age(start_gate, node):
    node.log = [entry(1, "close", age_s=25), entry(2, "open", age_s=None, waited_s=255, long_wait_s=300)]
    start_gate().step()
    assert "1/done?" in reports_of(node)


@pytest.mark.parametrize("after_close, is_obeyed", [(12, True), (90, False)])
def test_nor_does_an_open_whose_console_made_mesh_time_leap(start_gate, node, after_close, is_obeyed):
    leap = 1000
    node.status.update(last_leap=leap + 2)
    node.log = [entry(1, "close", age_s=None), entry(2, "open", age_s=None, waited_s=80, stamp=leap + after_close)]
    start_gate().step()
    assert ("1/done?" in reports_of(node)) == is_obeyed


@pytest.mark.parametrize("first, report", [("close", "1/done?"), ("open", "1/failed?reason=superseded&")])
def test_a_close_that_cannot_be_judged_bars_an_open_but_no_close(start_gate, node, first, report):
    node.log = [entry(1, first), entry(2, "close", verdict="unknown")]
    start_gate().step()
    assert set(reports_of(node)) == {report, "2/failed?reason=cannot%20tell%20if%20it%20applies&"}


@pytest.fixture
def step_after(monkeypatch):
    began = time.monotonic()

    def step(gate, seconds):
        with monkeypatch.context() as patch:
            patch.setattr(time, "monotonic", lambda: began + seconds)
            gate.step()

    return step


@pytest.mark.parametrize("is_live", [(True, False), (False, True)])
def test_broadcasts_that_waited_at_their_console_do_not_hold_up_a_command(start_gate, node, is_live):
    node.log = [entry(1, "close", catch_up=not is_live[0]), entry(2, "map", targets=[], catch_up=not is_live[1]),
                entry(3, "map", targets=[], catch_up=True)]
    start_gate().step()
    assert reports_of(node) == ["1/done?"]


def test_a_live_entry_before_a_command_shows_nothing_of_what_follows_it(start_gate, node):
    node.log = [entry(1, "map", targets=[]), entry(2, "open", catch_up=True)]
    start_gate().step()
    assert not reports_of(node)


@pytest.mark.parametrize("expired, report", [(False, "2/done?"), (True, "2/failed?reason=too%20old&")])
def test_a_close_that_is_repeated_or_expires_waits_no_longer(start_gate, node, step_after, expired, report):
    node.status["backlog"], gate = 9, start_gate()
    for index, seconds in (1, 0), (2, 12):
        node.log.append(entry(index, "close", catch_up=True, expired=expired))
        node.status["delivered"] = index
        step_after(gate, seconds)
    assert not reports_of(node)
    step_after(gate, 21)
    assert report in reports_of(node)


def test_a_late_open_waits_for_what_the_node_cannot_save(start_gate, node, step_after):
    node.log, node.status["newest_index"] = [entry(1, "open", catch_up=True)], 2
    gate = start_gate()
    for seconds in 0, 30:
        step_after(gate, seconds)
    assert not reports_of(node)


@pytest.mark.parametrize("text, missing, reports", [("close", 0, ["1/done?"]), ("close", 1, []), ("open", 0, [])])
def test_a_pause_holds_a_close_only_for_a_while(start_gate, node, step_after, text, missing, reports):
    node.log = [entry(1, text, catch_up=True)]
    node.status.update(pause={"reason": "no_majority"}, entries_missing=missing)
    gate = start_gate()
    step_after(gate, 0)
    assert not reports_of(node)
    step_after(gate, 21)
    assert reports_of(node) == reports


@pytest.mark.parametrize("wrapper", ["", "setsid", "env -i", "env -i setsid -f"])
def test_a_move_in_the_background_is_awaited(load, tmp_path, wrapper):
    words = ["sh", "-c", f"{wrapper} sh -c '(sleep 1; touch {tmp_path}/moved) &' &"]
    assert load("gate/gate.py").actuate(words, 600, str(tmp_path)) == ""
    assert (tmp_path / "moved").exists()


@pytest.mark.parametrize("then, limit_s, reason", [("exit 3", 600, "actuator ended with 3"), ("exit 0", 5, "stuck")])
def test_a_failed_move_leaves_nothing_running_however_it_detached(load, tmp_path, then, limit_s, reason):
    pid = tmp_path / "pid"
    words = ["sh", "-c", f"env -i setsid -f sh -c 'echo $$ > {pid}; exec sleep 60'; "
                         f"until [ -s {pid} ]; do sleep 0.1; done; {then}"]
    assert load("gate/gate.py").actuate(words, limit_s, str(tmp_path)) == reason
    assert not Path("/proc", pid.read_text().strip()).exists()


def test_a_move_whose_keeper_is_killed_has_failed(load, tmp_path):
    assert load("gate/gate.py").actuate(["sh", "-c", "kill -KILL $PPID"], 600, str(tmp_path)) == "move was cut short"


def test_after_a_long_absence_the_newest_report_goes_first_and_all_fit_one_flood(start_gate, node):
    node.log = [entry(index, "close") for index in range(1, 301)]
    start_gate().step()
    reports = [post for post in node.posts if "/log/" in post]
    assert (reports[0], len(reports)) == ("/v1/log/300/done?mesh=m", 64)
    assert 0 < sum("reason" in report for report in reports) <= 16


def test_a_gate_goes_back_only_as_far_as_the_histories_differ(start_gate, node):
    gate = start_gate()
    for index, text in enumerate(["close", "open", "open"], start=1):
        node.log.append(entry(index, text))
        node.status["delivered"] = index
        gate.step()
    node.posts.clear()
    node.log, node.status["delivered"] = node.log[:1], 1
    start_gate().step()
    assert (reports_of(node), start_gate().state.index) == ([], 1)


def test_a_new_gate_begins_where_its_node_does(start_gate, node):
    gate = start_gate()
    node.status.update(caught_up=False, delivered=0)
    gate.step()
    node.status.update(caught_up=True, first_index=7, delivered=7)
    node.log = [entry(7, "close")]
    gate.step()
    assert "/v1/log/7/done?mesh=m" in node.posts


def hand_over(handoff, verb, log):
    """Gives the exit code, and what was sent. The console is node 4."""
    sent = []

    def call(data, path, body=None, **query):
        if body:
            sent.append(body.decode())
            log.append(entry(len(log) + 1, body.decode(), console=4))
        return [STATUS] if path == "/v1/status" else log

    handoff.call = call
    with pytest.raises((SystemExit, OSError)) as ending:
        handoff.hand_over(argparse.Namespace(data=None, thing="sector-3", verb=verb, timeout=1))
    return getattr(ending.value, "code", 4), sent


def test_a_take_or_release_overrides_whatever_its_console_still_has_on_the_way(load):
    handoff = load("handoff/handoff.py")
    assert hand_over(handoff, "take", [entry(1, "take", console=4)]) == (0, ["take"])
    assert hand_over(handoff, "release", []) == (0, ["release"])


@pytest.mark.parametrize("slowdown, waits", [(1, {"timeout_s": 60}), (20, {"timeout_s": 1200, "expiry_s": 600}),
                                             (1000, {"timeout_s": 3600, "expiry_s": 30_000})])
def test_a_hand_off_waits_as_much_longer_as_its_radio_is_slower(load, slowdown, waits):
    handoff, asked = load("handoff/handoff.py"), {}

    def call(data, path, body=None, **query):
        if body:
            asked.update(query)
            raise TimeoutError
        return [{**STATUS, "radio": {"slowdown": slowdown}}] if path == "/v1/status" else []

    handoff.call = call
    with pytest.raises(TimeoutError):
        handoff.hand_over(argparse.Namespace(data=None, thing="sector-3", verb="take", timeout=None))
    assert {name: asked[name] for name in ("timeout_s", "expiry_s") if name in asked} == waits


def test_a_take_that_is_not_proved_may_be_true_until_its_console_releases(load):
    handoff = load("handoff/handoff.py")
    log = [entry(1, "take", authenticated=False)]
    assert hand_over(handoff, "take", log) == (4, [])
    assert hand_over(handoff, "take", [*log, entry(2, "release")]) == (0, ["take"])


@pytest.mark.parametrize("example", ["handoff", "siren"])
def test_an_answer_without_its_last_chunk_is_not_taken_for_the_whole(load, example, tmp_path):
    def answer_in_part(server):
        with server.accept()[0] as link:
            link.recv(65536)
            link.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n3\r\n{}\n\r\n")

    with socket.create_server(("127.0.0.1", 0)) as server:
        (tmp_path / "api.json").write_text(json.dumps({"url": "http://%s:%d" % server.getsockname(), "token": "t"}))
        threading.Thread(target=answer_in_part, args=[server]).start()
        with pytest.raises(http.client.IncompleteRead):
            if example == "handoff":
                load("handoff/handoff.py").call(tmp_path, "/v1/log")
            else:
                options = argparse.Namespace(data=tmp_path, state=tmp_path / "siren.json")
                load("sequence/siren.py").Siren(options).call("GET", "/v1/log")


def doubt_expiries(node, reader):
    """Until `node.lacks_time` ends, an entry with `in_doubt` reads as expired, and holds up a plain read."""
    def call(method, path, **query):
        answer = node.call(method, path, **query)
        if node.lacks_time and "stale" not in [*query, *path.split("&")] and any("in_doubt" in one for one in answer):
            raise TimeoutError
        return [{**one, "expired": True} if node.lacks_time and "in_doubt" in one else one for one in answer]

    node.lacks_time, reader.call = True, call
    return reader


def test_a_fresh_close_does_not_wait_for_the_expiry_of_earlier_entries_to_be_judged(start_gate, node):
    node.log = [entry(1, "other", targets=[], in_doubt=True), entry(2, "open", in_doubt=True), entry(3, "close")]
    doubt_expiries(node, start_gate()).step()
    assert reports_of(node) == ["3/done?", "2/failed?reason=superseded&"]


def test_a_close_that_may_not_have_expired_is_not_passed_over(start_gate, node):
    node.log = [entry(1, "close", in_doubt=True)]
    gate = doubt_expiries(node, start_gate())
    gate.step()
    assert (reports_of(node), gate.state.index, gate.state.position) == ([], 0, "unknown")
    node.lacks_time = False
    gate.step()
    assert reports_of(node) == ["1/done?"]


@pytest.mark.parametrize("later, meanwhile, at_last", [
    ("close", ["1/done?"], ["1/done?", "2/done?"]),
    ("open", [], ["2/done?", "1/failed?reason=superseded&"]),
])
def test_a_close_waits_for_a_later_expiry_only_if_that_may_leave_the_gate_open(
        start_gate, node, step_after, later, meanwhile, at_last):
    node.log = [entry(1, "close", catch_up=True, age_s=None),
                entry(2, later, catch_up=True, age_s=None, in_doubt=True)]
    node.status.update(delivered=2, newest_index=2)
    gate = doubt_expiries(node, start_gate())
    for seconds in 0, 6, 7:
        step_after(gate, seconds)
    assert reports_of(node) == meanwhile
    node.lacks_time, node.log[1]["age_s"] = False, 30
    for seconds in [8] if later == "close" else [8, 9, 14]:  # an "open" waits again once it has its age
        step_after(gate, seconds)
    assert reports_of(node) == at_last


@pytest.mark.parametrize("text, earlier_age_s, reports", [
    ("close", 120, ["2/done?"]), ("close", 3590, []), ("close", None, []), ("open", 120, [])])
def test_an_expiry_that_a_cut_off_node_never_judges_is_not_waited_for(
        start_gate, node, step_after, text, earlier_age_s, reports):
    gate = doubt_expiries(node, start_gate())
    node.log = [entry(1, "map", targets=[], age_s=earlier_age_s)]
    gate.step()
    node.log.append(entry(2, text, catch_up=True, age_s=None, in_doubt=True, expires_after_s=3600))
    node.status.update(delivered=2, newest_index=2, cut_off=text == "close")
    patience_s = 3600 if text == "close" else 60
    for seconds in 0, 21, 20 + patience_s:
        step_after(gate, seconds)
    assert reports_of(node) == reports
    step_after(gate, 22 + patience_s)
    assert reports_of(node) == (reports or ["2/failed?reason=too%20old&"])


def test_a_close_that_has_an_hour_is_not_failed_for_a_minute_of_doubt(start_gate, node, step_after):
    node.log = [entry(1, "close", catch_up=True, age_s=None, in_doubt=True, expires_after_s=3600)]
    gate = doubt_expiries(node, start_gate())
    for seconds in 0, 21, 82:
        step_after(gate, seconds)
    node.lacks_time, node.log[0]["age_s"] = False, 90
    step_after(gate, 90)
    assert reports_of(node) == ["1/done?"]


@open_bug("a node that has given up says the same as one that knows of a power cut since the stamp")
def test_a_close_that_has_an_hour_is_not_failed_when_its_node_gives_up_judging_it(start_gate, node, step_after):
    node.log = [entry(1, "close", catch_up=True, age_s=None, expired=True, expires_after_s=3600),
                entry(2, "map", targets=[], catch_up=True, age_s=None)]
    node.status.update(delivered=2, newest_index=2)
    gate = start_gate()
    for seconds in 0, 21:
        step_after(gate, seconds)
    node.log[0].update(expired=False, age_s=30)
    step_after(gate, 30)
    assert reports_of(node) == ["1/done?"]


@pytest.mark.parametrize("age_s, report", [(None, "2/done?"), (3700, "2/failed?reason=too%20old&")])
def test_a_timely_close_is_obeyed_though_its_node_has_given_up_judging_it(start_gate, node, step_after, age_s, report):
    gate = start_gate()
    node.log = [entry(1, "map", targets=[], age_s=120)]
    gate.step()
    node.log.append(entry(2, "close", catch_up=True, age_s=age_s, expired=True, expires_after_s=3600))
    node.status.update(delivered=2, newest_index=2)
    for seconds in 0, 21:
        step_after(gate, seconds)
    assert reports_of(node) == [report]


def test_a_close_with_no_expiry_does_not_wait_for_its_age(start_gate, node):
    def call(method, path, **query):
        if path.startswith("/v1/log?") and "stale" not in [*query, *path.split("&")] and not reports_of(node):
            held_reads.append(path)
        return node.call(method, path, **query)

    held_reads, gate = [], start_gate()
    gate.call, node.log = call, [entry(1, "close", age_s=None, expires_after_s=None)]
    gate.step()
    assert (reports_of(node), held_reads) == (["1/done?"], [])


def happen_during(node, gate, is_slow, event):
    """Lets the event happen before the first slow request is answered."""
    def call(method, path, **query):
        if events and is_slow(path):
            events.pop()()
        return node.call(method, path, **query)

    events, gate.call = [event], call
    return gate


def is_held_read(path):
    return path.startswith("/v1/log?") and "stale" not in path.split("&")


def begins_move(path):
    return path == "/v1/state?state=unknown"


@pytest.mark.parametrize("age_s, is_slow", [(None, is_held_read), (1, begins_move)])
def test_an_open_that_has_waited_yields_to_a_close_that_came_meanwhile(start_gate, node, age_s, is_slow):
    def close_comes():
        node.log = [entry(1, "open", age_s=9), entry(2, "close")]

    node.log = [entry(1, "open", age_s=age_s)]
    gate = happen_during(node, start_gate(), is_slow, close_comes)
    gate.step()
    gate.step()
    assert reports_of(node) == ["2/done?", "1/failed?reason=superseded&"]


def test_an_open_whose_age_comes_late_waits_for_what_its_node_may_have_missed(start_gate, node, step_after):
    def mesh_is_heard():
        node.log = [entry(1, "open", catch_up=True, age_s=9)]

    node.log = [entry(1, "open", catch_up=True, age_s=None)]
    gate = happen_during(node, start_gate(), is_held_read, mesh_is_heard)
    for seconds in 0, 6, 7, 8, 12:
        step_after(gate, seconds)
    assert not reports_of(node)
    step_after(gate, 14)
    assert reports_of(node) == ["1/done?"]


@pytest.mark.parametrize("text, change", [("open", {"age_s": 61}), ("open", {"expired": True}),
                                          ("close", {"expired": True})])
def test_a_command_that_grows_too_old_while_its_node_is_slow_is_not_obeyed(start_gate, node, text, change):
    def time_passes():
        node.log = [entry(1, text, **change)]

    node.log = [entry(1, text)]
    gate = happen_during(node, start_gate(), begins_move, time_passes)
    gate.step()
    gate.step()
    assert reports_of(node) == ["1/failed?reason=too%20old&"]


@pytest.mark.parametrize("expires_after_s, reports", [(3600, ["2/done?"]), (100, [])])
def test_a_close_with_an_expiry_waits_for_its_age_only_if_its_time_may_be_up(
        start_gate, node, expires_after_s, reports):
    def call(method, path, **query):
        if is_held_read(path):
            raise TimeoutError
        return node.call(method, path, **query)

    node.log = [entry(1, "map", targets=[], age_s=120), entry(2, "close", age_s=None, expires_after_s=expires_after_s)]
    gate = start_gate()
    gate.call = call
    gate.step()
    assert reports_of(node) == reports


def test_a_close_does_not_wait_for_old_reports_on_a_slow_card(start_gate, node, monkeypatch):
    def call(method, path, **query):
        clock.append(1 if method == "POST" else 0)
        return node.call(method, path, **query)

    clock, gate = [], start_gate()
    monkeypatch.setattr(time, "monotonic", lambda: 1000 + sum(clock))
    gate.call, node.log = call, [entry(index, "open") for index in range(1, 65)]
    node.status["delivered"] = 64
    gate.step()
    node.log.append(entry(65, "close"))
    node.status["delivered"] = 65
    gate.step()
    assert reports_of(node).index("65/done?") < 5
    for _ in range(64):
        gate.step()
    assert len(reports_of(node)) == 65


def test_a_siren_waits_only_for_the_expiry_of_its_newest_command_to_be_judged(siren, node):
    node.log = [entry(1, "sound Ridge 4=10", in_doubt=True)]
    with pytest.raises(TimeoutError):
        doubt_expiries(node, siren).step()
    node.log.append(entry(2, "sound Ridge 4=10"))
    node.status.update(delivered=2, newest_index=2)
    siren.step()
    assert (siren.state["index"], siren.state["owed"]) == (2, "done")
