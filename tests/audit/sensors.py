"""The gates' sensors, which raise events under the faults, and a listener at each console."""

import time

from . import api
from .history import TICK_S
from .part import Part
from .readers import STATUS_GAP_S, read_status
from .record import Event

EVENTS_A_SENSOR = 4
ARRIVAL_S = 400  # Of mesh time after the heal: ten of a unit's rarest repeats.


class Sensors:
    def __init__(self, part: Part) -> None:
        settings = part.settings
        self._part = part
        self._nodes = sorted(set(settings.gate_ids()) & set(settings.kept_ids()) & set(part.nodes))
        self._consoles = [node for node in [*settings.console_ids(), settings.stolen_console()] if node in part.nodes]
        self._saved_on: dict[str, dict[int, int]] = {}  # For each event, the disks that its unit and the consoles had.

    def play(self, start: float) -> None:
        for console in self._part.console_ids():
            self._part.spawn(self._listen, console)
        self._part.gather([self._part.spawn(self._sense, node, start) for node in self._nodes])

    def finish(self) -> None:
        """Raises a last event in the healed mesh, and records each console's list once nothing is due."""
        part = self._part
        if not part.console_ids():
            return
        console = part.console_ids()[0]
        while not (last := self._raise([*self._nodes, console][0], is_last=True)):
            part.sleep()
        end = self._mesh_time_s(console) + ARRIVAL_S
        while not self._have_all_come(last) and self._mesh_time_s(console) < end:
            part.sleep()
        for node in self._consoles:
            part.recorder.write("event_list", node=node, events=self._read_all(node))

    def _mesh_time_s(self, node: int) -> float:
        while (ticks := read_status(self._part, node)["mesh_time"]) is None:
            self._part.sleep()
        return float(ticks) * TICK_S

    def _have_all_come(self, last: str) -> bool:
        """An event may be lost with its unit's disk, or with that of the console that took it over."""
        lists = {node: {event["text"] for event in self._read_all(node)} for node in self._consoles}
        due = {text for text, disks in self._saved_on.items() if disks == self._disks(*disks)}
        return not due.difference(*lists.values()) and all(last in lists[node] for node in self._part.console_ids())

    def _disks(self, *nodes: int) -> dict[int, int]:
        return {node: self._part.nodes[node].disk for node in nodes}

    def _sense(self, node: int, start: float) -> None:
        settings = self._part.settings
        chance = settings.chance(f"sensor {node}")
        for at_s in sorted(chance.uniform(0, settings.seconds) for _ in range(EVENTS_A_SENSOR)):
            self._part.sleep_until(start + at_s)
            self._raise(node, is_last=False)

    def _raise(self, node: int, is_last: bool) -> str | None:
        """Gives its text, if the unit has saved it."""
        address, began = self._part.reach(node), time.time()
        text, disks = f"{node}/{began:.6f}", self._disks(node, *self._consoles)
        self._part.recorder.write("raising", node=node, text=text)
        status, body = api.request(address, "/v1/events", text.encode())
        if status != 200:
            return None
        self._part.recorder.write("raised", node=node, began=began, text=text, id=body["id"], is_last=is_last)
        self._saved_on[text] = disks
        return text

    def _read_all(self, console: int) -> list[Event]:
        while (answer := api.whole_list(self._part.reach(console), "/v1/events"))[0] != 200:
            self._part.sleep()
        return answer[1]

    def _listen(self, console: int) -> None:
        """It keeps its cursor whatever becomes of the console's disk."""
        after: Event = {}
        while True:
            status, events = api.whole_list(self._part.reach(console), "/v1/events", **after)
            if status == 200 and events:
                self._part.recorder.write("heard", node=console, events=events)
                after = {"after": events[-1]["cursor"]}
            self._part.sleep(STATUS_GAP_S)
