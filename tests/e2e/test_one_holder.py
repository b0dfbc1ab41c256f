"""One console at most holds a subject, and `sign-off` tells what it leaves behind."""

import uuid

import pytest
from live_mesh import PATIENCE_S, eventually
from test_console_page_faults import boot


def caught_up(consoles):
    eventually(lambda: all(console.status()["caught_up"] for console in consoles))
    return consoles


def sign_off_with_queued(mesh, text, *words, **options):
    console, *others = mesh.nodes
    eventually(lambda: console.status()["caught_up"])
    for node in others:
        node.stop()
    console.send(text, wait="queued", **options)
    process = mesh.spawn("sign-off", "--data", console.data, "--timeout", PATIENCE_S, *words)
    eventually(lambda: console.status()["signing_off"] or process.poll() is not None)
    for node in others:
        node.start()
    return process.stdout.read()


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


def test_sign_off_does_not_leave_with_a_subject_whose_take_was_still_queued(mesh):
    assert "can take them: sector-3" in sign_off_with_queued(mesh, "take", subject="sector-3", if_quiet_since=0)
    assert not mesh.nodes[0].status()["signing_off"]


@pytest.mark.parametrize("option, words", [("--release", "released: sector-3"), ("--keep", "take them: sector-3")])
def test_it_does_with_that_subject_as_it_is_told(mesh, option, words):
    assert words in sign_off_with_queued(mesh, "take", option, subject="sector-3", if_quiet_since=0)
    assert mesh.nodes[0].status()["signing_off"]


def test_a_subject_that_grows_as_it_is_folded_has_one_holder(mesh):
    holder, other = caught_up(mesh.consoles)
    subject = "İ" + "x" * 28
    other.log(holder.send("take", subject=subject + "Ç", if_quiet_since=0)["index"])
    assert other.submit("take", subject=subject + "ç", if_quiet_since=1).refusal == (409, "held")
    assert other.submit("take", subject=subject + "ç", if_quiet_since=0).json["verdict"] == "overridden"
    assert other.submit("take", subject=subject + "ö", if_quiet_since=0).status == 200


def test_sign_off_names_a_command_that_ended_while_a_release_waited(mesh):
    console, *others = caught_up(mesh.nodes)
    console.send("take", subject="sector-3", if_quiet_since=0, wait="delivered")
    console.send("open", targets=3, wait="delivered")
    for node in others:
        node.stop()
    ticket = console.send("close", targets=3, if_quiet_since=0, expiry_s="never", wait="queued")["ticket"]
    process = mesh.spawn("sign-off", "--data", console.data, "--timeout", PATIENCE_S, "--release")
    eventually(lambda: console.status()["signing_off"] or b'"release"' in console.call("GET", "/v1/commands").body)
    for node in others:
        node.start()
    assert f"command {ticket}, accepted" in process.stdout.read()


def test_it_does_so_too_if_its_release_fails_behind_a_queued_one(mesh):
    console, *others = caught_up(mesh.nodes)
    taken = console.send("take", subject="sector-3", if_quiet_since=0, wait="delivered")
    console.send("open", targets=3, wait="delivered")
    for node in others:
        node.stop()
    console.send("release", subject="sector-3", if_quiet_since=taken["cursor"], expiry_s="never", wait="queued")
    ticket = console.send("close", targets=3, if_quiet_since=0, expiry_s="never", wait="queued")["ticket"]
    process = mesh.spawn("sign-off", "--data", console.data, "--timeout", PATIENCE_S, "--release")
    eventually(lambda: console.status()["signing_off"] or
               console.call("GET", "/v1/commands").body.count(b'"release"') == 2)
    for node in others:
        node.start()
    assert f"command {ticket}, " in process.stdout.read()
