"""What the inbox gives a unit's own program, and what that program's reading says of the unit."""

import json
import shutil

from live_mesh import eventually
from test_later_holds import GATE, site  # noqa: F401
from test_new_incident import begin


def test_a_follower_gets_no_command_of_an_incident_that_has_ended_meanwhile(mesh, cli):
    base, gate = mesh.consoles[0], mesh.relays[0]
    gate.log(1, base.send("hello", wait="delivered")["index"])
    gate.stop()
    base.send("open", targets=gate.id, wait="accepted")
    for number in range(150):
        base.send(f"drill {number} ".ljust(180, "x"), wait="queued" if number < 149 else "delivered", expiry_s="never")
    begin(cli, base)
    base.send("close", targets=gate.id, wait="accepted")
    base.outlast(15)
    others = [node for node in mesh.nodes if node is not gate]
    mesh.swap(others, [gate])
    with gate.open("GET", "/v1/inbox", follow="true") as follower:
        for node in others:
            node.start()
        assert json.loads(follower.readline())["text"] == "close"


def test_a_spare_that_has_never_held_its_id_has_an_empty_inbox(site):  # noqa: F811
    site.base.send("close", targets=GATE, wait="confirmed")
    site.gate.kill()
    site.change("--replace", GATE)
    spare = shutil.copytree(site.folder / str(GATE), site.mesh.folder / "spare")
    site.change("--replace", GATE)
    site.switch_on(site.gate)
    site.await_enrolment(site.gate)
    site.gate.kill()
    site.switch_on(site.gate, spare)
    eventually(lambda: site.gate.status()["orders"]["standing"] == "replaced")
    assert [line.get("text") for line in site.gate.call("GET", "/v1/inbox", stale="true").lines] == [None]


def test_a_reader_that_names_no_topic_does_not_stand_in_for_a_gates_act_after_a_restart(site):  # noqa: F811
    site.rows[GATE] = "gate light,east-gate,north"
    site.change("--rename")
    site.base.send("close", targets=GATE, wait="confirmed")
    site.gate.act.kill()
    site.gate.stop()
    site.gate.start()
    site.gate.attend()
    site.base.send("light on", targets=GATE, wait="delivered")

    def readiness():
        row = site.base.call("GET", "/v1/nodes", target=GATE, wait="true").json
        return {one["topic"]: one["ready"] for one in row["by_topic"]}

    eventually(lambda: readiness() == {"gate": False, "light": True})


def test_a_timed_stop_does_not_drop_the_sound_before_it(mesh):
    base, siren = mesh.consoles[0], mesh.relays[0]
    siren.log(1, base.send("hello", wait="delivered")["index"])
    siren.stop()
    texts = ["sound *=3000", "stop *=3100"]
    for text in texts:
        base.send(text, targets=siren.id, wait="accepted")
    for number in range(150):
        base.send(f"other {number} ".ljust(180, "x"), wait="queued" if number < 149 else "delivered", expiry_s="never")
    base.outlast(15)
    others = [node for node in mesh.nodes if node is not siren]
    mesh.swap(others, [siren])
    with siren.open("GET", "/v1/inbox", follow="true") as follower:
        for node in others:
            node.start()
        for text in texts:
            assert json.loads(follower.readline())["text"] == text
