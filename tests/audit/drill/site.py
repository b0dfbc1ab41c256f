"""The drill's field: its roster, its processes, and the technician's tools."""

import subprocess
from dataclasses import asdict, dataclass
from pathlib import Path

from .. import api
from ..part import Part
from ..patience import time_run_s
from ..plan import Settings, draw_places, name_of, write_radio
from ..processes import ANY_PORT, Node, Process, Unit
from ..quartermaster import install
from ..record import Event, Recorder
from ..run import make_medium

TOPICS = {
    "gate": ["--actions", "open,close", "--safe", "close"],
    "siren": ["--actions", "sound,stop", "--safe", "stop", "--once"],
}
# Its arguments are the record, the unit's id and its hardware's number. One short write is never torn.
MOVER = """#!/bin/sh
name=$(cut -d '|' -f 1 | sed 's/.*"//')
printf '{"kind": "move", "t": %s, "node": %s, "hardware": %s, "action": "%s", "command": "%s"}\\n' \\
    "$(date +%s.%N)" "$2" "$3" "$4" "$name" >> "$1"
sleep 0.1
"""
FOUNDING = [("gate", "north"), ("gate", "north"), ("gate", "south"), ("gate", "south"), ("gate", "east"),
            ("siren", "north"), ("siren", "south"), ("siren", "east")] + [("relay", "")] * 3
ZONES = ("north", "south", "east")
UNDECIDED = (3, 4)  # The exit codes after which a tool is to be run again.


@dataclass(frozen=True)
class Row:
    kind: str
    zone: str = ""
    topic: str | None = None  # What is wired to it, whatever its kind says.


class Site:
    """Used in a `with`, which ends every process."""

    def __init__(self, program: Path, settings: Settings, folder: Path) -> None:
        self.record = folder / "record.jsonl"
        self.part = Part(settings, "", Recorder(self.record), {}, set())
        self.consoles = settings.console_ids()
        self.unused = [node for node in settings.node_ids() if node not in self.consoles]
        self.rows = {node: Row("console") for node in self.consoles}
        self.rows |= {self.unused.pop(0): Row(kind, zone, kind if zone else None) for kind, zone in FOUNDING}
        self.actuators: dict[int, Process] = {}
        self.hardware: dict[int, int] = {}
        self._program = program
        self._folder = folder
        self._media: list[Process] = []

    def __enter__(self) -> "Site":
        return self

    def __exit__(self, *_: object) -> None:
        self.part.stopping.set()
        for process in [*self.actuators.values(), *self.part.nodes.values(), *self._media]:
            process.power_off()

    def found(self) -> None:
        settings, folder = self.part.settings, self._folder
        places = draw_places(settings, settings.chance("field"))
        rows = [f"{node},{'console' if node in self.consoles else 'relay'},{x},{y}\n"
                for node, (x, y) in places.items()]
        (folder / "nodes.csv").write_text("id,role,x_m,y_m\n" + "".join(rows))
        write_radio(settings, places, folder)
        (folder / "mover").write_text(MOVER)
        for _ in ("the field's", "one for a console that is cut off"):
            self._media.append(make_medium(self._program, folder, ANY_PORT, settings, folder, self.part.recorder))
            self._media[-1].power_on()
        self.provision()
        for node in self.rows:
            self.switch_on(node)

    def wired(self, topic: str) -> list[int]:
        return [node for node, row in self.rows.items() if row.topic == topic]

    def status(self, node: int) -> Event:
        while (answer := api.request(self.part.reach(node), "/v1/status"))[0] != 200:
            self.part.sleep()
        return answer[1]

    def note_roster(self) -> None:
        self.part.recorder.write("roster", rows=[{"node": node, **asdict(row)} for node, row in self.rows.items()])

    def data(self, node: int) -> Path:
        return self._folder / f"data-{node}-{self.hardware[node]}"

    def tool(self, *words: object) -> int:
        result = subprocess.run([self._program, *map(str, words)], cwd=self._folder, capture_output=True, text=True)
        self.part.recorder.write("tool", tool=words[0], code=result.returncode, words=result.stdout + result.stderr)
        return result.returncode

    def provision(self, *words: object) -> None:
        rows = [f"{node},{row.kind},{name_of(node)},{row.zone}\n" for node, row in self.rows.items()]
        (self._folder / "roster.csv").write_text("id,kind,name,zone\n" + "".join(rows))
        self.note_roster()
        self.insist("provision", "roster.csv", "--out", "bundles", *words)

    def insist(self, *words: object) -> None:
        while self.tool(*words) in UNDECIDED:
            self.part.sleep()

    def switch_on(self, node: int) -> None:
        """New hardware, with the id's newest bundle. Any that had the id goes off."""
        self.hardware[node] = number = self.hardware.get(node, 0) + 1
        unit = Unit(install(self._program, self._folder, node, f"{node}-{number}"), self.data(node))
        output, recorder = self._folder / f"unit-{node}.log", self.part.recorder
        if node in self.part.nodes:
            self.actuators[node].power_off()
            self.part.nodes[node].swap(unit)
        else:
            command = [str(self._program), "node", "--medium", self._address(0),
                       "--medium-key", str(self._folder / "medium.key")]
            self.part.nodes[node] = Node(node, command, unit.bundle, unit.data, output, recorder)
            self.part.nodes[node].power_on()
        if topic := self.rows[node].topic:
            words = [self._program, "act", topic, *TOPICS[topic], "--data", unit.data, "--",
                     "/bin/sh", self._folder / "mover", self.record, node, number]
            self.actuators[node] = Actuator(f"act at {node}", list(map(str, words)), output, recorder)
            self.actuators[node].power_on()

    def switch_off(self, node: int) -> None:
        self.actuators.pop(node).power_off()
        self.part.nodes.pop(node).power_off()

    def restart(self, console: int, is_in_reach: bool) -> None:
        node = self.part.nodes[console]
        node.power_off()
        node.command[node.command.index("--medium") + 1] = self._address(0 if is_in_reach else 1)
        node.power_on()

    def time_run_s(self) -> float:
        return time_run_s(self._folder)

    def _address(self, medium: int) -> str:
        greeting = self._media[medium].greeting
        assert greeting, f"the medium did not start: see {self._folder / 'medium.log'}"
        return str(greeting["listening"])


class Actuator(Process):
    def _boot(self) -> None:
        """It prints no greeting."""
        with self._output.open("ab") as output:
            self._child = subprocess.Popen(self.command, stdout=output, stderr=output, start_new_session=True)
