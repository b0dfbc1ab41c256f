"""A day's tasks, from the command line."""

import csv
import json
import os
import shutil

import pytest
from live_mesh import eventually


def test_send_log_and_status_find_their_node_in_three_ways(mesh, cli):
    console = mesh.consoles[0]
    rows = "".join(f"{node.id},{node.status()['role']},{node.url},{node.token}\n" for node in reversed(mesh.nodes))
    (mesh.folder / "addresses.csv").write_text("id,role,url,token\n" + rows)

    assert "accepted" in cli("send", "one", "--data", console.data).stdout
    assert cli("send", "two", "--cluster", "addresses.csv", "--json")["console"] == 2
    sent = cli("send", "three", "--url", console.url, "--token-file", console.bundle / "api-token", "--to", 3,
               "--wait", "delivered", "--json")
    assert "node 3: delivered" in cli("status", "--data", console.data, "--command", sent["ticket"]).stdout
    assert cli("log", "--cluster", "addresses.csv", "--node", 3, "--from", 2).stdout.splitlines() == [
        "     2  console 2: two", "     3  console 1 to 3: three"]
    assert "delivered through index 3" in cli("status", "--data", console.data).stdout


def test_exit_codes_tell_scripts_what_happened(stranded_console, cli):
    where = ("--data", stranded_console.data)
    expired = cli("send", "x", "--expiry", 0.2, *where, "--json", code=1)
    assert "expired" in cli("status", "--command", expired["ticket"], *where, code=1).stdout
    queued = cli("send", "x", "--expiry", "never", "--wait", "queued", *where, "--json")
    assert "queued" in cli("status", "--command", queued["ticket"], *where, code=4).stdout
    assert "--retry-key" in cli("send", "x", "--timeout", 0.2, *where, code=4).stderr
    assert "at most 1024 bytes" in cli("send", "--file", "/dev/zero", *where, code=2).stderr
    status = cli("status", *where, "--json", code=1)
    assert status["pause"]["cause"] == "founding" and status["pause"]["waiting_for"]
    assert "hears no other node, so it cannot tell" in cli("status", *where, code=1).stdout
    stranded_console.mesh.relays[0].start()
    eventually(lambda: "emberline provision" in cli("status", *where, code=1).stdout)
    stranded_console.kill()
    assert "no answer" in cli("status", *where, code=3).stderr
    assert "no node is running" in cli("send", "x", "--data", "nowhere", code=3).stderr


def test_an_option_that_would_quietly_do_nothing_is_refused(lone_console, cli):
    where = ("--data", lone_console.data)
    lone_console.send(b"close", targets=1, wait="delivered")
    assert "past the end" in cli("send", "open", "--to", 1, "--if-quiet-since", 10, *where, code=2).stderr
    assert "retry key is empty" in cli("send", "open", "--retry-key", "", *where, code=2).stderr
    assert "--data stands before" in cli("log", *where, "export", "log.csv", code=2).stderr
    assert "excludes" in cli("log", "--bundle", lone_console.bundle, "--cluster", "addresses.csv", code=2).stderr
    assert cli("send", "open", "--to", 1, "--if-quiet-since", 1, *where, "--json")["index"] == 2


def test_a_commands_bytes_stay_text_in_terminals_and_spreadsheets(lone_console, cli):
    payloads = [b"=1+1", b"\x1b[2J\xc2\x9b\xff\nnext", 'a,"b" é'.encode()]
    for payload in payloads:
        lone_console.send(payload, wait="delivered")
    for style in ("text", "csv", "jsonl"):
        shown = cli("log", "--data", lone_console.data, "--format", style).stdout
        assert all(line.isprintable() for line in shown.split("\n"))
    assert ".csv for a spreadsheet" in cli("log", "export", "log.xlsx", "--data", lone_console.data, code=2).stderr
    assert not list(lone_console.mesh.folder.glob("log.xlsx*"))
    cli("log", "export", "log.csv", "--data", lone_console.data)
    with (lone_console.mesh.folder / "log.csv").open(newline="", encoding="utf-8") as file:
        rows = list(csv.DictReader(file))
    assert [rows[0]["text"], rows[2]["text"]] == ["'=1+1", 'a,"b" é']
    assert [bytes.fromhex(row["payload_hex"][2:]) for row in rows] == payloads


