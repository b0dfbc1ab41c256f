"""One scenario for each kind of load, field and fault that has been a cliff."""

import itertools
import math
from dataclasses import replace
from functools import cached_property
from random import Random

from maker import fields
from maker.fields import CENTRE, CONSOLES, EAST_EDGE, NODES, STANDARD_LOSS, Field, Links, Point, Waypoint, connected
from maker.recipe import PEAK, Recipe, Recipes, fault


def scattered(rng: Random, count: int, width_m: float, height_m: float) -> Field:
    return Field([(rng.uniform(0, width_m), rng.uniform(0, height_m)) for _ in range(count)], fields.PLANNED_RANGE_M)


def both_ways(links: Links) -> Links:
    return links | {(other, one): loss for (one, other), loss in links.items()}


def placeless(count: int, consoles: int = CONSOLES) -> Field:
    return Field([CENTRE] * count, 0, consoles)


def power_cuts(rng: Random, field: Field) -> str:
    """At a peak, and twice more during the recovery. Power returns in waves, once with 20 disks empty."""
    empty, faults = rng.sample(field.relay_ids, 20), ""
    for at_s in (35, 80, 125):
        wiped = empty if at_s == 80 else []
        turn = rng.sample([node for node in field.ids if node not in wiped], len(field.ids) - len(wiped))
        faults += "".join(fault(at_s, "crash", turn[wave::4], for_s=5 + 5 * wave) for wave in range(4))
        faults += fault(at_s, "wipe", wiped, for_s=10) if wiped else ""
    return faults


def camps() -> Recipe:
    """Six camps of 11 that all hear each other, joined in a row by three relays each."""
    edges = [((camp, one), (camp, other)) for camp in range(6) for one, other in itertools.combinations(range(11), 2)]
    for camp in range(5):
        edges += itertools.pairwise([(camp, 9), (camp, 11), (camp, 12), (camp, 13), (camp + 1, 10)])
    names = sorted({name for edge in edges for name in edge}, key=lambda name: name[::-1])
    links = {(names.index(one) + 1, names.index(other) + 1): STANDARD_LOSS for one, other in edges}
    return Recipe(placeless(len(names)), [(100, 5)], links=both_ways(links), senders=6, tail_s=60)


def weak_spur() -> Recipe:
    """Two consoles hang off two stars by a chain of poor links, beside some that only collide."""
    spur = {(1, 2): 0.3, (1, 10): 0.55, (1, 11): 0.1, (1, 14): 0.7, (2, 10): 0.1, (2, 14): 1.0, (11, 14): 0.2,
            (9, 10): 0.5, (6, 9): 0.5, (6, 10): 1.0, (6, 7): 0.1, (7, 8): 0.1, (5, 6): 0.2}
    stars = {12: [4, 5, *range(15, 28), 41], 13: [3, *range(28, 42)]}
    rays = {(hub, node): 0.1 for hub, nodes in stars.items() for node in nodes}
    return Recipe(placeless(41, consoles=4), [(100, 5)], links=both_ways(spur | rays), tail_s=60)


def two_hop_yard() -> Recipe:
    """Clean links, and neighbours who do not all hear each other. About one yard in twelve is as hard as this."""
    yard = fields.with_consoles(scattered(Random(8), 16, 750, 750), 4)
    return Recipe(yard, [(60, 5)], radio='model = "disc"\nloss = 0.02', moves=[], tail_s=60)


