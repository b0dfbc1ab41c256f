"""The example of a sequence, on a running cluster, through cuts and restarts."""

import json
import subprocess
import sys
import urllib.request

import pytest
from live_mesh import eventually
from small_cluster import NODES, Background, rows_of, write_scenario
from test_cluster_up import Cluster

SIRENS = [4, 5, 9]


class Field(Cluster):
    def row(self, node):
        return next(row for row in rows_of(self.access["addresses"]) if row["id"] == str(node))

    def ask(self, node, path):
        row = self.row(node)
        with urllib.request.urlopen(urllib.request.Request(
                row["url"] + path, headers={"Authorization": f"Bearer {row['token']}"})) as answer:
            return [json.loads(line) for line in answer]

    def cut_off(self, *nodes):
        assert self.call("/v1/partition", ",".join(map(str, nodes)).encode())[0] == 200

    def restart(self, node):
        before = self.pid_of(node)
        self.call("/v1/kill", b"%d" % node)
        eventually(lambda: self.pid_of(node) == "")
        self.call("/v1/boot", b"%d" % node)
        eventually(lambda: self.pid_of(node) not in ("", before) and self.row(node)["url"])
        self.await_caught_up(node)

    def await_caught_up(self, node):
        def probe():
            try:
                return self.ask(node, "/v1/status")[0]["caught_up"]
            except OSError:
                return False

        eventually(probe)


@pytest.fixture
def field(emberline, tmp_path):
    scenario = write_scenario(tmp_path / "scenario")
    header, *rows = (scenario / "nodes.csv").read_text().splitlines()
    labels = [f"siren-{node},sirens;west" if node in SIRENS else "," for node in NODES]
    (scenario / "nodes.csv").write_text(
        f"{header},name,zone\n" + "".join(f"{row},{label}\n" for row, label in zip(rows, labels)))
    with Background(emberline, tmp_path) as start:
        made = Field(start("cluster", "up", scenario, "--out", tmp_path / "mesh", "--speed", 5))
        for node in NODES:
            made.await_caught_up(node)
        yield made


def test_sirens_keep_their_turns_or_stay_silent(field, repository, cli, tmp_path):
    sounds = tmp_path / "sounds"
    sounds.touch()
    console = ["--data", field.row(1)["data"]]

    def start(node):
        return subprocess.Popen([sys.executable, repository / "examples/sequence/siren.py", "--data",
                                 field.row(node)["data"], "--state", tmp_path / f"{node}.json", "--within", "10", "--",
                                 "sh", "-c", f"echo {node} >> {sounds}"])

    def await_summary(sent, words):
        eventually(lambda: field.ask(1, f"/v1/commands/{sent['ticket']}")[0]["summary"].endswith(words))

    def send(text):
        return cli("send", text, "--to", "zone:sirens", *console, "--json")

    def seconds_since(sent):
        [status] = field.ask(1, "/v1/status")
        return (status["mesh_time"] - sent["stamp"]) * status["stamp_s"]

    sirens = {node: start(node) for node in SIRENS}
    try:
        # A siren that is killed while it waits keeps its turn.
        sent = send("sound siren-4=45 siren-5=15 siren-9=30")
        cli("send", "close", "--to", "zone:west", *console)  # and a gate's command does not call it off
        sirens[4].kill()
        sirens[4].wait()
        sirens[4] = start(4)
        eventually(lambda: "4" in sounds.read_text())
        assert seconds_since(sent) > 44.5 and sounds.read_text().split() == ["5", "9", "4"]
        await_summary(sent, "3 of 3 done")

        field.cut_off(9)
        sent = send("sound siren-4=15 siren-5=150 siren-9=1")
        field.restart(5)  # the others have kept the time
        eventually(lambda: sounds.read_text().count("5") == 2)
        assert seconds_since(sent) > 149.5
        await_summary(sent, "2 of 3 done; no word from siren-9")
        field.cut_off()
        await_summary(sent, "2 of 3 done; failed at siren-9 (too late)")

        sent = send("sound *=600")
        send("stop")
        eventually(lambda: [receipt.get("reason") for receipt in
                            field.ask(1, f"/v1/commands/{sent['ticket']}")[0]["receipts"]] == ["called off"] * 3)
        assert sounds.read_text().split() == ["5", "9", "4", "4", "5"]
    finally:
        for siren in sirens.values():
            siren.kill()
            siren.wait()


def test_a_siren_is_silent_after_a_power_cut_to_the_whole_field(mesh, repository):
    console, unit = mesh.consoles[0], mesh.relays[0]
    mesh.spawn(repository / "examples/sequence/siren.py", "--data", unit.data, "--state", "siren", "--within", 3600,
               "--", "touch", "sounded", program=sys.executable)
    sent = console.send(b"sound *=600", targets=unit.id, wait="delivered")
    for node in mesh.nodes:
        node.kill()
    mesh.start()
    assert eventually(lambda: console.command(sent)["receipts"][0].get("reason")) == "time unknown"
    assert not (mesh.folder / "sounded").exists()
