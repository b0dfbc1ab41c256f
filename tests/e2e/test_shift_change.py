"""`sign-off` names what a console holds, and passes it on."""

import functools
import uuid

from live_mesh import PATIENCE_S, eventually
from test_console_page_faults import boot, report
from test_examples import field  # noqa: F401


def texts(commands):
    return [command["text"] for command in commands]


def queue(console, text, targets, **options):
    return console.send(text, **{"targets": targets, "wait": "queued", "retry_key": uuid.uuid4(),
                                 "first_try": "true", **options})


def begin_to_pass(leaver, heir, codes=(0, 4)):
    # Once it knows that it is cut off, it leaves only with --keep, since it cannot tell its sectors.
    process = leaver.mesh.spawn("sign-off", "--data", leaver.data, "--pass-to", heir.data, "--keep", "--timeout", 0)
    assert process.wait() in codes


def test_a_console_does_not_leave_with_a_sector_unless_it_is_told_to(mesh, cli):
    leaver, heir = mesh.consoles

    def sign_off(console, *options, code=0):
        return cli("sign-off", "--data", console.data, "--timeout", PATIENCE_S, *options, "--json", code=code)

    eventually(lambda: leaver.status()["caught_up"] and heir.status()["caught_up"])
    for step, sector in ("take", "sector-1"), ("take", "sector-2"), ("release", "sector-1"):
        cli("sector", step, sector, "--data", leaver.data)
    for options in [], ["--pass-to", heir.url, "--pass-token-file", heir.bundle / "api-token"]:
        refusal = sign_off(leaver, *options, code=1)
        assert refusal["sectors_held"] == ["sector-2"] and not refusal["signing_off"]
    assert sign_off(leaver, "--keep")["sectors_held"] == ["sector-2"]
    for wrong in leaver, mesh.relays[0]:
        assert "another console" in cli("sign-off", "--data", leaver.data, "--pass-to", wrong.data, code=2).stderr

    released = sign_off(leaver, "--release", "--pass-to", heir.data)
    assert (released["sectors_released"], released["sectors_held"], released["source"]) == (["sector-2"], [], False)
    assert [sector["holder"] for sector in leaver.call("GET", "/v1/sectors").lines] == [None, None]


def test_a_passed_command_counts_once_when_its_console_returns(field, cli):  # noqa: F811
    leaver, heir = (field.row(console)["data"] for console in (1, 2))
    cli("send", "hello", "--data", leaver, "--expiry", "never", "--timeout", PATIENCE_S)
    field.cut_off(1)
    for text, *options in [("one", "--to", "SIREN 5,4"), ("two", "--to", "zone:West", "--subject", "Road 1"),
                           ("three", "--to", 9, "--subject", "road-2", "--if-quiet-since", 1), ("four",)]:
        cli("send", text, *options, "--data", leaver, "--wait", "queued", "--expiry", 100_000)
    result = cli("sign-off", "--data", leaver, "--pass-to", heir, "--timeout", PATIENCE_S, "--json")
    assert texts(result["passed_on"]) == ["one", "two", "three", "four"]

    field.cut_off()
    eventually(lambda: [command["index"] for command in field.ask(1, "/v1/commands")] == [1, 2, 3, 4, 5])
    cli("send", "last", "--data", heir, "--expiry", "never", "--wait", "delivered", "--timeout", PATIENCE_S)
    log = [entry for entry in field.ask(2, "/v1/log") if entry["verdict"] != "repeat"]
    assert texts(log) == ["hello", "one", "two", "three", "four", "last"]
    assert 0 < log[1]["expires_after_s"] < 100_000


