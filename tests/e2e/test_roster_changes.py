"""Units are added, moved, replaced and retired while the mesh runs. No running unit gets a bundle or a restart."""

import json
import os
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from live_mesh import PATIENCE_S, LiveMesh, LiveNode, eventually

Cli = Callable[..., Any]
# Too long for a signature in the same frame, so its target gets a MAC.
MACED = "close".ljust(180, ".")
PENDING = 4  # the exit code while a zone lacks an added unit


class Field:
    """Console 3 and relays 8 and 9 are not on the founding roster."""

    def __init__(self, mesh: LiveMesh, cli: Cli) -> None:
        self.mesh, self.cli = mesh, cli
        self.base, self.truck, self.late_console = mesh.consoles
        self.gate, self.other, self.siren, self.relay, self.new, self.newer = mesh.relays
        self.rows = {1: "console,base,", 2: "console,truck,", 4: "gate,east-gate,north", 5: "gate,west-gate,north",
                     6: "siren,siren,south", 7: "relay,,"}
        self.folder = mesh.folder / "bundles"
        self.units_made = 0

    def found(self) -> None:
        shutil.rmtree(self.folder)
        self.provision()
        for node in self.mesh.nodes:
            if node.id in self.rows:
                self.switch_on(node)
        eventually(lambda: self.base.status()["source"] and self.truck.status()["source"])
        eventually(lambda: all(node.is_seated() for node in self.mesh.nodes if node.id in self.rows))

    def provision(self, *words: object, code: int = 0) -> Any:
        rows = "".join(f"{node},{row}\n" for node, row in self.rows.items())
        (self.mesh.folder / "roster.csv").write_text("id,kind,name,zone\n" + rows)
        return self.cli("provision", "roster.csv", *words, "--json", code=code)

    def change(self, *words: object, code: int = 0) -> Any:
        return self.provision(*words, "--data", self.base.data, code=code)

    def revoke(self, *words: object, code: int = 0) -> Any:
        return self.cli("revoke", *words, "--data", self.base.data, "--timeout", PATIENCE_S, "--json", code=code)

    def switch_on(self, node: LiveNode, source: Path | None = None) -> None:
        """A fresh unit, with the bundle that the folder has for that id."""
        self.units_made += 1
        unit = self.mesh.folder / f"units/{node.id}-{self.units_made}"
        unit.mkdir(parents=True)
        node.bundle, node.data = unit / "bundle", unit / "data"
        self.cli("install", source or self.folder / str(node.id), "--to", node.bundle)
        node.start()

    def await_enrolment(self, node: LiveNode) -> None:
        signed = json.loads((node.bundle / "node.json").read_text())["orders"]["open"][-1]
        eventually(lambda: signed in [one["signed"] for one in self.base.call("GET", "/v1/orders").json["enrolments"]])


@pytest.fixture
def field(make_mesh: Callable[..., LiveMesh], cli: Cli) -> Field:
    made = Field(make_mesh(consoles=3, relays=6), cli)
    made.found()
    return made


def reached(console: LiveNode, targets: object, text: str = "close") -> list[int]:
    return [receipt["target"] for receipt in console.send(text, targets=targets, wait="delivered")["receipts"]]


def inbox(node: LiveNode, through: int) -> list[str]:
    node.log(through)
    eventually(lambda: node.status()["caught_up"])
    return [entry["text"] for entry in node.call("GET", "/v1/log", target=node.id).lines
            if entry["verdict"] == "applies" and entry["authenticated"] and entry["targets"]]


def has_alarm(node: LiveNode, words: str) -> bool:
    return any(words in alarm for alarm in node.status()["alarms"])


def test_added_units_are_commanded_and_give_receipts_at_old_and_new_consoles(field: Field) -> None:
    field.rows |= {3: "console,post,", 8: "gate,new-gate,"}
    answer = field.provision()
    assert (answer["added"], answer["pending"], answer["to_install_again"]) == ([3, 8], [], [])
    for node in field.new, field.late_console:
        field.switch_on(node)
        field.await_enrolment(node)
    field.rows[8] += "north"
    field.late_console.log(field.change("--rename")["index"])
    for console in field.base, field.late_console:
        assert reached(console, "zone:north") == [4, 5, 8]
        console.outlast_the_founding()
        for name, node in ("new-gate", field.new), ("east-gate", field.gate), ("post", field.late_console):
            sent = console.send(MACED, targets=name, wait="delivered")
            assert sent["proof"] == "macs" and node.log(1, sent["index"])[0]["authenticated"]
    assert {unit["node"]: unit["kind"] for unit in field.base.call("GET", "/v1/roster").lines}[8] == "gate"
    assert field.base.status()["alarms"] == field.new.status()["alarms"] == []


