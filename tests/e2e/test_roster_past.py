"""What is said of a command or an event stays the same when the roster changes."""

import csv
import json
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
from live_mesh import SPEED, LiveMesh, LiveNode, eventually, private_address
from small_cluster import rows_of
from test_console_page_faults import boot
from test_roster_changes import MACED, PENDING, Cli, Field, reached

KEY = "9f1c2d3e-aaaa-4bbb-8ccc-000000000001"
NO_PROGRAM = {4: "gate is not ready", 5: "gate is not ready", 6: "siren is not ready"}


@pytest.fixture
def field(make_mesh: Callable[..., LiveMesh], cli: Cli) -> Field:
    made = Field(make_mesh(consoles=3, relays=6), cli)
    made.found()
    eventually(lambda: made.base.status()["caught_up"] and made.truck.status()["caught_up"])
    return made


def names_of_events(console: LiveNode) -> list[tuple[str, str | None]]:
    """Of those that the test has posted. Its gates have no programs, and say so in time."""
    return [(event["name"], event.get("former_name")) for event in console.call("GET", "/v1/events").lines
            if event["text"] != NO_PROGRAM.get(event["node"])]


def test_a_retry_to_a_list_is_its_first_try_after_a_unit_has_joined(field: Field) -> None:
    query = {"targets": "zone:south,7,zone:north,siren", "retry_key": KEY, "wait": "delivered", "topic": "none"}
    first = field.base.send(MACED, **query)
    field.rows[8] = "sensor,new-gate,north"
    field.provision(code=PENDING)
    field.switch_on(field.new)
    eventually(lambda: 8 in [row["node"] for row in field.truck.call("GET", "/v1/roster").lines])
    retry = field.truck.send(MACED, **query)
    assert (retry["repeat"], retry["index"], retry["receipts"]) == (True, first["index"], first["receipts"])
    [entry] = field.truck.call("GET", "/v1/log", target="zone:north").lines
    assert entry["wording"] == {"zones": ["north", "south"], "members": [4, 5], "numbered": [7]}


def test_a_close_to_a_retired_gate_and_another_outlasts_a_change_of_zone(field: Field) -> None:
    field.truck.stop()
    host, port = private_address()  # no medium is there
    field.truck.radio = ["--medium", f"{host}:{port}", "--medium-key", field.mesh.folder / "medium.key"]
    field.truck.start()
    queued = field.truck.send("close", targets="east-gate,west-gate", urgent="true", wait="queued")
    field.truck.kill()
    assert field.change("--retire", 4)["renamed"] == []
    field.rows[6] = "siren,siren,west"
    field.change("--rename")
    field.truck.radio = None
    field.truck.start()
    [entry] = field.other.log(1, eventually(lambda: field.truck.command(queued)["index"]))
    assert (entry["text"], entry["roster_number"], entry["verdict"]) == ("close", 0, "applies")


def test_exports_and_events_keep_the_names_and_places_of_their_time(field: Field) -> None:
    def relabel(console: str, gate: str, latitude: float) -> None:
        (folder / "labels.csv").write_text(
            f"id,kind,name,latitude,longitude\n1,console,{console},{latitude},7.11\n4,gate,{gate},{latitude},7.12\n")
        field.cli("provision", "labels.csv", "--rename", "--data", field.base.data)

    def row_in(file: str) -> dict[str, str]:
        return next(row for row in csv.DictReader((folder / file).read_text().splitlines()) if row["text"] == "open")

    folder = field.mesh.folder
    relabel("base", "east-gate", 45.12345)
    field.base.send("open", targets="east-gate", wait="delivered")
    field.gate.call("POST", "/v1/events", b"smoke")
    eventually(lambda: names_of_events(field.base))
    relabel("camp", "school-gate", 45.13345)
    assert names_of_events(field.base) == [("school-gate", "east-gate")]
    for file in "log.csv", "log.geojson", "base.logbook":
        field.cli("log", "export", file, "--data", field.base.data)
    field.cli("timeline", "base.logbook", "--out", "timeline.csv")
    assert row_in("log.csv")["console_name"] == row_in("timeline.csv")["console_name"] == "base"
    assert row_in("timeline.csv")["targets"] == "east-gate"
    [point] = [one for one in json.loads((folder / "log.geojson").read_text())["features"] if one["geometry"]]
    assert point["properties"]["target_name"] == "east-gate"
    assert point["geometry"]["coordinates"] == pytest.approx([7.12, 45.12345])


