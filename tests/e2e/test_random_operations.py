"""An operator follows the manual through a random sequence of changes and mishaps, on real processes.

EMBERLINE_SEEDS=FIRST:COUNT runs other seeds, and EMBERLINE_ROUNDS=N makes each sequence N times as long.
"""

import contextlib
import os
import random
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from live_mesh import PATIENCE_S, LiveMesh, LiveNode, eventually

FIRST_SEED, SEEDS = map(int, os.environ.get("EMBERLINE_SEEDS", "1:2").split(":"))
ROUNDS = int(os.environ.get("EMBERLINE_ROUNDS", "1"))
ZONES = ["north", "south"]
# Too long for a signature in the same frame, so each target gets a MAC.
MACED_BYTES = 180


class Incident:
    """The field as the operator knows it to be. Only the register can be out of date."""

    def __init__(self, mesh: LiveMesh, cli: Callable[..., Any], seed: int) -> None:
        self.mesh, self.cli, self.chance = mesh, cli, random.Random(seed)
        self.register = mesh.folder / "bundles/mesh.json"
        self.running: list[LiveNode] = []
        self.revoked: list[LiveNode] = []
        self.spares = mesh.consoles[2:] + mesh.relays[4:]
        self.rows = {node: self.new_row(node) for node in mesh.nodes if node not in self.spares}
        self.stolen: list[tuple[LiveNode, Path]] = []
        # The texts that were accepted, by index, and those that each unit must be able to prove.
        self.accepted: dict[int, str] = {}
        self.meant_for: dict[LiveNode, list[int]] = {node: [] for node in mesh.nodes}
        self.serial = 0
        shutil.rmtree(self.register.parent)
        for node in mesh.nodes:
            node.bundle = mesh.folder / f"units/{node.id}"
        self.provision()
        self.backup = self.register.read_text()

    def new_row(self, node: LiveNode) -> tuple[str, str]:
        return f"unit-{node.id}-{self.chance.randrange(1000)}", self.chance.choice(ZONES)

    def consoles(self) -> list[LiveNode]:
        return [node for node in self.running if node in self.mesh.consoles]

    def provision(self, *words: object, code: int = 0) -> None:
        """Runs it with the whole roster, and installs what it lists."""
        rows = [f"{node.id},{'console' if node in self.mesh.consoles else 'relay'},{name},{zone}"
                for node, (name, zone) in self.rows.items()]
        (self.mesh.folder / "roster.csv").write_text("\n".join(["id,role,name,zone", *rows]))
        answer = self.cli("provision", "roster.csv", *words, "--json", code=code)
        assert not answer["to_install_again"]
        for node in self.rows:
            if node.id in answer["added"] + answer["replaced"]:
                assert node not in self.running + self.revoked
                self.running.append(node)
                self.cli("install", f"bundles/{node.id}", "--to", node.bundle)
                node.start()

    def take_roster(self) -> None:
        self.provision("--rename", "--data", self.consoles()[0].data)

    def revoke_words(self, carrier: LiveNode, *words: object) -> list[object]:
        return ["revoke", *words, "--url", carrier.url, "--token-file", carrier.bundle / "api-token",
                "--timeout", PATIENCE_S]

    def take_away(self, node: LiveNode) -> None:
        node.kill()
        self.running.remove(node)
        place = self.mesh.folder / f"gone/{node.id}-{self.serial}"
        place.mkdir(parents=True)
        shutil.move(node.bundle, place / "bundle")
        shutil.move(node.data, place / "data")
        self.stolen.append((node, place))
        self.meant_for[node] = []

    def add(self) -> None:
        if self.spares:
            node = self.spares.pop(self.chance.randrange(len(self.spares)))
            name, zone = self.new_row(node)
            self.rows[node] = name, ""  # only a console can put it in a zone
            self.provision()
            self.rows[node] = name, zone
            self.take_roster()

    def rename(self) -> None:
        for node in self.chance.sample(self.running, 2):
            self.rows[node] = self.new_row(node)
        self.take_roster()

    def replace(self) -> None:
        node = self.revoked.pop() if self.revoked else self.chance.choice(self.running)
        if node in self.running:
            self.take_away(node)
        self.provision("--replace", node.id)
        self.consoles()[0].send(b"are you on", targets=node.id, wait="delivered")
        self.cli(*self.revoke_words(next(other for other in self.consoles() if other is not node)))

    def revoke(self) -> None:
        """The thief sends for as long as he can, and the first try may be cut short."""
        if self.revoked:
            self.replace()
            self.settle()
        node = self.chance.choice(self.consoles() if self.chance.random() < 0.5 else self.running)
        carrier = self.chance.choice([other for other in self.consoles() if other is not node])
        words = self.revoke_words(carrier, node.id)
        before = self.register.read_text()
        first_try, is_cut_short = self.mesh.spawn(*words), self.chance.random() < 0.5
        eventually(lambda: self.register.read_text() != before or first_try.poll() is not None)
        for number in range(20 if node in self.mesh.consoles else 0):
            text = f"racing {self.serial} {number}"
            if (answer := node.submit(text, timeout_s=1)).status != 200:
                break
            self.accepted[answer.json["index"]] = text
        if is_cut_short:
            first_try.kill()
        if first_try.wait() != 0:
            assert is_cut_short
            self.cli(*words)
        self.take_away(node)
        self.revoked.append(node)

    def restore(self) -> None:
        shutil.rmtree(self.register.parent)
        self.register.parent.mkdir()
        self.register.write_text(self.backup)
        self.cli(*self.revoke_words(self.chance.choice(self.consoles()), "--update-register"))
        self.take_roster()
        self.cli(*self.revoke_words(self.chance.choice(self.consoles())))

    def kill(self) -> None:
        for node in self.chance.sample(self.running, 2):
            node.kill()
            node.start()

    def wipe(self) -> None:
        node = self.chance.choice(self.running)
        node.kill()
        shutil.rmtree(node.data)
        node.start()

    def settle(self) -> None:
        """So that no mishap meets the one before, and takes more voters than the guarantees allow."""
        def is_settled(node: LiveNode) -> bool:
            status = node.status()
            return bool(status["caught_up"] and status["voter"] and not status["entries_missing"])

        eventually(lambda: all(map(is_settled, self.running)))

    def command(self, console: LiveNode, address: str, targets: list[LiveNode], length: int) -> None:
        self.serial += 1
        text = f"true {self.serial}".ljust(length, ".")
        index = console.send(text, targets=address)["index"]
        self.accepted[index] = text
        for target in targets:
            [entry] = target.log(1, index)
            assert (entry["text"], entry["verdict"], entry["authenticated"]) == (text, "applies", True)
            assert target.id in entry["targets"]
            self.meant_for[target].append(index)

    def command_all(self) -> None:
        for node in self.running:
            assert node.status()["zones"] == [self.rows[node][1]]
            self.command(self.chance.choice(self.consoles()), self.rows[node][0], [node], MACED_BYTES)
        for console in self.consoles():
            zone = self.rows[self.chance.choice(self.running)][1]
            self.command(console, f"zone:{zone}", [node for node in self.running if self.rows[node][1] == zone], 0)

    def play(self) -> None:
        steps = [self.add, self.rename, self.replace, self.revoke, self.restore, self.kill, self.wipe] * ROUNDS
        self.chance.shuffle(steps)
        for step in steps:
            self.settle()
            if self.chance.random() < 0.2:
                self.backup = self.register.read_text()
            print(step.__name__, flush=True)
            step()
            self.settle()
            self.command_all()

    def let_thief_try(self, node: LiveNode, place: Path) -> None:
        """With an empty disk it does not know that it is void. The medium has one place for each id."""
        thief = LiveNode(self.mesh, node.id)
        thief.bundle, thief.data = place / "bundle", place / "empty"
        if node in self.running:
            node.stop()
        thief.start()
        attempt = thief.submit(b"void", wait="queued")
        eventually(lambda: any("later key" in alarm for alarm in thief.status()["alarms"]))
        assert attempt.status != 200 or thief.command(attempt.json)["state"] == "queued"
        assert thief.status()["delivered"] == 0
        thief.kill()
        if node in self.running:
            node.start()

    def check_logs(self) -> None:
        last = self.consoles()[0].send(b"last")["index"]
        self.accepted[last] = "last"
        logs = {node: node.log(last) for node in self.running}
        for node, log in logs.items():
            for entry in log:  # only its target can check a MAC
                if entry["verdict"] == "unproven":
                    entry["verdict"] = "applies"
            assert [(log[index - 1]["text"], log[index - 1]["verdict"]) for index in self.accepted] == [
                (text, "applies") for text in self.accepted.values()]
            assert all(log[index - 1]["authenticated"] for index in self.meant_for[node])
            assert not any(entry["text"] == "void" for entry in log)
        assert len({tuple((entry["hash"], entry["verdict"]) for entry in log) for log in logs.values()}) == 1


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEEDS))
def test_true_commands_are_authenticated_void_ones_refused_and_all_have_one_key(emberline: Path, tmp_path: Path,
                                                                                cli: Callable[..., Any],
                                                                                seed: int) -> None:
    with contextlib.closing(LiveMesh(emberline, tmp_path, consoles=3, relays=6)) as mesh:
        mesh.start_medium(speed=20)
        incident = Incident(mesh, cli, seed)
        incident.play()
        key = cli(*incident.revoke_words(incident.consoles()[0]), "--json")["key"]
        assert key > 0
        eventually(lambda: all(node.status()["orders"]["key"] == key for node in incident.running))
        for node, place in incident.stolen:
            incident.let_thief_try(node, place)
        incident.check_logs()
