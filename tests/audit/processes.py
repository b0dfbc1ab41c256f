"""The real processes, and what can be done to them."""

import json
import os
import resource
import shutil
import signal
import subprocess
import threading
import time
from dataclasses import dataclass, replace
from pathlib import Path

from .record import Event, Recorder

# No other run on this machine has this address, so none can take a port that a killed process has left.
LOOPBACK = f"127.78.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
ANY_PORT = f"{LOOPBACK}:0"


def sync_folder(folder: Path) -> None:
    """Otherwise a power cut would damage the checker's own copy, and the node would be blamed for the loss."""
    for path in [*folder.iterdir(), folder]:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


class Process:
    """One program. It runs unless a fault holds its power off, and faults may overlap."""

    def __init__(self, name: str, command: list[str], output: Path, recorder: Recorder) -> None:
        self.command = command
        self.greeting: Event | None = None  # The line that it prints once it listens.
        self._name = name
        self._output = output
        self._recorder = recorder
        self._lock = threading.RLock()
        self._holds = 1
        self._child: subprocess.Popen[bytes] | None = None

    def power_on(self) -> None:
        with self._lock:
            self._holds -= 1
            if self._holds == 0:
                self._boot()

    def power_off(self) -> None:
        with self._lock:
            self._holds += 1
            self._kill()

    def send(self, number: signal.Signals) -> None:
        with self._lock:
            if self._child:
                self._child.send_signal(number)

    def _kill(self) -> None:
        self.greeting = None
        if self._child:
            if (code := self._child.poll()) is not None:
                last_words = self._output.read_text(errors="replace").splitlines()[-2:]
                self._recorder.write("died", process=self._name, code=code, last_words=last_words)
            self._child.kill()
            self._child.communicate()
            self._child = None

    def _boot(self) -> None:
        with self._output.open("ab") as output:
            # Its own session, so that Ctrl-C reaches the checker alone and is not taken for a death.
            self._child = subprocess.Popen(self.command, stdout=subprocess.PIPE, stderr=output, start_new_session=True)
        assert self._child.stdout
        greeting = json.loads(self._child.stdout.readline() or "{}")
        self.greeting = greeting if greeting and "error" not in greeting else None


@dataclass(frozen=True)
class Address:
    """One boot of a node. Each boot takes a new port, so a request meant for one disk never reaches another."""

    node: int
    host: str
    token: str
    disk: int
    booted: float
    replaced_by: int | None


@dataclass(frozen=True)
class Unit:
    """The hardware that has a node's id."""

    bundle: Path
    data: Path
    replaced_by: int | None = None  # An index by which another unit had been enrolled.


@dataclass(frozen=True)
class Sleeper:
    """A frozen boot, while a copy of its folder runs in its place."""

    child: subprocess.Popen[bytes]
    greeting: Event
    data: Path
    booted: float


class Node(Process):
    def __init__(self, node: int, command: list[str], bundle: Path, data: Path, output: Path, recorder: Recorder):
        command = command + ["--listen", ANY_PORT, "--json", "--bundle", str(bundle), "--data", str(data)]
        super().__init__(f"node {node}", command, output, recorder)
        self.id = node
        self.disk = 0  # Counts the changes of disk.
        self._data = data
        self._booted = 0.0
        self._sleeper: Sleeper | None = None
        self._fit(Unit(bundle, data))

    def address(self) -> Address | None:
        with self._lock:
            if not self.greeting:
                return None
            host = self.greeting["url"].removeprefix("http://")
            return Address(self.id, host, self._token, self.disk, self._booted, self._unit.replaced_by)

    def swap(self, unit: Unit) -> Unit | None:
        """Puts another unit in this one's place and gives this one, unless a copy of it is running."""
        with self._lock:
            if self._sleeper:
                return None
            before = replace(self._unit, data=self._data)
            self.power_off()
            self._fit(unit)
            self._note_change("swap", unit.data)
            self.power_on()
            return before

    def limit_file_size(self, limit: int) -> bool:
        """False if the node is off."""
        with self._lock:
            if not self._child or self._child.poll() is not None:
                return False
            # Recorded so that the disk is surely full for all the time between the two events.
            if limit:
                self._recorder.write("disk_freed", node=self.id)
            resource.prlimit(self._child.pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))
            if not limit:
                self._recorder.write("disk_filled", node=self.id)
            return True

    def copy_disk(self, copy: Path) -> Unit:
        """Copies the folder of a frozen process, which is what a crash at that instant would leave."""
        with self._lock:
            self._freeze_and_copy(copy)
            self.send(signal.SIGCONT)
            unit = self._unit
        sync_folder(copy)
        return unit

    def replace_disk(self, copy: Path | None, copy_of: Unit | None = None) -> None:
        """With the power off, empties the folder or puts an old copy of this same unit's in its place."""
        with self._lock:
            assert self._child is None
            if copy_of not in (None, self._unit):
                return
            self._note_change("rollback" if copy else "wipe", self._data)
            if self._data.exists():
                shutil.rmtree(self._data)
            if copy:
                copy.rename(self._data)

    def run_copy(self, copy: Path) -> bool:
        """Freezes this boot and starts another on a copy of its folder, which then meets any further faults."""
        with self._lock:
            if self._sleeper or not self._child or not self.greeting:
                return False
            self.limit_file_size(resource.RLIM_INFINITY)
            self._freeze_and_copy(copy)
            sync_folder(copy)
            self._sleeper = Sleeper(self._child, self.greeting, self._data, self._booted)
            self._note_change("copy", copy)
            self._boot()
            return True

    def wake_original(self) -> None:
        """Ends the copy. If another fault holds the power off by now, the original loses it too."""
        with self._lock:
            if not (sleeper := self._sleeper):
                return
            self.power_off()
            self._note_change("original", sleeper.data)
            self._sleeper, self._child, self.greeting = None, sleeper.child, sleeper.greeting
            self._booted = sleeper.booted
            self._holds -= 1
            if self._holds:
                self._kill()
            else:
                self._recorder.write("disk_freed", node=self.id)
                self.send(signal.SIGCONT)

    def _fit(self, unit: Unit) -> None:
        self._unit = unit
        self._token = (unit.bundle / "api-token").read_text().strip()
        self.command[-3] = str(unit.bundle)

    def _freeze_and_copy(self, copy: Path) -> None:
        self.send(signal.SIGSTOP)
        if self._child and self._child.returncode is None:
            os.waitid(os.P_PID, self._child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        self._data.mkdir(parents=True, exist_ok=True)
        shutil.copytree(self._data, copy)

    def _note_change(self, change: str, data: Path) -> None:
        self._recorder.write("disk", node=self.id, change=change)
        self.disk += 1
        self._data = data
        self.command[-1] = str(data)

    def _boot(self) -> None:
        self._booted = time.time()
        self._recorder.write("boot", node=self.id)
        super()._boot()