def test_following_the_log_outlasts_the_nodes_restart(mesh):
    console, relay = mesh.consoles[0], mesh.relays[0]
    follower = mesh.spawn("log", "--follow", "--limit", 3, "--json", "--data", relay.data)
    console.send(b"one")
    assert json.loads(follower.stdout.readline())["text"] == "one"
    relay.kill()
    console.send(b"two")
    relay.start()
    console.send(b"three")
    assert [json.loads(line)["text"] for line in follower.stdout] == ["two", "three"]
    assert follower.wait() == 0


def test_a_console_signs_off_and_on_again(mesh, cli):
    leaving, staying = mesh.consoles
    leaving.send(b"last words", wait="queued")
    assert "can be switched off" in cli("sign-off", "--data", leaving.data).stdout
    eventually(lambda: staying.status()["sources"] == [staying.id])
    assert leaving.submit(b"x").refusal == (409, "signed_off")
    cli("sign-off", "--undo", "--data", leaving.data)
    leaving.send(b"back")
    assert staying.texts(2) == ["last words", "back"]


def replace_relay(mesh):
    """Sends three commands, then gives a relay that is stopped and has no data."""
    for text in (b"one", b"two", b"three"):
        mesh.consoles[0].send(text, targets=3, wait="delivered")
    mesh.relays[-1].stop()
    shutil.rmtree(mesh.relays[-1].data)
    return mesh.relays[-1]


def test_a_replacement_takes_an_exported_log_but_no_altered_one(mesh, cli):
    relay = replace_relay(mesh)
    files = ("--bundle", relay.bundle, "--data", relay.data)
    assert cli("log", "export", "log.jsonl", "--data", mesh.consoles[0].data, "--json")["entries"] == 3
    exported = (mesh.folder / "log.jsonl").read_text()
    assert "exists already" in cli("log", "export", "log.jsonl", "--data", mesh.consoles[0].data, code=2).stderr
    (mesh.folder / "altered.jsonl").write_text(exported.replace("dHdv", "dHdw"))
    assert "line 2: entry 2 does not match its hash" in cli("log", "import", "altered.jsonl", *files, code=2).stderr
    (mesh.folder / "torn.jsonl").write_text(exported[:-20])
    assert "line 3: not an entry" in cli("log", "import", "torn.jsonl", *files, code=2).stderr

    (mesh.folder / "windows.jsonl").write_text(exported + "\n", encoding="utf-8-sig", newline="\r\n")
    assert cli("log", "import", "windows.jsonl", *files, "--json")["entries"] == 3
    relay.start()
    assert relay.texts(3) == ["one", "two", "three"]
    assert relay.status()["entries_refilled"] == 0
    relay.stop()
    assert len(cli("log", *files).stdout.splitlines()) == 3


@pytest.mark.skipif(os.geteuid() != 0, reason="only root writes into another user's folder")
def test_an_import_under_sudo_leaves_the_data_to_the_nodes_user(lone_console, cli, tmp_path):
    lone_console.send(b"one", wait="delivered")
    cli("log", "export", "log.jsonl", "--data", lone_console.data)
    service_user = 54321
    os.chown(lone_console.bundle, service_user, service_user)
    cli("log", "import", "log.jsonl", "--bundle", lone_console.bundle, "--data", "fresh")
    assert {path.stat().st_uid for path in [tmp_path / "fresh", *tmp_path.glob("fresh/*")]} == {service_user}

    mistaken = tmp_path / "home"
    mistaken.mkdir()
    (mistaken / "notes").touch()
    os.chown(mistaken, service_user, service_user)
    cli("log", "import", "log.jsonl", "--bundle", lone_console.bundle, "--data", mistaken)
    assert [(mistaken / name).stat().st_uid for name in ("node.db", "notes")] == [service_user, 0]


def test_a_replacement_starts_at_the_present_only_when_ordered(mesh, cli):
    relay = replace_relay(mesh)
    for node in mesh.nodes[:-1]:  # so that the three are history, and no longer live traffic
        node.stop()
        node.start()
    order = ("log", "start-at-present", "--bundle", relay.bundle, "--data", relay.data)
    assert f"--give-up-history {relay.id}" in cli(*order, code=1).stderr
    wrong_node = cli("log", "start-at-present", "--data", mesh.consoles[0].data, "--give-up-history", relay.id, code=1)
    assert "3 so far" in wrong_node.stderr
    cli(*order, "--give-up-history", relay.id)
    relay.start()
    with relay.open("GET", "/v1/log", follow="true", limit=1) as stream:
        eventually(lambda: relay.status()["first_index"] == 4)
        mesh.consoles[0].send(b"four", targets=3, if_quiet_since=1, wait="queued")
        entry = json.load(stream)
    assert (entry["index"], entry["verdict"]) == (4, "unknown")
    assert relay.call("GET", "/v1/log", **{"from": 1}).refusal == (410, "before_first_index")
    assert "lacks all earlier entries" in cli("log", "export", "part.jsonl", "--data", relay.data).stderr
    part = cli("log", "export", "again.jsonl", "--data", relay.data, "--json")
    assert (part["complete"], part["first_index"]) == (False, 4)