@pytest.mark.parametrize("kind", ["gate", "siren", "pump", "console"])
def test_no_unit_that_acts_gets_a_zone_before_the_mesh_knows_of_it(cli: Cli, tmp_path: Path, kind: str) -> None:
    roster = tmp_path / "roster.csv"
    roster.write_text("id,role,kind,zone\n1,console,,\n2,relay,gate,north\n")
    cli("provision", roster)
    roster.write_text(f"id,role,kind,zone\n3,relay,{kind},north\n4,relay,,north\n5,relay,sensor,north\n")
    assert "must be told of 3, 4 first" in cli("provision", roster, code=2).stderr
    cli("provision", roster, "--unawaited", code=2)
    assert not (tmp_path / "bundles/3").exists()


def test_a_replacement_gets_no_zone_that_the_mesh_would_not_learn_of(field: Field) -> None:
    field.rows |= {8: "relay,,"}
    field.provision()
    field.switch_on(field.new)
    field.await_enrolment(field.new)
    field.rows |= {8: "gate,,north"}
    field.provision("--replace", 8)
    assert "add --rename" in field.cli("provision", "roster.csv").stdout
    field.change("--rename")
    assert reached(field.base, "zone:north") == [4, 5, 8]


def test_a_zone_is_not_confirmed_without_a_unit_that_is_said_to_be_in_it(field: Field) -> None:
    field.rows |= {8: "sensor,,north"}
    assert field.provision(code=PENDING)["pending"] == [8]
    words = field.cli("provision", "roster.csv", code=PENDING).stdout
    assert "NOT YET IN THEIR ZONES" in words and "Added" not in words
    assert field.provision("--replace", 7)["pending"] == [8]
    assert field.change()["pending"] == field.provision()["pending"] == []

    sent = field.base.send("report", targets="zone:north")  # with no topic, all owe a report
    for gate in field.gate, field.other:
        [entry] = gate.log(1, start=sent["index"])
        assert gate.call("POST", f"/v1/log/{entry['cursor']}/done", stale="true").status == 200
    eventually(lambda: [one["state"] for one in field.base.command(sent)["receipts"]].count("done") == 2)
    assert not field.base.command(sent)["confirmed"]


@pytest.mark.parametrize("is_added_offline_first", [False, True])
def test_added_units_that_never_come_on_are_missed(field: Field, is_added_offline_first: bool) -> None:
    field.rows |= {8: "sensor,,north" if is_added_offline_first else "gate,,north", 9: "relay,,"}
    if is_added_offline_first:
        field.provision(code=PENDING)
        assert json.loads((field.folder / "1/node.json").read_text())["roster"][-2:] == [8, 9]
    assert field.change()["renamed"] == [8, 9] and field.change("--rename")["index"] is None
    assert [receipt["target"] for receipt in field.base.send("close", targets="zone:north")["receipts"]] == [4, 5, 8]
    assert "2 silent" in field.cli("nodes", "--data", field.base.data, code=1).stdout


def test_names_and_zones_move_at_one_index_and_history_stays(field: Field) -> None:
    before = field.base.send("open", targets="zone:north", wait="delivered")
    field.rows |= {4: "gate,west-gate,south", 5: "gate,east-gate,north", 6: "siren,siren,north"}
    answer = field.change("--rename")
    assert (answer["renamed"], answer["to_install_again"]) == ([4, 5, 6], [])
    field.truck.log(answer["index"])
    assert reached(field.truck, "east-gate", "halt") == [5]
    assert reached(field.truck, "zone:north") == [5, 6]
    assert [receipt["target"] for receipt in field.base.command(before)["receipts"]] == [4, 5]
    field.siren.kill()
    shutil.rmtree(field.siren.data)
    field.siren.start()
    assert [inbox(node, answer["index"] + 2) for node in (field.gate, field.other, field.siren)] == [
        ["open"], ["open", "halt", "close"], ["close"]]
    assert field.change("--rename")["index"] is None


