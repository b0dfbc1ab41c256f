"""One console at most holds a subject, and `sign-off` tells what it leaves behind."""

import uuid

from test_console_page_faults import boot
from test_open_bugs_of_clients import caught_up
from test_open_bugs_of_tools import sign_off_with_queued


def test_a_take_that_is_retried_at_another_console_does_not_succeed_there_too(mesh):
    holder, other = caught_up(mesh.consoles)
    options = {"subject": "sector-3", "if_quiet_since": 0, "retry_key": str(uuid.uuid4())}
    other.log(holder.send("take", **options)["index"])
    assert other.submit("take", **options).refusal == (409, "held")
    assert holder.submit("take", **options).status == 200


def test_a_plain_release_frees_no_subject(mesh):
    holder, other = caught_up(mesh.consoles)
    other.log(holder.send("take", subject="sector-3", if_quiet_since=0, wait="delivered")["index"])
    assert holder.submit("release", subject="sector-3", if_quiet_since=1, handoff="false").status == 400
    assert other.submit("take", subject="sector-3", if_quiet_since=1).refusal == (409, "held")


def test_sign_off_names_a_command_that_was_overridden_meanwhile(mesh):
    mesh.consoles[0].log(mesh.consoles[1].send("open", targets=3, wait="delivered")["index"])
    assert "overridden" in sign_off_with_queued(mesh, "close", targets=3, if_quiet_since=0)


def test_sign_off_does_not_go_ahead_while_it_cannot_tell_its_subjects(mesh, cli):
    [console] = caught_up(mesh.consoles[:1])
    console.send("take", subject="sector-3", if_quiet_since=0, wait="delivered")
    boot(console, in_reach=False)
    assert "cannot tell which subjects" in cli("sign-off", "--data", console.data, code=1).stdout
    assert not console.status()["signing_off"]
