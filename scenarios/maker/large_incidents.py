"""Whole incidents on a fire line. Ground, consoles, radio, load and trouble are drawn apart."""

import math
from dataclasses import dataclass
from functools import partial
from random import Random

from maker import fields, ground
from maker.fields import PLANNED_RANGE_M, Field, Point
from maker.incidents import ADDRESS_BYTES, RADIOS, SIZES
from maker.recipe import Command, Recipe, Recipes, fault

PHASE_S = 30
PEAK_S = 10
SHAPES = ("line", "ring", "branches", "towns")
TROUBLES = ("calm",) * 4 + ("growth", "fire", "shift", "blackout")


@dataclass(frozen=True)
class Form:
    name: str
    count: int
    nodes: tuple[int, int]  # the least and the most
    hops: tuple[int, int]
    consoles: tuple[int, ...]
    phases: int
    tail_s: int
    troubles: tuple[str, ...] = TROUBLES
    shapes: tuple[str, ...] = SHAPES


LARGE = Form("large", 16, (1200, 3000), (85, 190), (12, 24, 32, 48, 64), 4, 120)
# A plain line of this width has no room for so many nodes.
FULL_SIZE = Form("full-size", 3, (2850, 3150), (140, 160), (64,), 3, 90, ("calm",), SHAPES[1:])
BANDS = Form("band", 16, (300, 600), (45, 75), (12, 12, 24), 2, 45)  # for tuning
FORMS = {"large": LARGE, "full-size": FULL_SIZE, "bands": BANDS}


def draw_consoles(rng: Random, relays: list[Point], count: int) -> tuple[list[Point], set[int]]:
    """Their places, and the ids of those that stand in camps. The others drive."""
    camps = rng.sample(relays, rng.randint(1, 1 + count // 12))
    camped = set(rng.sample(range(1, count + 1), rng.choice((0, count // 4, count // 2))))
    return [fields.place_within(rng, rng.choice(camps if node in camped else relays), fields.POST_RADIUS_M)
            for node in range(1, count + 1)], camped


def draw_field(rng: Random, form: Form, shape: str, consoles: int) -> tuple[Field, set[int]]:
    while True:
        hops = rng.randint(*form.hops)
        relays = ground.drop_on(rng, ground.draw_ground(rng, shape, hops, form.nodes[1] // 5))
        places, camped = draw_consoles(rng, relays, consoles)
        field = Field(places + relays, PLANNED_RANGE_M, consoles)
        if (form.nodes[0] <= len(field.places) <= form.nodes[1] and field.is_connected()
                and form.hops[0] <= fields.hops_wide(field, None) <= form.hops[1]):
            return field, camped


def draw_load(rng: Random, form: Form, field: Field, sizes: str, peak: bool) -> list[Command]:
    """Phases of a few commands a second, each with other consoles as the busiest. One in five names a target."""
    phases = [(PHASE_S * i, PHASE_S, math.exp(rng.uniform(0, math.log(6)))) for i in range(form.phases)]
    if peak:
        phases.append((rng.choice(phases)[0] + PEAK_S, PEAK_S, rng.uniform(8, 20)))
    load, ids = [], field.ids[:field.consoles]
    for start, seconds, rate in phases:
        busiest_first, time = rng.sample(ids, len(ids)), float(start)
        while (time := time + rng.expovariate(rate)) < start + seconds:
            target = rng.choice(field.relay_ids) if rng.random() < 0.2 else None
            size = SIZES[sizes](rng) - (ADDRESS_BYTES if target else 0)
            load.append(Command(time, rng.choices(busiest_first, [1 / k for k in ids])[0], size, target))
    return load


def draw_faults(rng: Random, form: Form, field: Field, trouble: str, warmup_s: int) -> str:
    at_s, count = rng.randint(PHASE_S // 2, PHASE_S * (form.phases - 1)), len(field.places)
    # From a far end inwards, so that what is left hangs together.
    far_end = list(fields.hops_from(rng.choice(field.relays), field.relays_linked_to))[-1]
    inwards = [relay + 1 for relay in fields.hops_from(far_end, field.relays_linked_to)]
    match trouble:
        case "growth":
            late = field.with_stranded(inwards[:count // 6])
            return fault(-warmup_s, "crash", late, for_s=warmup_s + at_s)
        case "fire":
            fronts = [set(field.with_stranded(inwards[:count * step // 60])) for step in range(5)]
            return "".join(fault(at_s + 8 * step, "crash", fronts[step + 1] - fronts[step])
                           for step in range(4) if fronts[step + 1] - fronts[step])
        case "shift":
            crews = rng.sample(field.ids[:field.consoles], field.consoles // 3)
            return "".join(fault(at_s + rng.randint(0, 20), "crash", [leaving])
                           + fault(-warmup_s, "crash", [coming], for_s=warmup_s + at_s + rng.randint(0, 20))
                           for leaving, coming in zip(crews[::2], crews[1::2]))
        case "blackout":
            turn = rng.sample(field.ids, count)
            return "".join(fault(at_s, "crash", turn[wave::4], for_s=5 + 4 * wave) for wave in range(4))
    return ""


def incident(form: Form, seed: int, number: int) -> Recipe:
    """The order of the draws is fixed: another would change every incident."""
    rng = Random(f"{seed} {form.name} {number}")
    shape = form.shapes[(number - 1) % len(form.shapes)]
    consoles = rng.choice(form.consoles)
    radio = rng.choice(("disc", "disc", "bursty"))
    sizes = rng.choice(("about200", "about200", "about200", "short", "mixed"))
    peak = rng.random() < 0.3
    trouble = rng.choice(form.troubles)
    warmup_s = rng.choice((120, 180, 240))

    field, camped = draw_field(rng, form, shape, consoles)
    duration_s = PHASE_S * form.phases + form.tail_s
    # A driver could be stranded unnoticed where relays are missing.
    moves = [] if trouble in ("growth", "fire") else [
        waypoint for waypoint in fields.drives(rng, field, duration_s) if waypoint[1] not in camped]
    load = draw_load(rng, form, field, sizes, peak)
    run_seed = rng.randrange(2**31)
    drawn = {"field": f"{shape}{len(field.places)}", "consoles": f"consoles{consoles}",
             "at_post": f"camped{len(camped)}", "radio": radio, "load": sizes + "-peak" * peak, "trouble": trouble}
    return Recipe(field, [], RADIOS[radio], bursts=load, moves=moves, tail_s=duration_s, warmup_s=warmup_s,
                  faults=draw_faults(rng, form, field, trouble, warmup_s), run_seed=run_seed, drawn=drawn)


def recipes(form: Form, seed: int) -> Recipes:
    return {f"{form.name}-{number:02}": partial(incident, form, seed, number) for number in range(1, form.count + 1)}