@pytest.mark.parametrize("targets", ["zone:north", "4,5"])
def test_start_times_that_waited_while_their_names_moved_start_no_wrong_gate(field: Field, targets: str) -> None:
    field.truck.stop()
    field.rows |= {4: "gate,west-gate,north", 5: "gate,east-gate,north"}
    others = [node for node in field.mesh.nodes if node.id in field.rows and node is not field.truck]
    field.change("--rename")
    field.mesh.swap(others, [field.truck])
    sent = field.truck.send("open east-gate=600 west-gate=0", targets=targets, wait="queued", expiry_s="never")
    for node in others:
        node.start()
    index = eventually(lambda: field.truck.command(sent)["index"])
    assert [node.log(1, start=index)[0]["verdict"] for node in (field.gate, field.other, field.relay)] == [
        "overridden"] * 3


def test_a_command_that_waited_while_its_name_moved_reaches_no_wrong_gate(field: Field) -> None:
    field.truck.stop()
    field.rows |= {4: "gate,ridge-gate,north"}
    field.change("--rename")
    field.rows |= {5: "gate,east-gate,north"}
    field.change("--rename")
    others = [node for node in field.mesh.nodes if node.id in field.rows and node is not field.truck]
    for node in others:
        node.stop()
    field.truck.start()
    sent = field.truck.send("close", targets="east-gate", wait="queued")
    for node in others:
        node.start()
    index = eventually(lambda: field.truck.command(sent)["index"])
    assert field.truck.command(sent)["verdict"] == field.gate.log(1, index)[0]["verdict"] == "overridden"


def test_a_replacement_has_the_name_and_the_commands_and_the_old_unit_confirms_nothing(field: Field) -> None:
    field.rows[8] = "relay,,south"
    field.provision(code=PENDING)
    field.switch_on(field.new)
    field.await_enrolment(field.new)
    reached(field.base, "zone:north", "open")
    field.gate.kill()
    old = field.gate.bundle, field.gate.data
    closed = field.base.send("close", targets="zone:north")
    assert field.provision("--replace", 4)["to_install_again"] == []
    field.switch_on(field.gate)
    assert inbox(field.gate, closed["index"]) == ["open", "close"]
    assert reached(field.base, "east-gate") == [4]

    field.gate.kill()
    field.gate.bundle, field.gate.data = old
    field.gate.start()
    eventually(lambda: has_alarm(field.gate, "replaced"))
    unheard = field.base.submit("close", targets="east-gate", wait="delivered", timeout_s=5).json
    assert [receipt["state"] for receipt in unheard["receipts"]] == ["unknown"]


def test_an_unused_spare_shuts_no_console_out_and_outlasts_a_change_of_key(field: Field) -> None:
    field.provision("--replace", 1)
    field.truck.kill()
    field.provision("--replace", 2)
    field.switch_on(field.truck)
    assert reached(field.truck, 4) == reached(field.base, 4) == [4]
    key = field.revoke(7)["key"]
    assert reached(field.base, 4) == [4]
    assert not field.revoke(code=1)["done"]  # it cannot know that console 1 is not stolen
    field.base.kill()
    field.switch_on(field.base)
    assert reached(field.base, 4) == [4] and field.base.status()["orders"]["key"] == key


def test_a_retired_unit_leaves_its_zone_and_its_name_and_can_come_back(field: Field) -> None:
    assert field.change("--retire", 4)["retired"] == [4]
    assert reached(field.base, "zone:north") == [5]
    assert field.change("--retire", 4)["index"] is None
    assert field.revoke()["key"] > 0
    secret = field.base.send("secret", targets=5, wait="delivered")["index"]
    status = field.gate.status()
    assert status["delivered"] < secret and (status["orders"]["key"], status["orders"]["standing"]) == (0, "retired")
    field.gate.kill()
    field.change("--replace", 4)
    field.switch_on(field.gate)
    field.await_enrolment(field.gate)
    assert reached(field.base, "zone:north") == [4, 5]