def test_nothing_is_passed_on_that_has_ended_could_count_twice_or_is_undone_by_one_that_stays(mesh, cli):
    leaver, heir = mesh.consoles
    give = functools.partial(queue, leaver)
    boot(leaver, in_reach=False)
    expired = leaver.submit("expired", targets=7, retry_key=uuid.uuid4(), first_try="true", expiry_s=0.1).json
    give("open: superseded in part", "3,4")
    give("close", 3, urgent="true")
    give("open: undone", "5,6")
    give("close: own key", 5, retry_key="k", urgent="true")
    give("free", 7)
    assert expired["state"] == "expired"

    def sign_off():
        return cli("sign-off", "--data", leaver.data, "--pass-to", heir.data, "--timeout", 0, "--json", code=4)

    eventually(lambda: texts(sign_off()["passed_on"]) == ["open: superseded in part", "close", "free"])
    result = sign_off()
    assert [command["passing_on"].split("since ")[1] for command in result["not_accepted_yet"]] == [
        "a later command for its target stays", "its retry key is no UUID, so it could count twice"]
    assert result["sectors_held"] is None
    assert [(command["action"], command["superseded_at"]) for command in heir.call("GET", "/v1/commands").lines] == [
        ("close", []), ("open", [3]), (None, [])]


def test_a_passed_urgent_command_supersedes_what_it_did_before_and_nothing_else(mesh):
    leaver, heir = mesh.consoles
    boot(leaver, in_reach=False)
    older = queue(leaver, "older", 3)
    queue(leaver, "urgent", 3, urgent="true")
    for relay in mesh.relays:
        relay.kill()
    boot(heir)
    newer = queue(heir, "newer", 3)
    begin_to_pass(leaver, heir)
    boot(leaver)
    for relay in mesh.relays:
        relay.start()
    assert heir.call("GET", f"/v1/commands/{newer['ticket']}", wait="accepted", timeout_s=PATIENCE_S).status == 200
    assert heir.submit("older", targets=3, retry_key=older["retry_key"]).refusal == (409, "overtaken")


def test_a_passed_command_keeps_its_place_and_does_not_follow_a_name_that_has_moved(named_mesh, cli, tmp_path):
    leaver, heir = named_mesh.consoles
    boot(leaver, in_reach=False)
    older = queue(leaver, "older", 7)
    queue(leaver, "urgent", 7, urgent="true")
    queue(leaver, "open", "siren-4,gate-6")
    roster = tmp_path / "nodes.csv"
    roster.write_text(roster.read_text().replace("gate-6", "old-gate").replace("Gate 3", "gate-6"))
    cli("provision", roster, "--out", "bundles", "--rename", "--data", heir.data)
    begin_to_pass(leaver, heir, codes=(1, 4))  # 1 if it has heard by then that a command is overridden
    assert [(entry["targets"], entry["verdict"]) for entry in heir.log(3, start=2)] == [
        ([7], "applies"), ([], "applies"), ([4, 6], "overridden")]
    assert heir.submit("older", targets=7, retry_key=older["retry_key"]).refusal == (409, "overtaken")
    for wrong in "zz", "00":
        assert heir.submit("x", passed=wrong).status == 400


def test_a_command_that_is_overridden_at_the_heir_is_not_called_passed(mesh):
    leaver, heir = mesh.consoles
    heir.send("open", targets=3, wait="delivered")
    boot(leaver, in_reach=False)
    queue(leaver, "close", 3, if_quiet_since=0, expiry_s="never")
    process = mesh.spawn("sign-off", "--data", leaver.data, "--pass-to", heir.data, "--keep", "--timeout", PATIENCE_S)
    words = process.stdout.read()
    assert process.wait() == 1 and "overridden" in words and "Commands passed on" not in words


def test_sign_off_lists_a_command_that_fails_meanwhile(mesh):
    leaver = mesh.consoles[0]
    close = leaver.send("close", targets=leaver.id, wait="delivered")
    others = [node for node in mesh.nodes if node is not leaver]
    for node in others:
        node.stop()
    queue(leaver, "hold", 3, expiry_s="never")
    process = mesh.spawn("sign-off", "--data", leaver.data, "--keep", "--timeout", PATIENCE_S)
    eventually(lambda: leaver.status()["signing_off"])
    report(leaver, close["index"], "failed")
    for node in others:
        node.start()
    assert f"command {close['ticket']}, " in process.stdout.read()


def test_a_command_that_was_offered_is_not_called_expired(stranded_console):
    offered = queue(stranded_console, "open", 3, expiry_s=20)
    assert stranded_console.call("POST", "/v1/held/commands").json["query"]
    eventually(lambda: stranded_console.command(offered)["state"] != "queued")
    assert stranded_console.command(offered)["state"] == "in_doubt"
