"""What an export says of an incident, and how one ends."""

import csv
import json
import time
from datetime import datetime

from live_mesh import eventually

HISTORY = 4096


def exported(cli, node, name, stopped=False):
    cli("log", "export", name, "--data", node.data, *(["--bundle", node.bundle] if stopped else []))
    with (node.mesh.folder / name).open(newline="", encoding="utf-8") as file:
        return list(csv.DictReader(file)) if name.endswith(".csv") else [json.loads(line) for line in file]


def report(gate, command, outcome):
    eventually(lambda: gate.call("POST", f"/v1/log/{command['index']}/{outcome}").status == 200)


def test_an_export_has_times_senders_and_receipts_after_a_kill_and_a_restart(mesh, cli):
    first, second = mesh.consoles
    gate, siren = mesh.relays[:2]
    began = time.time()
    command = first.send(b"=close", targets=f"{gate.id},{siren.id}", wait="delivered")
    second.send(b"open", targets=gate.id, wait="delivered")
    first.log(2)
    ended = time.time()
    report(gate, command, "done")
    report(siren, command, "failed")
    eventually(lambda: [receipt["state"] for receipt in first.command(command)["receipts"]] == ["done", "failed"])
    first.kill()
    assert exported(cli, first, "killed.csv", stopped=True)[0]["receipts"] == "done: 3; failed: 4"

    first.start()
    eventually(lambda: first.call("GET", "/v1/log", record="true").lines[0].get("time"))
    own, other = first.call("GET", "/v1/log", record="true").lines
    assert other["receipts"] is None and own["time_clock"] == 1
    rows = exported(cli, first, "running.csv")
    assert [(row["console"], row["text"], row["receipts"]) for row in rows] == [
        ("1", "'=close", "done: 3; failed: 4"), ("2", "open", "ask console 2")]
    assert {row["mesh"] for row in rows} == {first.status()["mesh"]}
    assert rows[0]["time_utc"] == own["time"] and rows[0]["time_from"].startswith("clock of console 1")
    first.stop()
    lines = exported(cli, first, "stopped.jsonl", stopped=True)
    assert [line["time"] for line in lines] == [own["time"], other["time"]]

    # Times are in whole seconds, and a stamp may lead by one.
    for line in exported(cli, second, "second.jsonl"):
        assert began - 2 <= datetime.fromisoformat(line["time"]).timestamp() <= ended + 2
        assert line["time_clock"] == 2 and not line["time_estimated"]
    assert "export at a console" in cli("log", "export", "relay.csv", "--data", gate.data).stderr


def test_receipts_outlast_the_consoles_memory_of_their_command(lone_console, cli):
    command = lone_console.send(b"close", targets=1, wait="delivered")
    report(lone_console, command, "done")
    eventually(lambda: lone_console.command(command)["confirmed"])
    for _ in range(HISTORY + 1):
        lone_console.send(b"x", wait="queued")
    lone_console.send(b"x")
    lone_console.send(b"x")
    assert lone_console.command(command)["error"] == "unknown_ticket"
    lone_console.kill()
    lone_console.start()
    assert exported(cli, lone_console, "log.csv")[0]["receipts"] == "done: 1"


def test_the_old_log_can_be_exported_after_the_next_incidents_bundle_is_installed(lone_console, cli):
    lone_console.send(b"last words", wait="delivered")
    mesh = lone_console.status()["mesh"]
    lone_console.stop()
    cli("provision", "nodes.csv", "--out", "next")
    assert "cannot read" in cli("install", "missing", "--to", lone_console.bundle, code=2).stderr
    kept = cli("install", "next/1", "--to", lone_console.bundle, "--json")["previous_bundle"]
    assert mesh in kept and "last words" in cli("log", "--bundle", kept, "--data", lone_console.data).stdout
    assert cli("install", "next/1", "--to", lone_console.bundle, "--json")["previous_bundle"] is None


def test_a_map_has_every_command_and_needs_places(make_mesh, cli, tmp_path):
    mesh = make_mesh(consoles=2, relays=5, labels={1: "base,", 3: "gate-3,north", 4: "gate-4,north"})
    mesh.start()
    first, second = mesh.consoles
    second.send(b"close", targets="zone:north", subject="=sector")
    first.send(b"hello", wait="delivered")
    assert "no places" in cli("log", "export", "map.geojson", "--data", first.data, code=2).stderr
    assert not list(tmp_path.glob("map*"))
    assert [(row["targets"], row["receipts"], row["subject"], row["console_name"])
            for row in exported(cli, first, "log.csv")] == [
        ("zone:north", "ask console 2", "'=sector", ""), ("", "", "", "base")]

    (tmp_path / "places.csv").write_text("id,role,lat,lon,zone\n3,relay,38.5,-122.5,south\n")
    cli("provision", "places.csv", "--rename", "--data", first.data)
    first.stop()
    cli("log", "export", "map.geojson", "--data", first.data, "--bundle", first.bundle)
    *features, change = json.loads((tmp_path / "map.geojson").read_text())["features"]
    assert change["geometry"] is None
    assert [(each["properties"]["text"], each["properties"]["target_name"], each["geometry"]) for each in features] == [
        ("close", "gate-3", {"type": "Point", "coordinates": [-122.5, 38.5]}),
        ("close", "gate-4", None), ("hello", None, None)]
    assert [each["properties"]["target_from"] for each in features] == ["command", "command", None]