# Files are only ever replaced, so links keep the old ones as a disk image does, with their times of birth.
@pytest.mark.parametrize("copy", [shutil.copy, os.link], ids=["old folder", "restored disk image"])
def test_an_old_register_with_its_old_roster_gives_nobody_a_stale_zone(field: Field, copy: Any) -> None:
    backup = shutil.copytree(field.folder, field.mesh.folder / "backup", copy_function=copy)
    old_rows = dict(field.rows)
    field.rows |= {6: "siren,siren,north", 8: "gate,,north"}
    field.change("--rename")
    field.switch_on(field.new)
    shutil.rmtree(field.folder)
    backup.rename(field.folder)

    field.rows = old_rows | {3: "console,,", 9: "sensor,,north"}
    assert "old copy" in field.change("--rename", code=2)["error"]
    field.provision(code=PENDING)
    for node in field.late_console, field.newer:
        field.switch_on(node)
    for node in field.late_console, field.new, field.newer:
        field.await_enrolment(node)
    assert reached(field.late_console, "zone:north") == reached(field.base, "zone:north") == [4, 5, 6, 8, 9]

    field.revoke("--update-register")
    assert field.change("--rename")["renamed"] == [6]
    assert reached(field.base, "zone:north") == [4, 5, 8, 9]


@pytest.mark.parametrize("role", ["console", "relay"])
def test_a_unit_to_which_an_old_register_gave_a_spent_generation_says_so(field: Field, role: str) -> None:
    node = field.truck if role == "console" else field.gate
    backup = (field.folder / "mesh.json").read_text()

    def swap() -> None:
        node.kill()
        field.provision("--replace", node.id)
        field.switch_on(node)

    swap()
    field.await_enrolment(node)
    (field.folder / "mesh.json").write_text(backup)
    swap()
    for _ in range(2 if role == "console" else 0):  # before it can know, and again on an emptied disk
        assert node.submit("open", retry_key="0b0c6f0e-5c1d-4c56-9d3a-2f4f6a8b1c11", timeout_s=8).status != 200
        node.kill()
        shutil.rmtree(node.data)
        node.start()
    eventually(lambda: has_alarm(node, "old copy of the register"))
    assert field.base.submit("close", targets=node.id, wait="delivered", timeout_s=5).status != 200
    assert role == "relay" or node.submit("close").refusal == (409, "revoked")
    field.revoke("--update-register")
    swap()
    assert reached(field.base, node.id) == [node.id] and not has_alarm(node, "old copy")


def test_a_change_that_could_not_finish_is_finished_at_another_console(field: Field) -> None:
    voters = [field.gate, field.other, field.siren, field.relay]
    eventually(lambda: field.base.status()["caught_up"])
    for node in voters:
        node.kill()
    field.rows[6] = "siren,siren,north"
    assert "not yet in force" in field.change("--rename", "--timeout", 1, code=4)["error"]
    field.base.kill()
    for node in field.base, *voters:
        node.start()
    field.provision("--rename", "--data", field.truck.data)
    assert reached(field.truck, "zone:north") == [4, 5, 6]
    assert field.truck.status()["orders"]["count"] == 1


def test_a_change_that_lands_with_a_later_order_tells_its_own_index(field: Field) -> None:
    relays = [field.gate, field.other, field.siren, field.relay]
    eventually(lambda: field.base.status()["caught_up"])
    for node in relays:
        node.stop()
    field.rows[6] = "siren,siren,north"
    field.change("--rename", "--timeout", 0, code=4)
    field.cli("revoke", "--new-key", "--data", field.base.data, "--timeout", 0, code=4)
    register = field.folder / "mesh.json"
    before = register.read_text()
    again = field.mesh.spawn("provision", "roster.csv", "--rename", "--data", field.base.data, "--json")
    eventually(lambda: register.read_text() != before)
    for node in relays:
        node.start()
    told = json.loads(again.stdout.read())["index"]
    assert [order["index"] == told for order in field.base.call("GET", "/v1/orders").json["orders"]] == [True, False]


