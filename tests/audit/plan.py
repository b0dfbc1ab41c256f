"""Everything that the seed decides: the field, the radio's faults, the processes' faults and the load."""

import itertools
import math
import random
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator

SPACING_M = 250  # With the radio's 520 m this gives twelve neighbours.
DRIVE_M_S = 10
FOUNDING_S = 15  # Mesh time left free of radio faults.
MESH_TIME_SHARE = 0.5  # Mesh time stands after each kill, so the radio's faults get only part of the run.
GATES = 5  # Few targets, so that conditions fail and urgent commands cancel.
BURST = 12  # Enough at once to build a queue.
SHORT_BYTES = 20  # Several such commands can share a frame.
DEFAULT_EXPIRY_S = 30  # A sender leaves this one unsaid, so it does not travel.
NODE_FAULTS = ("kill", "pause", "wipe", "rollback", "disk_full")
RADIO_FAULTS = ("partition", "jam", "mute")


@dataclass(frozen=True)
class Settings:
    seed: int = 1
    nodes: int = 16
    consoles: int = 3
    seconds: float = 26
    rate: float = 10
    fault_gap_s: float = 2
    speed: float = 4

    def chance(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed}/{purpose}")

    def node_ids(self) -> list[int]:
        return list(range(1, self.nodes + 1))

    def console_ids(self) -> list[int]:
        """Spread over the ids, so that every range of them has its share."""
        return [1 + number * self.nodes // self.consoles for number in range(self.consoles)]


@dataclass(frozen=True)
class Fault:
    at_s: float
    for_s: float
    kind: str
    nodes: list[int]


@dataclass(frozen=True)
class Offer:
    at_s: float
    name: str
    console: int
    payload: bytes
    targets: tuple[int, ...] = ()
    quiet_for: int | None = None  # The condition, as a number of entries before the console's newest.
    expiry_s: int | None = None
    urgent: bool = False
    wait: str = "accepted"


def shuffled_rounds(chance: random.Random, cards: list[str]) -> Iterator[str]:
    """Deals every card once before any comes again, so that even a short run has each."""
    while True:
        yield from chance.sample(cards, len(cards))


def write_scenario(settings: Settings, folder: Path) -> None:
    chance = settings.chance("field")
    side = math.ceil(math.sqrt(settings.nodes))
    cells = [(cell % side * SPACING_M, cell // side * SPACING_M) for cell in range(settings.nodes)]
    places = dict(zip(settings.node_ids(), chance.sample(cells, len(cells))))
    consoles = settings.console_ids()
    rows = [f"{node},{'console' if node in consoles else 'relay'},{x},{y}\n" for node, (x, y) in places.items()]
    (folder / "nodes.csv").write_text("id,role,x_m,y_m\n" + "".join(rows))
    goals = {console: chance.choice(cells) for console in consoles}
    rows = [f"{1 + math.dist(places[node], (x, y)) / DRIVE_M_S:.0f},{node},{x},{y}\n" for node, (x, y) in goals.items()]
    (folder / "moves.csv").write_text("t_s,id,x_m,y_m\n" + "".join(rows))
    faults = [
        f'[[fault]]\nat_s = {fault.at_s:.1f}\nfor_s = {fault.for_s:.1f}\nkind = "{fault.kind}"\nnodes = {fault.nodes}\n'
        for fault in radio_faults(settings, places)
    ]
    (folder / "scenario.toml").write_text(
        f"seed = {settings.seed}\nwarmup_s = 0\nduration_s = 1000000\n[radio]\nloss = 0.3\n"
        '[field]\nnodes = "nodes.csv"\nmoves = "moves.csv"\n' + "".join(faults)
    )


def radio_faults(settings: Settings, places: dict[int, tuple[int, int]]) -> Iterator[Fault]:
    """Timed by the medium, in mesh time. Each hits a console or any node, and a partition up to half the field too."""
    chance = settings.chance("radio")
    at_s = float(FOUNDING_S)
    for kind in shuffled_rounds(chance, list(RADIO_FAULTS)):
        if at_s > FOUNDING_S + settings.seconds * settings.speed * MESH_TIME_SHARE:
            return
        centre = places[chance.choice(chance.choice([settings.console_ids(), settings.node_ids()]))]
        nearest = sorted(places, key=lambda node: math.dist(places[node], centre))
        count = chance.randint(1, settings.nodes // 2 if kind == "partition" else 2)
        yield Fault(at_s, chance.uniform(3, 15), kind, nearest[:count])
        at_s += chance.uniform(2, 8) * settings.fault_gap_s


def process_faults(settings: Settings, voters: list[int]) -> Iterator[Fault]:
    """Timed by the checker, in real time. Each hits one console or one voter, and perhaps some other nodes."""
    chance = settings.chance("faults")
    favourites = {"console": settings.console_ids(), "voter": voters}
    cards = [f"{kind} {role}" for kind in NODE_FAULTS for role in favourites]
    cards += ["copy console", "kill_medium", "power_cut"]
    for number, card in enumerate(shuffled_rounds(chance, cards)):
        at_s = (number + chance.random()) * settings.fault_gap_s
        if at_s >= settings.seconds:
            return
        kind, _, role = card.partition(" ")
        nodes = settings.node_ids() if kind == "power_cut" else []
        if role:
            others = chance.sample(settings.node_ids(), chance.randint(0, settings.nodes // 12))
            nodes = sorted({chance.choice(favourites[role]), *others})
        yield Fault(at_s, chance.uniform(0.1, 2) * settings.fault_gap_s, kind, nodes)


def offers(settings: Settings) -> Iterator[Offer]:
    chance = settings.chance("load")
    gates = chance.sample(settings.node_ids(), min(GATES, settings.nodes))
    numbers = itertools.count(1)
    at_s = 0.0
    for number in range(BURST):
        name = f"short{number}"
        yield Offer(at_s, name, settings.console_ids()[0], f"{name}|".encode().ljust(SHORT_BYTES))
    while at_s < settings.seconds:
        console = chance.choice(settings.console_ids())
        count = BURST if chance.random() < 0.05 else 1
        for _ in range(count):
            yield draw_offer(chance, at_s, f"c{next(numbers)}", console, gates)
        at_s += chance.expovariate(settings.rate / count)


def draw_offer(chance: random.Random, at_s: float, name: str, console: int, gates: list[int]) -> Offer:
    size = chance.randint(200, 980) if chance.random() < 0.04 else chance.randint(0, 180)
    targets = tuple(sorted(chance.sample(gates, chance.choice([0, 0, 1, 1, 2]))))
    return Offer(
        at_s,
        name,
        console,
        payload=f"{name}|".encode() + chance.randbytes(size),
        targets=targets,
        quiet_for=chance.randint(0, 8) if targets and chance.random() < 0.4 else None,
        expiry_s=chance.choice([None, None, 1, 5, 30]),
        urgent=chance.random() < 0.15,
        wait=chance.choice(["queued", "accepted", "accepted"] + (["delivered", "confirmed"] if targets else [])),
    )
