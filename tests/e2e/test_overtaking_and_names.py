"""Where retries and urgent commands meet a roster that can change."""

import uuid

from live_mesh import eventually
from test_roster_changes import MACED, Field, field  # noqa: F401


def leave_alone(field: Field):  # noqa: F811
    """Restarts the truck with all others off, so that its commands queue. Gives those others."""
    nodes = [node for node in field.mesh.nodes if node.id in field.rows]
    for node in nodes:
        node.stop()
    field.truck.start()
    return [node for node in nodes if node is not field.truck]


def fate(console, sent):
    eventually(lambda: console.command(sent)["state"] not in ("queued", "pending", "in_doubt"))
    return console.command(sent)


def test_urgent_commands_to_other_units_supersede_no_zones_command(field: Field):  # noqa: F811
    others = leave_alone(field)
    sent = field.truck.send("close", targets="zone:north", wait="queued")
    for unit in [6, 7] * 5:
        field.truck.send("halt", targets=unit, urgent="true", wait="queued")
    for node in others:
        node.start()
    assert field.truck.call("GET", f"/v1/commands/{sent['ticket']}", wait="accepted").json["superseded_at"] == []


def test_a_long_command_to_a_name_that_has_moved_is_not_sent_again(field: Field):  # noqa: F811
    options = {"targets": "east-gate", "retry_key": uuid.uuid4(), "wait": "delivered"}
    first = field.base.send(MACED, **options)
    field.rows |= {4: "gate,west-gate,north", 5: "gate,east-gate,north"}
    field.truck.log(field.change("--rename")["index"])
    again = field.truck.send(MACED, **options)
    assert (again["index"], again["repeat"]) == (first["index"], True)


def test_a_single_try_that_is_superseded_is_no_repeat(field: Field):  # noqa: F811
    others = leave_alone(field)
    sent = field.truck.send("open", targets=4, retry_key="once", wait="queued")
    field.truck.send("close", targets=4, urgent="true", wait="queued")
    for node in others:
        node.start()
    assert not fate(field.truck, sent)["repeat"]
