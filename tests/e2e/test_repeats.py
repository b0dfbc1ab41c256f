"""The log judges retries, at whichever console they are made."""

import uuid

from concurrent_tries import send_at_once
from live_mesh import eventually


def moves(gate, last):
    return [entry["text"] for entry in gate.log(last) if entry["verdict"] == "applies" and gate.id in entry["targets"]]


def test_a_retry_at_another_console_does_not_reopen_a_gate(mesh):
    (first, second), gate = mesh.consoles, mesh.relays[0]
    options = {"targets": gate.id, "retry_key": str(uuid.uuid4())}
    opened = first.send(b"open", wait="delivered", **options)
    assert gate.call("POST", f"/v1/log/{opened['index']}/done").status == 200
    second.send(b"close", targets=gate.id, urgent="true", wait="delivered")
    retry = second.send(b"open", wait="confirmed", **options)
    assert (retry["index"], retry["repeat"], opened["repeat"]) == (opened["index"], True, False)
    assert moves(gate, second.send(b"last")["index"]) == ["open", "close"]


def test_of_two_tries_in_flight_every_node_calls_the_later_a_repeat(mesh, cli):
    consoles, gate = mesh.consoles, mesh.relays[0]
    answers = send_at_once(mesh, b"open", targets=gate.id)
    start = answers[0]["index"]
    assert sorted((answer["index"], answer["repeat"]) for answer in answers) == [(start, False), (start, True)]
    for node in mesh.nodes:
        assert [(entry["verdict"], entry.get("repeat_of")) for entry in node.log(2, start=start)] == [
            ("applies", None), ("repeat", start)]
    assert "(repeat)" in cli("log", "--data", gate.data).stdout
    assert consoles[0].send(b"close", targets=gate.id, if_quiet_since=start)["verdict"] == "applies"


def test_a_unit_takes_a_report_on_the_first_try_and_none_on_its_repeat(mesh):
    gate = mesh.relays[0]
    answers = send_at_once(mesh, b"open", targets=gate.id)
    first, repeat = gate.log(2, start=answers[0]["index"])
    assert repeat["verdict"] == "repeat"
    for outcome in ("failed", "done"):
        answer = gate.call("POST", f"/v1/log/{repeat['cursor']}/{outcome}", stale="true")
        assert (answer.status, answer.json.get("error")) == (404, "not_a_target")
    assert gate.call("POST", f"/v1/log/{first['cursor']}/done", stale="true").status == 200
    for console, answer in zip(mesh.consoles, answers):
        eventually(lambda: console.command(answer)["confirmed"])


def test_the_key_that_send_makes_holds_at_another_console_and_a_counted_one_does_not(mesh, cli):
    first, second = mesh.consoles
    sent = cli("send", "sound", "--data", first.data, "--json")
    assert uuid.UUID(sent["retry_key"]).version == 8
    retry = cli("send", "sound", "--retry-key", sent["retry_key"], "--data", second.data, "--json")
    assert retry["index"] == sent["index"]
    assert first.send(b"hush", retry_key="1")["index"] < second.send(b"hush", retry_key="1")["index"]


def test_a_subject_overrides_no_other_that_has_its_code(mesh):
    console = mesh.consoles[0]
    seen = console.send(b"tick", wait="delivered")["index"]
    console.send(b"claim", subject="sector-56")
    assert console.send(b"claim", subject="sector-307", if_quiet_since=seen)["verdict"] == "applies"
    assert console.submit(b"claim", subject="sector-56", if_quiet_since=seen).refusal == (409, "overridden")
