"""The technician who moves a name and a zone, swaps a unit and retires another, while load and faults go on."""

import json
import subprocess
import time
from dataclasses import asdict, replace
from pathlib import Path

from . import plan, readers
from .part import Part
from .plan import Labels, Offer
from .processes import Unit
from .revoker import TRY_S
from .senders import Sender

CHANGES = 8  # In a run, if none is held up.
OLD_UNIT_S = 20  # Mesh time for which a replaced unit is left on, after a command to its id.


def install(program: Path, field: Path, node: int, name: str) -> Path:
    """A unit that may be replaced must not run from the register's folder, where its bundle is written anew."""
    bundle = field / "units" / name
    bundle.parent.mkdir(exist_ok=True)
    subprocess.run([program, "install", field / "bundles" / str(node), "--to", bundle], check=True, capture_output=True)
    return bundle


class Quartermaster:
    def __init__(self, part: Part, program: Path, field: Path) -> None:
        self._part = part
        self._program = program
        self._field = field
        self._chance = part.settings.chance("quartermaster")
        self._labels = plan.founding_labels(part.settings)

    def relabel(self, start: float) -> None:
        settings, chance = self._part.settings, self._part.settings.chance("labels")
        self._part.sleep_until(start)
        while time.time() < start + settings.seconds:
            self._part.sleep(chance.uniform(0, 2) * settings.seconds / CHANGES)
            self._change(plan.next_labels(settings, chance, self._labels), "--rename")

    def retire(self) -> None:
        if burnt := self._part.settings.burnt_ids():
            front = [node for node in self._labels.front if node not in burnt]
            self._change(replace(self._labels, front=front), "--retire", ",".join(map(str, burnt)))
            meant = tuple(sorted(self._part.settings.mover_ids() + burnt))
            offer = Offer(0, "retired", self._part.console_ids()[-1], b"retired|", meant)
            Sender(self._part, replace(offer, zone=plan.FRONT, by_roster=True), 0).see_through()

    def swap(self, start: float, data: Path) -> None:
        """Once the new unit has the id, the old one is switched on in its place for a while."""
        part, console = self._part, self._part.console_ids()[0]
        part.sleep_until(start + part.settings.chance("swap").uniform(0, 0.4) * part.settings.seconds)
        node = part.nodes[self._unit_to_swap(console, start)]
        self._provision("nodes.csv", "--replace", str(node.id))
        fresh = Unit(install(self._program, self._field, node.id, "new"), data / "new")
        while not (old := node.swap(fresh)):
            part.sleep()
        while (status := readers.read_status(part, node.id))["orders"]["standing"] != "holder":
            part.sleep()
        while not (new := node.swap(replace(old, replaced_by=status["delivered"]))):
            part.sleep()
        for name in (f"swapped-{number}" for number in range(3)):
            Sender(part, Offer(0, name, console, f"{name}|".encode(), (node.id,)), 0).see_through()
        part.sleep(OLD_UNIT_S / part.settings.speed)
        while not node.swap(new):
            part.sleep()

    def _unit_to_swap(self, console: int, start: float) -> int:
        """The faults may take as many voters' disks as the mesh can spare, so a voter is swapped only after them."""
        part = self._part
        while time.time() < start + part.settings.seconds + 4 * part.settings.fault_gap_s:
            if idle := set(part.settings.mover_ids()) - set(readers.read_status(part, console)["voters"]):
                return min(idle)
            part.sleep(readers.STATUS_GAP_S)
        return part.settings.mover_ids()[0]

    def _change(self, labels: Labels, *words: str) -> None:
        plan.write_roster(self._part.settings, labels, self._field / "change.csv")
        self._part.recorder.write("change", **asdict(labels))
        self._labels = labels
        while True:
            address = self._part.reach(self._chance.choice(self._part.console_ids()))
            console = ["--url", f"http://{address.host}", "--token-file", f"bundles/{address.node}/api-token"]
            if self._provision("change.csv", *words, *console, "--timeout", str(TRY_S)):
                return
            self._part.sleep()

    def _provision(self, *words: str) -> bool:
        began, command = time.time(), [str(self._program), "provision", *words, "--out", "bundles", "--json"]
        result = subprocess.run(command, cwd=self._field, capture_output=True, text=True)
        index = json.loads(result.stdout).get("index") if result.returncode == 0 else None
        self._part.recorder.write(
            "provision", began=began, code=result.returncode, index=index, words=result.stdout + result.stderr
        )
        return result.returncode == 0
