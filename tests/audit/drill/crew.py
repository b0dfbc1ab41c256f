"""The drill's clients. Each sees one command through, and records every answer."""

import itertools
import json
import random
import string
import time
import uuid
from dataclasses import asdict, dataclass
from pathlib import Path

from .. import api
from ..plan import name_of
from ..record import Event
from ..senders import SETTLED, WAIT_S
from .site import ZONES, Site

ACTIONS = {"gate": ("open", "close"), "siren": ("sound", "stop")}
BOOT = Path("/proc/sys/kernel/random/boot_id").read_text().strip()  # The consoles run on this machine.
SIZES = (0, 200, 200, 400)  # They are signed, have a MAC for each target, or take two frames.


@dataclass(frozen=True)
class Order:
    command: str  # Its action and three letters.
    console: int
    units: tuple[int, ...]
    zones: tuple[str, ...] = ()
    size: int = 0
    urgent: bool = False
    expiry_s: int | None = None
    roams: bool = False  # Its tries go to any console, even before one has accepted it.

    def payload(self) -> bytes:
        action, text = self.command.split()[0], f"{self.command}|".ljust(self.size - len("close: "), ".")
        return (json.dumps({"action": action, "name": text}) if action in ACTIONS["siren"] else
                f'{action}:"{text}').encode()


class Crew:
    def __init__(self, site: Site) -> None:
        self.orders: dict[str, Order] = {}
        self.states: dict[str, str] = {}
        self._given: dict[str, int] = {}
        self._site = site
        self._letters = itertools.product(string.ascii_lowercase, repeat=3)

    def name(self, action: str) -> str:
        return f"{action} {''.join(next(self._letters))}"

    def draw(self, chance: random.Random) -> Order:
        topic = chance.choice(["gate", "gate", "gate", "siren"])
        units, zones = chance.choice([(1, 0), (1, 0), (2, 0), (0, 1), (0, 1), (0, 2), (1, 1)])
        urgent = chance.random() < 0.2
        return Order(
            self.name(chance.choice(ACTIONS[topic])), chance.choice(self._site.consoles),
            tuple(chance.sample(self._site.wired(topic), units)), tuple(chance.sample(ZONES, zones)),
            chance.choice(SIZES), urgent, chance.choice([None, None, 600]), not urgent and chance.random() < 0.3,
        )

    def ask(self, order: Order, console: int, wait: str) -> tuple[int, Event]:
        part, is_first = self._site.part, order.command not in self.orders
        address = part.reach(console)
        if is_first:
            self.orders[order.command] = order
            self._given[order.command] = time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 10**6
            part.recorder.write("command", **asdict(order), given_ms=self._given[order.command])
        targets = [f"zone:{zone}" for zone in order.zones]
        targets += [name_of(one) if one % 2 else str(one) for one in order.units]
        began, given = time.time(), self._given[order.command]
        status, body = api.request(
            address, "/v1/commands", order.payload(), targets=",".join(targets),
            retry_key=uuid.uuid5(uuid.NAMESPACE_OID, order.command), first_try=str(is_first).lower(),
            urgent=str(order.urgent).lower(), expiry_s=order.expiry_s or "never", wait=wait, timeout_s=WAIT_S,
            given=f"{BOOT}.{given}..{BOOT}.{given + 1}", giver=f"{order.console}.{given}",
        )
        part.recorder.write("answer", command=order.command, node=console, began=began, status=status, body=body)
        return status, body

    def see_through(self, order: Order, console: int) -> None:
        chance = self._site.part.settings.chance(order.command)
        while True:
            status, body = self.ask(order, console, "confirmed")
            if body.get("state") in SETTLED or status == 400:
                self.states.setdefault(order.command, body.get("state", "refused"))
                return
            console = chance.choice(self._site.consoles) if order.roams else console
            self._site.part.sleep()

    def queue(self, order: Order) -> None:
        while self.ask(order, order.console, "queued")[1].get("state", "saving") == "saving":
            self._site.part.sleep()

    def retry(self, chance: random.Random, count: int) -> None:
        """An accepted command may be retried anywhere. One that was given up stays so only at its own console."""
        names = sorted(name for name, state in self.states.items() if state in ("accepted", "expired"))
        threads = []
        for order in map(self.orders.__getitem__, chance.sample(names, min(count, len(names)))):
            console = chance.choice(self._site.consoles) if self.states[order.command] == "accepted" else order.console
            threads.append(self._site.part.spawn(self.see_through, order, console))
        self._site.part.gather(threads)
