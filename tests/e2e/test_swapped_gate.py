"""A swapped gate obeys a command that had only a MAC for the old unit."""

from live_mesh import eventually
from test_gate import Gate
from test_roster_changes import Field


def test_it_takes_its_last_position_from_a_command_of_200_bytes(make_mesh, cli, repository):
    field = Field(make_mesh(consoles=3, relays=6), cli)
    field.found()

    def swap():
        field.gate.kill()
        field.provision("--replace", field.gate.id)
        field.switch_on(field.gate)

    swap()
    field.await_enrolment(field.gate)
    field.base.send("close", targets=field.gate.id, wait="delivered")
    assert field.base.send("open ".ljust(200, "."), targets=field.gate.id, wait="delivered")["proof"] == "macs"
    swap()
    gate = Gate(field.mesh, repository / "examples/gate/gate.py")
    gate.start()
    eventually(lambda: gate.moves()[-1:] == ["open"])


def swap_while_the_sender_is_off(field, text):
    """Gives the index of that command, which only the old unit can check."""
    sent = field.truck.send(text.ljust(200, "."), targets=field.gate.id, wait="delivered")
    field.truck.stop()
    field.gate.kill()
    field.revoke(field.gate.id)
    field.provision("--replace", field.gate.id)
    field.switch_on(field.gate)
    eventually(lambda: field.gate.status()["caught_up"])
    return sent["index"]


def test_its_inbox_neither_waits_for_a_late_signature_nor_skips_that_command(make_mesh, cli):
    field = Field(make_mesh(consoles=3, relays=6), cli)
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
    assert inbox(after=end["cursor"])[1]["cursor"] == end["cursor"]
    field.truck.start()
    eventually(lambda: inbox(after=end["cursor"])[0] == [sound])
