"""Plays the plan's faults on one machine's processes, within the limits that docs/operators/guarantees.md states."""

import resource
import shutil
import signal
import tempfile
import threading
from pathlib import Path

from .part import Part
from .plan import Fault
from .processes import Node, Process

# Of nine voters, two may come back wiped or with an old disk, whatever else happens.
VOTER_DISKS_MAX = 2
COPY_START_S = 3  # Mesh time stands for about half of this, and the copy must then be admitted.


class Saboteur:
    def __init__(self, part: Part, medium: Process | None, scratch: Path, voter_disks: int) -> None:
        self._part = part
        self._medium = medium
        self._scratch = scratch
        self._voter_disks = voter_disks
        self._voters_harmed: set[int] = set()
        self._lock = threading.Lock()

    def play(self, fault: Fault, start: float) -> None:
        self._part.sleep_until(start + fault.at_s)
        victims = [self._part.nodes[node] for node in fault.nodes if node in self._part.nodes]
        threads = [self._part.spawn(self._strike, fault, node) for node in victims]
        if self._medium and fault.kind in ("kill_medium", "power_cut"):
            self._part.recorder.write("fault", fault="kill_medium", node=None)
            self._medium.power_off()
            self._part.sleep(fault.for_s / 2)
            self._medium.power_on()
        self._part.gather(threads)

    def _strike(self, fault: Fault, node: Node) -> None:
        chance = self._part.settings.chance(f"{fault.at_s}/{node.id}")
        self._part.recorder.write("fault", fault=fault.kind, node=node.id)
        if fault.kind == "pause":
            node.send(signal.SIGSTOP)
            self._part.sleep(fault.for_s)
            node.send(signal.SIGCONT)
            self._part.recorder.write("resumed", node=node.id)
        elif fault.kind == "disk_full":
            if node.limit_file_size(0):
                self._part.scenes.add("full disk")
            self._part.sleep(fault.for_s)
            if chance.random() < 0.5:  # Whatever it confirmed without saving is now lost.
                node.power_off()
                node.power_on()
            node.limit_file_size(resource.RLIM_INFINITY)
        elif fault.kind == "rollback":
            self._roll_back(node, fault.for_s)
        elif fault.kind == "copy":
            if self._may_lose_disk(node) and node.run_copy(Path(tempfile.mkdtemp(dir=self._scratch)) / "copy"):
                self._part.sleep(COPY_START_S + fault.for_s)
                node.wake_original()
        else:
            node.power_off()
            if fault.kind == "wipe" and self._may_lose_disk(node):
                node.replace_disk(None)
            self._part.sleep(fault.for_s * chance.uniform(0.5, 1))
            node.power_on()

    def _roll_back(self, node: Node, age_s: float) -> None:
        folder = Path(tempfile.mkdtemp(dir=self._scratch))
        unit = node.copy_disk(folder / "copy")
        self._part.sleep(age_s)
        node.power_off()
        if self._may_lose_disk(node):
            node.replace_disk(folder / "copy", unit)
        node.power_on()
        shutil.rmtree(folder)

    def _may_lose_disk(self, node: Node) -> bool:
        """A fault counts against a view even after it has ended, so any node that ever voted is rationed."""
        with self._lock:
            if node.id not in self._part.voters_ever:
                return True
            if len(self._voters_harmed) < self._voter_disks:
                self._voters_harmed.add(node.id)
            return node.id in self._voters_harmed
