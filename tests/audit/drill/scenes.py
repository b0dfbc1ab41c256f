"""Plays the drill. In each scene a technician does one thing amid commands and a fault, and then all comes to rest."""

import resource
import signal
import time
from dataclasses import replace
from typing import Callable

from .. import api
from ..record import Event, read_records
from ..patience import Patience
from .crew import Crew, Order
from .promises import Past, fault_at_rest, last_position
from .site import ZONES, Row, Site

COMMANDS = 8  # In each scene.
RETRIES = 6
FLOODERS = 6
FAULTS = ("kill", "pause", "kill act", "full disk", "wipe")  # A console keeps its disk, as a swapped gate needs.


class Drill:
    def __init__(self, site: Site, flood: int, patience_s: float) -> None:
        self._site = site
        self._part = site.part
        self._crew = Crew(site)
        self._chance = site.part.settings.chance("drill")
        self._flood_size = flood
        self._patience_s = patience_s

    def play(self, rounds: int) -> None:
        deck = [self._add, self._swap, self._retire, self._move, self._change_kind, self._pass_on, self._return,
                self._sound, self._cut_power, self._revoke]
        scenes = [scene for _ in range(rounds) for scene in self._chance.sample(deck, len(deck))]
        self._site.found()
        for scene in [None, *scenes, *([self._flood] if self._flood_size else [])]:
            thread = self._part.spawn(self._play_scene, scene) if scene else self._part.spawn(self._rest)
            patience = Patience(2 * self._patience_s, self._site.time_run_s)
            while thread.is_alive() and not patience.is_over():
                thread.join(1)
            if thread.is_alive():
                self._part.recorder.write("stuck", stage=scene.__name__ if scene else "founding")
                return

    def _play_scene(self, scene: Callable[[], None]) -> None:
        part, chance = self._part, self._chance
        part.recorder.write("scene", name=scene.__name__.strip("_"))
        self._site.note_roster()
        victim = chance.choice(chance.choice([self._site.consoles, sorted(self._site.actuators)]))
        threads = [part.spawn(self._strike, victim, chance.choice(FAULTS), chance.uniform(0, 2))]
        threads += [part.spawn(self._send, self._crew.draw(chance), chance.uniform(0, 3)) for _ in range(COMMANDS)]
        part.sleep(chance.uniform(0, 3))
        scene()
        part.gather(threads)
        self._crew.retry(chance, RETRIES)
        self._rest()

    def _send(self, order: Order, after_s: float) -> None:
        self._part.sleep(after_s)
        self._crew.see_through(order, order.console)

    def _strike(self, victim: int, fault: str, seconds: float) -> None:
        node, actuator = self._part.nodes[victim], self._site.actuators.get(victim)
        self._part.sleep(seconds)
        self._part.recorder.write("fault", fault=fault, node=victim)
        if fault == "pause":
            node.send(signal.SIGSTOP)
            self._part.sleep(1 + seconds)
            node.send(signal.SIGCONT)
        elif fault == "full disk":
            node.limit_file_size(0)
            self._part.sleep(1 + seconds)
            node.limit_file_size(resource.RLIM_INFINITY)
        else:
            process = actuator if actuator and fault == "kill act" else node
            process.power_off()
            if actuator and fault == "wipe":
                node.replace_disk(None)
            self._part.sleep(seconds)
            process.power_on()

    def _change(self, *words: object) -> None:
        self._site.provision(*words, "--data", self._site.data(self._chance.choice(self._site.consoles)))

    def _a_gate(self) -> int:
        return self._chance.choice(self._site.wired("gate"))

    def _add(self) -> None:
        gate = self._site.unused.pop(0)
        self._site.rows[gate] = Row("gate", self._chance.choice(ZONES), "gate")
        self._change("--rename")
        self._site.switch_on(gate)

    def _swap(self) -> None:
        gate = self._a_gate()
        self._send(Order(self._crew.name("close"), self._chance.choice(self._site.consoles), (gate,), size=200), 0)
        self._site.provision("--replace", gate)
        self._site.switch_on(gate)

    def _sound(self) -> None:
        siren = self._chance.choice(self._site.wired("siren"))
        self._send(Order(self._crew.name("sound"), self._site.consoles[0], (), ZONES), 0)
        self._await_one_log()
        self._site.provision("--replace", siren)
        self._site.switch_on(siren)

    def _revoke(self) -> None:
        gate = self._a_gate()
        console = self._site.data(self._chance.choice(self._site.consoles))
        self._site.insist("revoke", gate, "--register", "bundles", "--data", console)
        self._site.provision("--replace", gate)
        self._site.switch_on(gate)

    def _cut_power(self) -> None:
        processes = [*self._site.actuators.values(), *self._part.nodes.values()]
        for process in processes:
            process.power_off()
        self._part.gather([self._part.spawn(process.power_on) for process in processes])

    def _retire(self) -> None:
        del self._site.rows[gate := self._a_gate()]
        self._change("--retire", gate)
        self._site.switch_off(gate)

    def _move(self) -> None:
        row = self._site.rows[gate := self._a_gate()]
        self._site.rows[gate] = replace(row, zone=self._chance.choice([zone for zone in ZONES if zone != row.zone]))
        self._change("--rename")

    def _change_kind(self) -> None:
        """A gate is excused from reports for a while. No command from before may be confirmed by that."""
        row = self._site.rows[gate := self._a_gate()]
        self._site.actuators[gate].power_off()
        self._send(close := Order(self._crew.name("close"), self._site.consoles[0], (), (row.zone,)), 0)
        for kind in ("sensor", "gate"):
            self._site.rows[gate] = replace(row, kind=kind)
            self._site.provision("--rename", "--data", self._site.data(close.console))
            self._send(close, 0)
        self._site.actuators[gate].power_on()

    def _countermand_out_of_reach(self, console: int) -> list[Order]:
        gate, other = self._chance.sample(self._site.wired("gate"), 2)
        self._site.restart(console, is_in_reach=False)
        aims = [((gate,), ()), ((gate, other), ()), ((), (self._site.rows[gate].zone,))]
        aim = self._chance.choice(aims)
        orders = [
            Order(self._crew.name(action), console, units, zones, self._chance.choice([0, 200]), action == "close")
            for action, (units, zones) in zip(("open", "open", "close"), (aim, self._chance.choice(aims), aim))
        ]
        for order in orders:
            self._crew.queue(order)
        return orders

    def _pass_on(self) -> None:
        console, heir = self._chance.sample(self._site.consoles, 2)
        orders = self._countermand_out_of_reach(console)
        self._site.tool("sign-off", "--data", self._site.data(console), "--pass-to", self._site.data(heir),
                        "--timeout", 5)
        self._site.restart(console, is_in_reach=True)
        for order in orders:
            self._send(order, 0)

    def _return(self) -> None:
        console = self._chance.choice(self._site.consoles)
        orders = self._countermand_out_of_reach(console)
        self._site.restart(console, is_in_reach=True)
        for order in reversed(orders):
            self._send(order, 0)

    def _flood(self) -> None:
        """More commands than a console keeps tickets for, and then a retry of every earlier one."""
        console = self._chance.choice(self._site.consoles)
        options = {"wait": "queued", "expiry_s": "never"}

        def send_share() -> None:
            for _ in range(self._flood_size // FLOODERS):
                while api.request(self._part.reach(console), "/v1/commands", b"|", **options)[0] != 200:
                    self._part.sleep()

        self._part.gather([self._part.spawn(send_share) for _ in range(FLOODERS)])
        self._await_one_log()
        self._crew.retry(self._chance, len(self._crew.states))

    def _await_one_log(self) -> None:
        while True:
            statuses = [self._site.status(node) for node in self._site.rows]
            if len({status["delivered"] for status in statuses}) == 1 and all(map(is_idle, statuses)):
                return
            self._part.sleep()

    def _read(self, node: int, **options: object) -> list[Event]:
        while (answer := api.whole_list(self._part.reach(node), "/v1/log", **options))[0] != 200:
            self._part.sleep()
        fields = ("index", "command", "verdict", "targets", "console", "superseded_at", "span")
        entries = [entry | {"command": entry["command"].rpartition('"')[2]} for entry in answer[1]]
        return [{key: entry[key] for key in fields} for entry in entries if entry["command"] in self._crew.orders]

    def _rest(self) -> None:
        """A gate is given time to come right. What it has then is recorded, right or not."""
        self._await_one_log()
        patience = Patience(self._patience_s / 2, self._site.time_run_s)
        for unit in self._site.actuators:
            while True:
                read = self._read(unit, target=unit)
                entries = [entry for entry in read
                           if unit in entry["targets"] and entry["verdict"] in ("applies", "unproven")]
                if last := last_position(entries):
                    self._crew.ask(self._crew.orders[last["command"]], last["console"], "accepted")
                rest = {"node": unit, "hardware": self._site.hardware[unit], "entries": entries, "t": time.time(),
                        "topic": self._site.rows[unit].topic,
                        "superseded": [entry["command"] for entry in read if unit in (entry["superseded_at"] or [])]}
                if patience.is_over() or not fault_at_rest(Past(read_records([self._site.record])), rest):
                    break
                self._part.sleep(1)
            self._part.recorder.write("rest", **rest)
        self._part.recorder.write("log", entries=self._read(self._site.consoles[0]))


def is_idle(status: Event) -> bool:
    is_seated = status["voter"] == (status["node"] in status["voters"]) and not status["voters_missing"]
    is_ready = status["role"] != "console" or (status["source"] and not status["queued"] + status["pending"])
    return bool(status["caught_up"] and not status["pause"] and is_seated and is_ready)
