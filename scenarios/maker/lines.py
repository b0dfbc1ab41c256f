"""Even fire lines and rings, about four relays wide, with consoles parked along them."""

import math
from collections.abc import Callable
from functools import partial
from random import Random

from maker import fields
from maker.fields import AREA_PER_NODE_M2, CONSOLES, PLANNED_RANGE_M, POST_RADIUS_M, Field, Point, connected
from maker.recipe import Recipe, Recipes, Step, fault

STEP_M = math.sqrt(AREA_PER_NODE_M2 * 2 / math.sqrt(3))
ROW_M = STEP_M * math.sqrt(3) / 2
ROWS = 4
RING_WIDTH_M = 1000
TWO_A_SECOND: list[Step] = [(90, 2)]


def grid(columns: range, rows: range) -> list[Point]:
    return [(STEP_M * (i + j % 2 / 2), ROW_M * j) for j in rows for i in columns]


def line(km: int) -> list[Point]:
    return grid(range(round(km * 1000 / STEP_M)), range(ROWS))


def ring(km: int) -> list[Point]:
    radius_m = km * 1000 / math.tau
    reach = math.ceil((radius_m + RING_WIDTH_M) / ROW_M)
    return [aim for aim in grid(range(-reach, reach), range(-reach, reach))
            if abs(math.hypot(*aim) - radius_m) <= RING_WIDTH_M / 2]


def draw_field(rng: Random, aims: list[Point]) -> Field:
    relays = fields.dropped(rng, aims, PLANNED_RANGE_M).places
    consoles = [fields.place_within(rng, relay, POST_RADIUS_M) for relay in rng.sample(relays, CONSOLES)]
    return Field(consoles + relays, PLANNED_RANGE_M)


def recipes(seed: int) -> Recipes:
    def on(shape: Callable[[int], list[Point]], km: int, steps: list[Step], power_cut_s: int | None = None) -> Recipe:
        field = connected(partial(draw_field, Random(f"{seed} {km} km"), shape(km)))
        faults = fault(power_cut_s, "crash", field.ids, for_s=10) if power_cut_s else ""
        return Recipe(field, steps, moves=[], tail_s=60, faults=faults)

    return {
        "line50-2": lambda: on(line, 50, TWO_A_SECOND),
        "line50-10": lambda: on(line, 50, [(40, 10)]),
        "line100-2": lambda: on(line, 100, TWO_A_SECOND),
        "ring100-2": lambda: on(ring, 100, TWO_A_SECOND),
        "line50-blackout": lambda: on(line, 50, [(210, 1)], power_cut_s=60),
    }