class Draws:
    """All that the cases leave to chance. It comes from one stream, so a new draw must come last."""

    def __init__(self, seed: int) -> None:
        rng = Random(seed)
        self.field = connected(lambda: fields.planned_drop(rng))
        self.field_of_150 = connected(lambda: fields.planned_drop(rng, 150))
        self.post = [(rng.gauss(3300, 30), rng.gauss(0, 30)) for _ in range(CONSOLES)]
        self.yard = [(-3300 + rng.uniform(-40, 40), rng.uniform(-40, 40)) for _ in range(NODES)]
        self.churn = "".join(fault(at_s, "crash", [rng.choice(self.field.relay_ids)], for_s=9)
                             for at_s in range(5, 140, 10))
        self.quarter = rng.sample(self.field.relay_ids, NODES // 4)
        self.blast = (rng.uniform(-600, 600), rng.uniform(-600, 600))
        self.power_cuts = power_cuts(rng, self.field)
        self.strip = scattered(rng, 350, 4500, 700)
        self.field_of_100 = connected(lambda: fields.planned_drop(rng, 100))


class HardCases:
    def __init__(self, seed: int) -> None:
        self.seed = seed

    @cached_property
    def drawn(self) -> Draws:
        return Draws(self.seed)

    @property
    def field(self) -> Field:
        return self.drawn.field

    def recipes(self) -> Recipes:
        return self.loads() | self.layouts() | self.faults()

    def loads(self) -> Recipes:
        return {
            "size220-10": lambda: Recipe(self.field, [(90, 10)], sizes=[220]),
            "size220-peak": lambda: Recipe(self.field, PEAK, sizes=[220]),
            "size1024-peak": lambda: Recipe(self.field, [(20, 1), (10, 30), (30, 1)], sizes=[1024], tail_s=120),
            "size20-100": lambda: Recipe(self.field, [(60, 100)], sizes=[20], tail_s=180),
            "targeted-3": lambda: Recipe(self.field, [(120, 3)], targeted=True),
            "targeted-10": lambda: Recipe(self.field, [(90, 10)], targeted=True),
            "urgent-1": lambda: Recipe(self.field, [(600, 1)], urgent_every=20),
            "on-off": lambda: Recipe(self.field, [(5, 10), (15, 0)] * 8),
            "asleep-peak": lambda: Recipe(self.field, [(1800, 0), (10, 30), (30, 3)]),
        }

    def layouts(self) -> Recipes:
        return {
            "fades-3": lambda: Recipe(self.field, [(120, 3)], radio='model = "disc"\nloss = 0.3\nburst_ms = 1000'),
            "nodes150-1": lambda: Recipe(self.drawn.field_of_150, [(200, 1)]),
            "post-20": lambda: Recipe(self.at_post(), [(60, 20)], moves=[], tail_s=90),
            "post-peak": lambda: Recipe(self.at_post(), PEAK, moves=[]),
            "hilltop": lambda: Recipe(self.field, [(60, 10)], links=self.field.links({self.middle(): 4}), tail_s=60),
            "hilltop-40": lambda: Recipe(self.field, [(60, 40)], links=self.field.links({self.middle(): 4}),
                                         tail_s=180),
            "half-deaf": self.half_deaf,
            "camps": camps,
            "weak-spur": weak_spur,
            "carried": self.carried,
            "crowded-strip": lambda: Recipe(self.drawn.strip, [(60, 5)], radio='model = "disc"\nloss = 0.08', moves=[],
                                            tail_s=60),
            "two-hop-yard": two_hop_yard,
        }

    def faults(self) -> Recipes:
        return {
            "console-loop": lambda: Recipe(self.field, [(90, 5)], senders=CONSOLES - 1, faults="".join(
                fault(at_s, "crash", [CONSOLES], for_s=1) for at_s in range(5, 90, 5))),
            "churn": lambda: Recipe(self.field, [(150, 10)], faults=self.drawn.churn),
            "quarter-restarts": lambda: Recipe(self.field, [(90, 10)],
                                               faults=fault(30, "crash", self.drawn.quarter, for_s=5)),
            "cut-at-peak": lambda: Recipe(self.field, PEAK, moves=[], faults=self.cut_region(28, 10)),
            "cut-long": lambda: Recipe(self.field, [(420, 3)], moves=[], tail_s=60, faults=self.cut_region(20, 300)),
            "duds": self.duds,
            "fire-quiet": self.fire_while_quiet,
            "blast": lambda: Recipe(self.on_rim(), [(120, 3)], moves=[], tail_s=60, faults=fault(
                20, "crash", self.field.nearest_relay_ids(self.drawn.blast, NODES // 5))),
            "power-cuts": lambda: Recipe(replace(self.field, range_m=700), [(30, 3), (10, 30), (200, 3)], tail_s=90,
                                         faults=self.drawn.power_cuts),
            "rolling": lambda: Recipe(self.field, [(120, 3)], moves=[], tail_s=60, faults="".join(
                fault(at_s, "crash", [self.field.relay_ids[at_s]], for_s=3) for at_s in range(120))),
            "neck-20": self.neck,
            "newcomer": self.newcomer,
            "slow-card": lambda: Recipe(self.field, [(60, 10)], faults=fault(0, "slow_disk", [1], sync_ms=2000)),
        }

    def middle(self) -> int:
        return self.field.nearest_relay_ids(CENTRE, 1)[0]

    def at_post(self) -> Field:
        return fields.with_console_places(self.field, self.drawn.post)

    def on_rim(self) -> Field:
        def beside_a_relay(hour: int) -> Point:
            angle = hour * math.pi / 6
            [relay] = self.field.nearest_relay_ids((3100 * math.cos(angle), 3100 * math.sin(angle)), 1)
            return self.field.places[relay - 1]

        return fields.with_console_places(self.field, [beside_a_relay(hour) for hour in range(CONSOLES)])

    def cut_region(self, at_s: int, seconds: int) -> str:
        region = self.field.with_stranded(self.field.nearest_relay_ids(EAST_EDGE, 100))
        return fault(at_s, "partition", region, for_s=seconds)

    def half_deaf(self) -> Recipe:
        deaf = self.middle()
        links = {link: 0.9 if link[1] == deaf else loss for link, loss in self.field.links().items()}
        return Recipe(self.field, [(60, 10)], links=links, tail_s=90)

    def carried(self) -> Recipe:
        """Running units leave one yard ten at a time at 30 m/s, in 2 s hops. The load starts a minute after."""
        yard, goals = self.drawn.yard, self.field.places
        order = sorted(range(NODES), key=lambda i: (i < CONSOLES, math.dist(yard[0], goals[i])))
        moves: list[Waypoint] = []
        landed_s = 0
        for turn, i in enumerate(order):
            (x0, y0), (x1, y1), leaves_s = yard[i], goals[i], 1 + turn // 10 * 4
            hops = math.ceil(math.dist(yard[i], goals[i]) / 60)
            moves += [(leaves_s + 2 * hop, i + 1, (x0 + (x1 - x0) * done / hops, y0 + (y1 - y0) * done / hops))
                      for hop in range(hops) for done in (hop, hop + 1)]
            landed_s = max(landed_s, leaves_s + 2 * hops)
        return Recipe(replace(self.field, places=yard), [(landed_s + 60, 0), (90, 10)], moves=moves, tail_s=60)

    def duds(self) -> Recipe:
        """A fifth of the relays are dead on arrival."""
        dead = self.field.with_stranded(Random(self.seed).sample(self.field.relay_ids, NODES // 5))
        return Recipe(self.field, [(60, 3)], moves=[], faults=fault(-120, "crash", dead))

    def fire_while_quiet(self) -> Recipe:
        """It spreads from the middle at 6 m/s."""
        return Recipe(self.on_rim(), [(420, 0), (30, 3)], moves=[], tail_s=60, faults="".join(
            fault(round(20 + math.hypot(*self.field.places[relay - 1]) / 6, 1), "crash", [relay])
            for relay in sorted(self.field.nearest_relay_ids(CENTRE, 220))))

    def neck(self) -> Recipe:
        """A fire burns a band 800 m wide across the field, and spares one chain of relays."""
        field = self.field
        west, east = (field.nearest_relay_ids((x, 0), 1)[0] - 1 for x in (-700, 700))
        hops, chain = fields.hops_from(east, field.relays_linked_to), [west]
        while chain[-1] != east:
            chain.append(min(field.relays_linked_to(chain[-1]), key=hops.__getitem__))
        burnt = [i + 1 for i, (x, _) in enumerate(field.places) if abs(x) < 400 and i not in chain]
        return Recipe(field, [(90, 20)], moves=[], tail_s=300, faults=fault(10, "crash", field.with_stranded(burnt)))

    def newcomer(self) -> Recipe:
        """A spare that has never heard the mesh is brought in."""
        field = self.drawn.field_of_100
        return Recipe(field, [(60, 10)], moves=[],
                      faults=fault(-120, "partition", field.nearest_relay_ids(CENTRE, 1), for_s=125))
