"""A swapped gate obeys a command that had only a MAC for the old unit."""

import json

import pytest
from live_mesh import eventually
from test_gate import Gate
from test_roster_changes import Field


def test_a_swapped_gate_takes_its_last_position_from_a_command_of_200_bytes(make_mesh, cli, repository):
    field = Field(make_mesh(consoles=3, relays=6), cli)
    field.found()

    def swap():
        field.gate.kill()
        field.provision("--replace", field.gate.id)
        field.switch_on(field.gate)

    swap()
    field.await_enrolment(field.gate)
    field.base.send("open", targets=field.gate.id, wait="delivered")
    field.base.outlast_the_founding()
    assert field.base.send("close ".ljust(200, "."), targets=field.gate.id, wait="delivered")["proof"] == "macs"
    swap()
    gate = Gate(field.mesh, repository / "examples/gate/gate.py")
    gate.start()
    assert eventually(gate.moves) == ["close"]


def swap_while_the_sender_is_off(field, text, **options):
    """Gives the index of that command, which only the old unit can check."""
    field.truck.outlast_the_founding()
    sent = field.truck.send(text.ljust(200, "."), targets=field.gate.id, wait="delivered", **options)
    assert sent["proof"] == "macs"
    field.truck.stop()
    field.gate.kill()
    field.revoke(field.gate.id)
    field.provision("--replace", field.gate.id)
    field.switch_on(field.gate)
    eventually(lambda: field.gate.status()["caught_up"])
    return sent["index"]


def test_a_swapped_gates_inbox_neither_waits_for_a_late_signature_nor_skips_that_command(make_mesh, cli):
    field = Field(make_mesh(consoles=3, relays=6), cli)
    field.rows[4] = "gate siren,east-gate,north"
    field.found()
    close = field.base.send("close", targets=field.gate.id, wait="delivered")["index"]
    sound = swap_while_the_sender_is_off(field, "sound ")

    def inbox(**options):
        *entries, end = field.gate.call("GET", "/v1/inbox", follow="false", **options).lines
        return [entry["index"] for entry in entries], end

    def as_logged(**options):
        return field.gate.call("GET", "/v1/log", target=field.gate.id, **options).lines[-1]

    assert as_logged(stale="true")["awaits_proof"]
    given, end = inbox()
    assert (given, end["newest_unjudged"]) == ([close], sound)
    eventually(lambda: as_logged().get("awaits_proof"))
    given, end = inbox(after=end["cursor"])
    assert (given, end["newest_unjudged"]) == ([], sound)
    field.truck.start()
    eventually(lambda: inbox(after=end["cursor"])[0] == [sound])


def swap_before_a_sound(make_mesh, cli):
    """Gives the field, and the indexes of a "close" that awaits its signature and of the "sound" after it."""
    field = Field(make_mesh(consoles=3, relays=6), cli)
    field.rows[4] = "gate siren,east-gate,north"
    field.found()
    close = swap_while_the_sender_is_off(field, "close ")
    sound = field.base.send("sound", targets=field.gate.id)["index"]
    field.gate.log(1, sound)
    return field, close, sound


def await_signature(field, index):
    field.truck.start()
    eventually(lambda: field.gate.log(1, index)[0]["authenticated"])


@pytest.mark.parametrize("options", [{}, {"serves": "gate"}], ids=["all", "gate"])
def test_an_inbox_gives_a_late_signed_close_once_though_another_topics_command_has_followed_it(make_mesh, cli, options):
    def after(line):
        return field.gate.call("GET", "/v1/inbox", after=line["cursor"], **options).lines

    field, close, sound = swap_before_a_sound(make_mesh, cli)
    given, end = field.gate.call("GET", "/v1/inbox", **options).lines
    with field.gate.open("GET", "/v1/inbox", follow="true", **options) as follower:
        assert given["index"] == json.loads(follower.readline())["index"] == sound
        await_signature(field, close)
        assert json.loads(follower.readline())["index"] == close
    for line in given, end:
        late, last = after(line)
        assert late["index"] == close and len(after(late)) == len(after(last)) == 1
    for line in given, late:
        assert field.gate.call("POST", f"/v1/log/{line['cursor']}/done").json["index"] == line["index"]
        assert field.gate.call("GET", "/v1/log", limit=1, **{"from": line["cursor"]}).json["index"] == line["index"]
    assert field.gate.call("GET", "/v1/inbox", after=f"{end['cursor']}~{10 ** 9}").refusal == (400, "invalid")


def test_an_inbox_gives_no_late_signed_close_once_it_has_given_a_later_command_of_that_topic(make_mesh, cli):
    field, close, _ = swap_before_a_sound(make_mesh, cli)
    cursor = field.gate.call("GET", "/v1/inbox").lines[-1]["cursor"]
    field.gate.log(1, field.base.send("open", targets=field.gate.id)["index"])
    opened, _ = field.gate.call("GET", "/v1/inbox", after=cursor).lines
    await_signature(field, close)
    assert opened["text"] == "open" and "end" in field.gate.call("GET", "/v1/inbox", after=opened["cursor"]).lines[0]


def test_an_inbox_gives_a_late_signed_command_with_no_topic_though_a_close_has_followed_it(make_mesh, cli):
    field = Field(make_mesh(consoles=3, relays=6), cli)
    field.found()
    late = swap_while_the_sender_is_off(field, "calibrate ", topic="none")
    field.gate.log(1, field.base.send("close", targets=field.gate.id)["index"])
    given, end = field.gate.call("GET", "/v1/inbox").lines
    assert (given["text"], end["newest_unjudged"]) == ("close", late)
    await_signature(field, late)
    assert field.gate.log(1, late)[0]["verdict"] == "applies"
    assert field.gate.call("GET", "/v1/inbox", after=end["cursor"]).lines[0].get("index") == late