def test_a_console_that_has_missed_an_exchange_of_names_gives_its_event_the_present_one(field: Field) -> None:
    field.truck.stop()
    field.rows |= {1: "console,truck,", 2: "console,base,"}
    index = field.change("--rename")["index"]
    eventually(lambda: field.base.log(1, index)[0]["age_min_s"] > 3 * SPEED)  # the timeline has whole seconds
    shared, field.mesh.medium_address = field.mesh.medium_address, "127.0.0.1:0"
    field.mesh.start_medium(speed=1)  # out of reach, where an age in the node's time is true
    field.truck.start()
    field.mesh.medium_address = shared
    field.truck.call("POST", "/v1/events", "fire")
    eventually(lambda: b'"fire"' in field.truck.call("GET", "/v1/notes").body)
    field.truck.stop()
    field.truck.start()
    assert eventually(lambda: names_of_events(field.base)) == [("base", "truck")]
    eventually(lambda: field.truck.status()["caught_up"])
    assert names_of_events(field.truck) == [("base", "truck")]
    field.cli("timeline", field.truck.data, field.base.data, "--out", "all.csv")
    [event] = [row for row in rows_of(field.mesh.folder / "all.csv")
               if row["kind"] == "event" and row["text"] not in NO_PROGRAM.values()]
    assert (event["text"], event["targets"]) == ("fire", "base") and "knew itself as truck" in event["detail"]


def test_an_event_from_a_cut_has_the_name_that_its_unit_knew_beside_its_new_one(field: Field) -> None:
    boot(field.truck, in_reach=False)
    assert field.truck.call("POST", "/v1/events", "fire").status == 200
    field.truck.stop()
    field.rows |= {1: "console,truck,", 2: "console,base,"}
    field.change("--rename")
    field.truck.start()
    assert eventually(lambda: names_of_events(field.base)) == [("base", "truck")]


def test_a_restored_register_puts_a_unit_in_its_zone_that_only_a_bundle_has_listed(field: Field) -> None:
    backup = (field.folder / "mesh.json").read_bytes()
    field.rows |= {3: "console,van,", 8: "sensor,new-gate,south"}
    field.provision(code=PENDING)
    field.switch_on(field.late_console)
    eventually(lambda: field.late_console.status()["source"] and field.late_console.status()["caught_up"])
    (field.folder / "mesh.json").write_bytes(backup)
    shutil.rmtree(field.folder / "8")
    field.cli("revoke", "--update-register", "--data", field.late_console.data)
    field.provision("--data", field.late_console.data)
    receipts = field.late_console.send("sound", targets="zone:south")["receipts"]
    assert [receipt["target"] for receipt in receipts] == [6, 8]
    assert reached(field.base, "zone:north") == [4, 5]


def test_a_restored_register_retires_a_unit_that_was_added_and_is_not_on(field: Field) -> None:
    backup = (field.folder / "mesh.json").read_bytes()
    field.rows[8] = "gate,new-gate,south"
    field.change()
    (field.folder / "mesh.json").write_bytes(backup)
    field.revoke("--update-register")

    def awaited() -> list[int]:
        return [receipt["target"] for receipt in field.base.send("sound", targets="zone:south")["receipts"]]

    assert awaited() == [6, 8]
    for words in (("--retire", 8), ("--retire", 8), ()):
        field.change(*words)
        assert awaited() == [6]


def test_a_minus_sign_in_a_target_is_not_dropped(field: Field) -> None:
    field.rows[field.gate.id] = "gate,Gate 1,Level 1"
    field.change("--rename")
    for target in ("zone:Level -1", "Gate -1", "2,zone:level_-1"):
        answer = field.base.call("POST", "/v1/commands", b"open", targets=target, wait="queued")
        assert answer.status == 400 and b"minus sign" in answer.body
    assert "minus sign" in field.cli("revoke", "Gate -1", "--data", field.base.data, code=2).stderr
    assert reached(field.base, "zone:Level-1") == [field.gate.id]


def test_an_export_at_a_console_that_is_catching_up_has_the_names_that_it_missed(field: Field) -> None:
    field.truck.stop()
    field.rows[1] = "console,camp,"
    field.change("--rename")
    field.base.send("open")
    field.truck.start()
    field.cli("log", "export", "log.csv", "--data", field.truck.data)
    assert list(csv.DictReader((field.mesh.folder / "log.csv").read_text().splitlines()))[-1]["console_name"] == "camp"


def test_a_bundle_with_no_names_of_its_own_mesh_is_refused(cli: Cli, tmp_path: Path) -> None:
    (tmp_path / "roster.csv").write_text("id,role,zone\n1,console,north\n")
    for folder in "ours", "theirs":
        cli("provision", "roster.csv", "--out", folder)
    names = tmp_path / "ours/1/names.json"
    (tmp_path / "empty.jsonl").touch()
    for lose in lambda: shutil.copy(tmp_path / "theirs/1/names.json", names), names.unlink:
        lose()
        refusal = cli("log", "import", "empty.jsonl", "--bundle", "ours/1", "--data", "data", code=2)
        assert "lacks its names.json" in refusal.stderr
