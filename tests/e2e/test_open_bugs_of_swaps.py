"""Open bugs of swapping a gate."""

from live_mesh import eventually
from open_bug import open_bug, promise
from test_roster_changes import field  # noqa: F401
from test_swapped_gate import swap_while_the_sender_is_off

pytestmark = open_bug


def test_a_swap_alone_takes_the_key_from_the_old_unit(field):  # noqa: F811
    field.gate.kill()
    field.change("--replace", field.gate.id)
    field.switch_on(field.gate)
    field.await_enrolment(field.gate)
    promise(field.base.status()["orders"]["key"] > 0)


def test_an_inbox_gives_a_late_signed_close_though_another_command_has_followed_it(field):  # noqa: F811
    close = swap_while_the_sender_is_off(field, "close ")
    field.gate.log(field.base.send("sound", targets=field.gate.id)["index"])
    cursor = field.gate.call("GET", "/v1/inbox", follow="false").lines[-1]["cursor"]
    field.truck.start()
    eventually(lambda: field.gate.log(1, close)[0]["authenticated"])
    promise(field.gate.call("GET", "/v1/inbox", follow="false", after=cursor).lines[0].get("index") == close)


def test_a_retirement_alone_takes_the_key_from_its_unit(field):  # noqa: F811
    field.change("--retire", field.gate.id)
    promise(field.base.status()["orders"]["key"] > 0)
