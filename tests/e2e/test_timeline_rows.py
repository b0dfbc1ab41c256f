"""The timeline has one row for a command, and the names of each row's own time."""

import uuid

import pytest
from live_mesh import eventually
from small_cluster import rows_of
from test_console_page_faults import boot
from test_roster_changes import field  # noqa: F401
from test_timeline import cells
from test_true_records import run  # noqa: F401


@pytest.mark.parametrize("text", ["close", "close " + "x" * 194])
def test_a_command_that_another_console_sent_is_there_once(mesh, run, text):  # noqa: F811
    (leaving, heir), key = mesh.consoles, str(uuid.uuid4())
    boot(leaving, in_reach=False)
    eventually(lambda: leaving.submit(text, wait="queued", expiry_s="never", retry_key=key).status == 200)
    leaving.send(text, wait="queued", expiry_s="never", retry_key=str(uuid.uuid4()))
    index = heir.send(text, wait="delivered", retry_key=key)["index"]
    run("timeline", leaving.data, heir.data, "--out", "all.csv")
    assert sorted(cells(rows_of(mesh.folder / "all.csv"), "command", "index")) == [("",), (str(index),)]


def test_a_change_of_the_roster_keeps_the_names_of_its_time(field, run):  # noqa: F811
    field.gate.kill()
    field.provision("--replace", field.gate.id)
    field.switch_on(field.gate)
    field.await_enrolment(field.gate)
    for names in (("west", "east"), ("old", "new")):
        field.rows |= {unit: f"gate,{name}-gate,north" for unit, name in enumerate(names, field.gate.id)}
        field.change("--rename")
    run("timeline", field.base.data, "--out", "all.csv")
    assert cells(rows_of(field.mesh.folder / "all.csv"), "roster", "targets") == [
        ("east-gate",), ("west-gate, east-gate",), ("old-gate, new-gate",)]


def test_a_spare_brings_no_old_name_or_zone_into_force(field, run):  # noqa: F811
    field.rows[8] = "sensor,new-gate,north"
    field.provision(code=4)
    field.switch_on(field.new)
    field.await_enrolment(field.new)
    field.change("--replace", 8)
    field.rows[8] = "gate,school,south"
    field.change("--rename")
    field.new.kill()
    field.switch_on(field.new)
    field.await_enrolment(field.new)
    field.base.send("end", wait="delivered")
    run("timeline", field.base.data, "--out", "all.csv")
    first, *_, last = cells(rows_of(field.mesh.folder / "all.csv"), "roster", "text")
    assert first + last == ("a new unit is node 8; node 8 is new-gate, in north", "a new unit is node 8")


def test_a_follower_keeps_to_its_unit_when_its_node_restarts_after_a_rename(field):  # noqa: F811
    follower = field.mesh.spawn("log", "--follow", "--to", "east-gate", "--data", field.truck.data)
    field.base.send("first", targets=4)
    assert "first" in follower.stdout.readline()
    field.rows |= {4: "gate,west-gate,north", 5: "gate,east-gate,north"}
    field.truck.log(field.change("--rename")["index"])
    field.truck.stop()
    field.truck.start()
    for unit in 5, 4:
        field.base.send(f"close: {unit}", targets=unit)
    assert "close: 4" in follower.stdout.readline()
