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