def test_a_successor_mesh_goes_on_from_one_nodes_log(mesh, cli):
    chosen = mesh.consoles[0]
    chosen.send(b"old", wait="delivered")
    old_mesh = chosen.status()["mesh"]
    for node in mesh.nodes:
        node.stop()
    order = ("successor", "nodes.csv", "--out", "heirs", "--bundle", chosen.bundle, "--data", chosen.data)
    assert f"--abandon-mesh {old_mesh}" in cli(*order, code=1).stderr
    assert not list(mesh.folder.glob("heirs*"))

    successor = cli(*order, "--abandon-mesh", old_mesh, "--json")
    for node in mesh.nodes:
        node.bundle = mesh.folder / "heirs" / str(node.id)
        assert "belongs to mesh" in cli(*node.arguments(), code=2).stderr
        node.data = mesh.folder / "new-data" / str(node.id)
        if node is chosen:  # alone, it knows of the old log and has none of it
            node.start()
            node.stop()
            part = cli("log", "export", "part.jsonl", "--bundle", node.bundle, "--data", node.data, "--json", code=4)
            assert (part["complete"], part["entries"], part["newest_index"]) == (False, 0, 1)
        if node.id in successor["founders"]:
            cli("log", "import", successor["log"], "--bundle", node.bundle, "--data", node.data)
    mesh.start()
    chosen.send(b"new")
    assert all(node.texts(2) == ["old", "new"] for node in mesh.nodes)
    assert chosen.call("GET", "/v1/log", mesh=old_mesh).refusal == (409, "other_mesh")


def test_a_target_that_was_never_provisioned_is_refused_by_its_id(lone_console, cli):
    where = ("--data", lone_console.data)
    for targets in 77, "1,77":
        assert "roster has no unit 77" in cli("send", "close", "--to", targets, *where, code=2).stderr


def test_signing_off_lists_a_command_that_expires_meanwhile(stranded_console):
    console = stranded_console
    console.submit(b"long gone", expiry_s=0.1)
    routine = console.send(b"open gate 3", expiry_s=20, wait="queued")
    console.send(b"keeps it waiting", wait="queued")
    leaving = console.mesh.spawn("sign-off", "--data", console.data, "--timeout", 180)
    eventually(lambda: console.status()["signing_off"] and console.command(routine)["state"] == "expired")
    for relay in console.mesh.relays:
        relay.start()
    words = leaving.stdout.read()
    assert leaving.wait() == 1
    assert f"command {routine['ticket']}, expired" in words and "long gone" not in words


def test_signing_off_lists_the_commands_that_await_a_report(lone_console, cli):
    lone_console.send(b"close", targets=1, wait="delivered")
    lone_console.call("POST", "/v1/log/1/done")
    awaited = lone_console.send(b"open", targets=1, wait="delivered")
    eventually(lambda: lone_console.call("GET", "/v1/commands").lines[0]["confirmed"])
    listed = cli("sign-off", "--data", lone_console.data, "--json")["awaiting_receipts"]
    assert [command["ticket"] for command in listed] == [awaited["ticket"]]


def test_a_successor_keeps_the_old_meshs_slowdown_and_demand_for_proof(make_mesh, cli):
    mesh = make_mesh(consoles=1, relays=0)
    console = mesh.consoles[0]
    cli("provision", "nodes.csv", "--out", "slow", "--slowdown", 2, "--require-proof")
    console.bundle = mesh.folder / "slow" / "1"
    mesh.start()
    console.send(b"old", wait="delivered")
    old_mesh = console.status()["mesh"]
    console.stop()
    cli("successor", "nodes.csv", "--out", "heirs", "--data", console.data, "--bundle", console.bundle,
        "--abandon-mesh", old_mesh)
    console.bundle, console.data = mesh.folder / "heirs" / "1", mesh.folder / "new-data"
    console.start()
    assert console.status()["demands_proof"]
    assert json.loads((console.bundle / "node.json").read_text())["slowdown"] == 2
