"""Everything that the seed decides: the field, the radio's faults, the processes' faults and the load."""

import itertools
import math
import random
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Iterator

SPACING_M = 250  # With the radio's 520 m this gives twelve neighbours.
DRIVE_M_S = 10
FOUNDING_S = 15  # Mesh time left free of radio faults.
MESH_TIME_SHARE = 0.5  # Mesh time stands after each kill, so the radio's faults get only part of the run.
GATES = 5  # Few targets, so that conditions fail and urgent commands supersede.
BURST = 12  # Enough at once to build a queue.
SHORT_BYTES = 20  # Several such commands can share a frame.
DEFAULT_EXPIRY_S = 30  # A sender leaves this one unsaid, so it does not travel.
NODE_FAULTS = ("kill", "pause", "wipe", "rollback", "disk_full")
RADIO_FAULTS = ("partition", "jam", "mute")
ZONE = "sirens"
ZONE_EXTRAS = 3  # Members that are no gates. Two gates are members too, so that zones meet conditions and urgency.
FRONT = "front"  # A zone whose members change,
POINT = "point"  # and a name that moves,
MOVERS = 3  # among so many relays.
SUBJECTS = ("sector-1", "sector-2")
UNIT_OFFER_SHARE = 0.1  # Of the rate, for zones and for hand-offs each.
ROAMING_SHARE = 0.25
WORDS = "close the north gate and sound siren 4 for sector 7 by order of the division".split()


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

    def has_dictionary(self) -> bool:
        return self.seed % 2 == 0

    def node_ids(self) -> list[int]:
        return list(range(1, self.nodes + 1))

    def console_ids(self) -> list[int]:
        """Spread over the ids, so that every range of them has its share."""
        return [1 + number * self.nodes // self.consoles for number in range(self.consoles)]

    def stolen_ids(self) -> list[int]:
        """A further console and a relay. They are revoked under load, and go on running."""
        consoles = self.console_ids()
        return list(itertools.islice((node for node in range(self.nodes, 0, -1) if node not in consoles), 2))

    def stolen_console(self) -> int:
        return self.stolen_ids()[0]

    def kept_ids(self) -> list[int]:
        stolen = self.stolen_ids()
        return [node for node in self.node_ids() if node not in stolen]

    def linked_ids(self) -> list[int]:
        """A relay that takes IP links, and the consoles that dial it."""
        return [self.mover_ids()[0], self.console_ids()[0], self.stolen_console()] if self.seed % 3 == 0 else []

    def revoke_at_s(self) -> float:
        return self.chance("revocation").uniform(0.2, 0.6) * self.seconds

    def gate_ids(self) -> list[int]:
        return self.chance("load").sample(self.node_ids(), min(GATES, self.nodes))

    def zone_members(self) -> list[int]:
        extras = self.chance("zone").sample(self.node_ids(), min(ZONE_EXTRAS, self.nodes))
        return sorted({*self.gate_ids()[:2], *extras})

    def mover_ids(self) -> list[int]:
        free = sorted(set(self.kept_ids()) - {*self.console_ids(), *self.gate_ids(), *self.zone_members()})
        return sorted(self.chance("movers").sample(free, MOVERS))

    def burnt_ids(self) -> list[int]:
        """The stolen units that no command names. They are at the front until they are retired."""
        return sorted(set(self.stolen_ids()) - {*self.gate_ids(), *self.zone_members()})


@dataclass(frozen=True)
class Labels:
    """The part of the roster that changes."""

    point: int
    front: list[int]


def founding_labels(settings: Settings) -> Labels:
    movers = settings.mover_ids()
    return Labels(movers[0], sorted(movers[1:] + settings.burnt_ids()))


def next_labels(settings: Settings, chance: random.Random, labels: Labels) -> Labels:
    movers = settings.mover_ids()
    while True:
        front = chance.sample(movers, chance.randint(1, len(movers))) + settings.burnt_ids()
        if (drawn := Labels(chance.choice(movers), sorted(front))) != labels:
            return drawn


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
    zone: str | None = None  # Then the targets are its members.
    subject: str | None = None
    require_proof: bool = False
    by_roster: bool = False  # It is for the front or the point, so the targets are all whom that can mean.
    roams: bool = False  # Its key is a UUID, and each try goes to another console.


def shuffled_rounds(chance: random.Random, cards: list[str]) -> Iterator[str]:
    """Deals every card once before any comes again, so that even a short run has each."""
    while True:
        yield from chance.sample(cards, len(cards))


def name_of(node: int) -> str:
    return f"unit-{node}"


def reason_of(node: int, command: str) -> str:
    return f"{node} cannot {command}"


def grid(settings: Settings) -> list[tuple[int, int]]:
    side = math.ceil(math.sqrt(settings.nodes))
    return [(cell % side * SPACING_M, cell // side * SPACING_M) for cell in range(settings.nodes)]


def draw_places(settings: Settings, chance: random.Random) -> dict[int, tuple[int, int]]:
    return dict(zip(settings.node_ids(), chance.sample(grid(settings), settings.nodes)))


def write_roster(settings: Settings, labels: Labels, path: Path) -> None:
    roles = dict.fromkeys([*settings.console_ids(), settings.stolen_console()], "console")
    zones = dict.fromkeys(settings.zone_members(), ZONE) | dict.fromkeys(labels.front, FRONT)
    rows = [
        f"{node},{roles.get(node, 'relay')},{x},{y},{POINT if node == labels.point else name_of(node)},"
        f"{zones.get(node, '')}\n"
        for node, (x, y) in draw_places(settings, settings.chance("field")).items()
    ]
    path.write_text("id,role,x_m,y_m,name,zone\n" + "".join(rows))


def write_scenario(settings: Settings, folder: Path) -> list[Fault]:
    """Gives the radio's faults."""
    chance, cells = settings.chance("field"), grid(settings)
    places, consoles = draw_places(settings, chance), settings.console_ids()
    write_roster(settings, founding_labels(settings), folder / "nodes.csv")
    goals = {console: chance.choice(cells) for console in consoles}
    rows = [f"{1 + math.dist(places[node], (x, y)) / DRIVE_M_S:.0f},{node},{x},{y}\n" for node, (x, y) in goals.items()]
    (folder / "moves.csv").write_text("t_s,id,x_m,y_m\n" + "".join(rows))
    return write_radio(settings, places, folder, 'moves = "moves.csv"\n')


def write_radio(settings: Settings, places: dict[int, tuple[int, int]], folder: Path, moves: str = "") -> list[Fault]:
    faults = list(radio_faults(settings, places))
    tables = [
        f'[[fault]]\nat_s = {fault.at_s:.1f}\nfor_s = {fault.for_s:.1f}\nkind = "{fault.kind}"\nnodes = {fault.nodes}\n'
        for fault in faults
    ]
    (folder / "scenario.toml").write_text(
        f"seed = {settings.seed}\nwarmup_s = 0\nduration_s = 1000000\n[radio]\nloss = 0.3\n"
        '[field]\nnodes = "nodes.csv"\n' + moves + "".join(tables)
    )
    return faults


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


def offers(settings: Settings) -> list[Offer]:
    streams = (plain_offers, zone_offers, hand_offs, stolen_offers, roaming_offers)
    drawn = sorted((offer for stream in streams for offer in stream(settings)), key=lambda offer: offer.at_s)
    chance = settings.chance("words")
    return [in_words(chance, offer) if settings.has_dictionary() else offer for offer in drawn]


def prose(chance: random.Random, size: int) -> bytes:
    return " ".join(chance.choices(WORDS, k=size)).encode()[:size]


def in_words(chance: random.Random, offer: Offer) -> Offer:
    """All, some or none of its bytes become words, so that it compresses by any amount."""
    kept = max(len(offer.name) + 1, chance.choice([0, 0, chance.randint(0, len(offer.payload)), len(offer.payload)]))
    return replace(offer, payload=offer.payload[:kept] + prose(chance, len(offer.payload) - kept))


def write_samples(settings: Settings, path: Path) -> None:
    chance = settings.chance("samples")
    path.write_bytes(b"\n".join(prose(chance, 150) for _ in range(40)))


def moments(chance: random.Random, settings: Settings, share: float = UNIT_OFFER_SHARE) -> Iterator[tuple[int, float]]:
    at_s = 0.0
    for number in itertools.count(1):
        if at_s >= settings.seconds:
            return
        yield number, at_s
        at_s += chance.expovariate(settings.rate * share)


def zone_offers(settings: Settings) -> Iterator[Offer]:
    chance, members = settings.chance("zone offers"), settings.zone_members()
    for number, at_s in moments(chance, settings):
        offer = draw_offer(chance, at_s, f"z{number}", chance.choice(settings.console_ids()), members)
        yield replace(offer, targets=tuple(members), zone=ZONE, quiet_for=None)


def hand_offs(settings: Settings) -> Iterator[Offer]:
    """Two consoles claim one subject at the same moment, each if it has been quiet since the end of its own log."""
    chance = settings.chance("hand-offs")
    for number, at_s in moments(chance, settings):
        subject = chance.choice(SUBJECTS)
        for console in chance.sample(settings.console_ids(), min(2, settings.consoles)):
            name = f"h{number}-{console}"
            payload = f"{name}|".encode().ljust(chance.choice([SHORT_BYTES, 190]))
            yield Offer(at_s, name, console, payload, quiet_for=0, subject=subject, require_proof=chance.random() < 0.5)


def stolen_offers(settings: Settings) -> Iterator[Offer]:
    chance = settings.chance("thief")
    for number, at_s in moments(chance, settings):
        offer = draw_offer(chance, at_s, f"t{number}", settings.stolen_console(), settings.zone_members())
        yield replace(offer, quiet_for=None)


def roaming_offers(settings: Settings) -> Iterator[Offer]:
    """These meet changes of the roster between their tries."""
    chance, movers = settings.chance("roaming offers"), settings.mover_ids()
    for number, at_s in moments(chance, settings, ROAMING_SHARE):
        offer = draw_offer(chance, at_s, f"r{number}", chance.choice(settings.console_ids()), movers)
        if (aim := chance.choice([FRONT, POINT, None])) is not None:
            offer = replace(offer, targets=tuple(sorted(movers + settings.burnt_ids())), quiet_for=None,
                            zone=FRONT if aim == FRONT else None, by_roster=True)
        yield replace(offer, urgent=False, roams=True)


def plain_offers(settings: Settings) -> Iterator[Offer]:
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
