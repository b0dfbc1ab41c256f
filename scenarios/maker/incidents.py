"""Whole incidents. Field, consoles, radio, sizes, load and faults are drawn apart, so none can be tuned to."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random

from maker import fields
from maker.fields import AREA_PER_NODE_M2, CONSOLES, Field, Point, Waypoint
from maker.recipe import DISC, SINR, Command, Recipe, Recipes, fault

PHASE_S = 45
PEAK_RATE = 30
ADDRESS_BYTES = 4  # a command with a target is this much shorter
RADIOS = {"disc": DISC, "bursty": 'model = "disc"\nloss = [0.1, 0.4]\nburst_ms = 300', "sinr": SINR, "hilltop": DISC}
SIZES: dict[str, Callable[[Random], int]] = {
    "about200": lambda rng: rng.randint(180, 220),
    "short": lambda rng: rng.randint(10, 60),
    "mixed": lambda rng: rng.randint(400, 1024) if rng.random() < 0.03 else rng.randint(20, 220),
}


@dataclass(frozen=True)
class Form:
    name: str
    count: int
    nodes: tuple[int, ...]
    phases: int
    faults_s: tuple[int, int]  # the earliest and the latest start
    duration_s: int


FULL = Form("incident", 40, (250, 600, 600, 600, 600, 1000), 4, (50, 110), 240)
SHORT = Form("short", 16, (250,), 2, (25, 55), 135)  # for tuning


def around_a_lake(rng: Random, count: int) -> list[Point]:
    side = math.sqrt(AREA_PER_NODE_M2 * count)
    lake = (rng.uniform(-0.15, 0.15) * side, rng.uniform(-0.15, 0.15) * side)
    places = fields.planned_drop(rng, count * 5 // 4).places
    return rng.sample(sorted(places, key=lambda place: -math.dist(place, lake))[:count], count)


def in_rows(rng: Random, count: int, elongation: int, across_m: float) -> list[Point]:
    rows = round(math.sqrt(count / elongation))
    along_m = AREA_PER_NODE_M2 / across_m
    aims = [((i // rows - count / rows / 2) * along_m, (i % rows - rows / 2) * across_m) for i in range(count)]
    return [(rng.gauss(x, 50), rng.gauss(y, 50)) for x, y in rng.sample(aims, count)]


SHAPES: dict[str, Callable[[Random, int], list[Point]]] = {
    "planned": lambda rng, count: fields.planned_drop(rng, count).places,
    "scatter": lambda rng, count: fields.scatter(rng, count).places,
    "lines": partial(in_rows, elongation=2, across_m=365),
    "lake": around_a_lake,
    "strip": partial(in_rows, elongation=8, across_m=258),
}


def draw_field(rng: Random, shape: str, count: int, neighbours: int, at_post: int) -> Field:
    places = SHAPES[shape](rng, count)
    range_m = fields.with_neighbours(Field(places, 0), neighbours).range_m
    x, y = rng.choice(places[CONSOLES:])
    for console in rng.sample(range(CONSOLES), at_post):
        places[console] = (rng.gauss(x, 30), rng.gauss(y, 30))
    return Field(places, range_m)


def draw_drives(rng: Random, form: Form, field: Field) -> list[Waypoint]:
    """Consoles at a post stay there."""
    consoles = field.places[:CONSOLES]
    return [(time, node, goal) for time, node, goal in fields.drives(rng, field, form.duration_s)
            if sum(math.dist(consoles[node - 1], place) < 200 for place in consoles) <= 3]


def draw_load(rng: Random, form: Form, field: Field, sizes: str, rate_max: float, peak: bool) -> list[Command]:
    """Phases of unrelated rates, in which an operator often sends a few commands in a row. Half name a target."""
    phases = [(PHASE_S * i, PHASE_S, math.exp(rng.uniform(0, math.log(rate_max)))) for i in range(form.phases)]
    if peak:
        start, _, rate = rng.choice(phases)
        phases.append((start + 15, 10, PEAK_RATE - rate))
    load, in_a_row = [], (1, 1, 1, 1, 2, 2, 4)
    for start, seconds, rate in phases:
        busiest_first = rng.sample(range(1, CONSOLES + 1), CONSOLES)
        time = float(start)
        while (time := time + rng.expovariate(rate * len(in_a_row) / sum(in_a_row))) < start + seconds:
            console = rng.choices(busiest_first, [1 / k for k in range(1, CONSOLES + 1)])[0]
            for i in range(rng.choice(in_a_row)):
                target = rng.choice(field.relay_ids) if rng.random() < 0.5 else None
                size = SIZES[sizes](rng) - (ADDRESS_BYTES if target else 0)
                load.append(Command(time + 0.15 * i, console, size, target))
    return load


def draw_faults(rng: Random, form: Form, field: Field, trouble: str) -> str:
    at_s, count = rng.randint(*form.faults_s), len(field.places)
    around = field.nearest_relay_ids(rng.choice(field.places), count)
    match trouble:
        case "consoles":
            return "".join(fault(at_s + 20 * i, "crash", [console], for_s=rng.choice((5, 30, 1000)))
                           for i, console in enumerate(rng.sample(field.ids[:CONSOLES], 2)))
        case "cut":
            return fault(at_s, "partition", field.with_stranded(around[:count // 7]), for_s=rng.randint(3, 8))
        case "burn":
            return fault(at_s, "crash", field.with_stranded(around[:count // 9]))
        case "restart":
            return fault(at_s, "crash", field.with_stranded(rng.sample(field.relay_ids, count // 5)), for_s=4)
        case "blackout":
            turn = rng.sample(field.ids, count)
            return "".join(fault(at_s, "crash", turn[wave::4], for_s=5 + 4 * wave) for wave in range(4))
    return ""


def incident(form: Form, seed: int, number: int) -> Recipe:
    """The order of the draws is fixed: another would change every incident."""
    rng = Random(f"{seed} {number}")
    shape = rng.choice(list(SHAPES))
    count = rng.choice(form.nodes)
    neighbours = rng.choice((11, 12, 12, 13, 16, 20))
    at_post = rng.choice((0, 0, 5, 5, 12))
    radio = rng.choice(("disc", "disc", "disc", "bursty", "bursty", "sinr", "hilltop"))
    sizes = rng.choice(("about200", "about200", "about200", "short", "mixed"))
    peak = radio != "sinr" and rng.random() < 0.4
    trouble = rng.choice(("calm",) * 5 + ("consoles", "cut", "burn", "restart", "blackout"))

    field = fields.connected(lambda: draw_field(rng, shape, count, neighbours, at_post))
    moves = draw_drives(rng, form, field)
    if radio == "hilltop" or trouble in ("cut", "burn", "restart"):
        moves = []  # listed links cannot move, and a driver could be stranded unnoticed
    load = draw_load(rng, form, field, sizes, 8 if radio == "sinr" else 15, peak)
    run_seed = rng.randrange(2**31)
    faults = draw_faults(rng, form, field, trouble)
    links = None
    if radio == "hilltop":
        links = field.links({relay: rng.uniform(2, 4) for relay in rng.sample(field.relay_ids, 3)})
    drawn = {"field": f"{shape}{count}", "neighbours": f"deg{neighbours}", "at_post": f"post{at_post}", "radio": radio,
             "load": sizes + "-peak" * peak, "trouble": trouble}
    return Recipe(field, [], RADIOS[radio], links, bursts=load, moves=moves, faults=faults, tail_s=form.duration_s,
                  run_seed=run_seed, drawn=drawn)


def recipes(form: Form, seed: int) -> Recipes:
    return {f"{form.name}-{number:02}": partial(incident, form, seed, number) for number in range(1, form.count + 1)}