def test_of_two_live_registers_the_one_that_loses_the_race_says_so_and_loses_no_revocation(field: Field) -> None:
    shutil.copytree(field.folder, field.mesh.folder / "second")
    field.truck.send("first", wait="delivered")
    others = [field.base, field.gate, field.other, field.siren, field.relay]
    for node in field.truck, *others:
        node.stop()
    field.truck.start()  # alone, so that it can stamp nothing
    at_truck = ("--register", "second", "--data", field.truck.data)
    field.cli("revoke", 7, *at_truck, "--timeout", 0, code=4)
    field.truck.kill()
    for node in field.truck, *others:
        node.start()
    field.rows[6] = "siren,siren,north"
    field.truck.log(field.change("--rename")["index"])
    eventually(lambda: field.truck.status()["caught_up"])
    assert "old copy" in field.cli("revoke", 7, *at_truck, code=2).stderr
    assert "STILL IN" in field.cli("revoke", "--update-register", *at_truck).stdout
    assert field.cli("revoke", *at_truck, "--json")["revoked"] == [7]

    assert "old copy" in field.change("--rename", code=2)["error"]
    field.revoke("--update-register")
    assert field.change("--rename")["index"] is None
    assert reached(field.base, "zone:north") == [4, 5, 6] and field.relay.status()["orders"]["key"] == 0


def test_a_wrong_change_is_refused_before_anything_is_written(field: Field) -> None:
    before = (field.folder / "mesh.json").read_text()
    field.rows |= {6: "siren,siren,north", 8: "relay,,"}
    assert "need a running console" in field.provision("--rename", "--data", "nowhere", code=3)["error"]
    assert "is a relay" in field.provision("--rename", "--data", field.gate.data, code=2)["error"]
    assert "has no node 99" in field.change("--retire", 99, code=2)["error"]
    assert "its own" in field.change("--retire", 1, code=2)["error"]
    field.rows[7] = "console,,"
    assert "was provisioned as a relay" in field.change("--rename", code=2)["error"]
    assert (field.folder / "mesh.json").read_text() == before and not (field.folder / "8").exists()


def test_a_change_of_names_brings_no_unfinished_revocation_along(field: Field) -> None:
    field.base.stop()
    others = [node for node in field.mesh.nodes if node.id in field.rows and node is not field.base]
    for node in others:
        node.stop()
    field.base.start()
    field.cli("revoke", 7, "--data", field.base.data, "--timeout", 0, code=4)
    field.base.kill()
    for node in field.base, *others:
        node.start()
    assert "order against 7" in field.change("--rename", code=2)["error"]


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_successor_reads_its_inherited_commands_by_the_zones_of_their_time(field: Field, is_stopped: bool) -> None:
    field.base.send("open", targets="zone:north")
    field.rows |= {4: "gate,east-gate,south", 6: "siren,siren,north"}
    field.change("--rename")
    last = field.base.send("close", targets="zone:north", wait="delivered")["index"]
    old_mesh, nodes = field.base.status()["mesh"], [node for node in field.mesh.nodes if node.id in field.rows]
    if is_stopped:
        field.base.stop()
    field.cli("successor", "roster.csv", "--out", "heirs", "--data", field.base.data, "--abandon-mesh", old_mesh,
              *["--bundle", field.base.bundle] * is_stopped)
    for node in nodes:
        node.kill()
        node.bundle, node.data = field.mesh.folder / f"heirs/{node.id}", field.mesh.folder / f"heirs-data/{node.id}"
        field.cli("log", "import", "heirs/inherited-log.jsonl", "--bundle", node.bundle, "--data", node.data)
        node.start()
    assert [[entry["text"] for entry in node.log(last) if node.id in entry["targets"] and entry["verdict"] != "unknown"]
            for node in (field.gate, field.other, field.siren)] == [["open"], ["open", "close"], ["close"]]


def test_a_relays_bundle_does_not_grow_with_the_mesh(cli: Cli, tmp_path: Path) -> None:
    def relay_bytes(units: int) -> int:
        rows = "".join(f"{node},relay,gate-{node},north\n" for node in range(2, units + 1))
        (tmp_path / "roster.csv").write_text("id,role,name,zone\n1,console,,\n" + rows)
        cli("provision", "roster.csv", "--out", units)
        return sum(path.stat().st_size for path in (tmp_path / f"{units}/2").glob("*.json"))

    assert relay_bytes(300) < relay_bytes(40) + 100  # the founders' ids are longer


def test_the_roster_has_room_for_200_consoles(cli: Cli, tmp_path: Path) -> None:
    (tmp_path / "roster.csv").write_text("id,role\n" + "".join(f"{node},console\n" for node in range(1, 201)))
    cli("provision", "roster.csv")
    cli("provision", "roster.csv", "--replace", 200)
    (tmp_path / "more.csv").write_text("id,role\n201,console\n")
    assert "one console too many" in cli("provision", "more.csv", code=2).stderr
