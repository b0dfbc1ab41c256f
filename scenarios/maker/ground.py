"""The ground of a large fire: ragged bands along its line, with spurs, roads and towns."""

import itertools
import math
from random import Random
from typing import NamedTuple

from maker.fields import AREA_PER_NODE_M2, DROP_ERROR_M, Point

STEP_M = math.sqrt(AREA_PER_NODE_M2 * 2 / math.sqrt(3))  # between two relays of a row
ROW_M = STEP_M * math.sqrt(3) / 2
STRIDE_M = 100
HOP_M = 435  # along a band, on the shortest way
ROWS = (2, 3, 3, 4, 4, 4, 5, 6, 7, 9)
STRETCH_M = (2000, 9000)  # of one breadth
ROAD_ROWS = 2.3  # two rows, wherever it lies on the plan's grid


class Patch(NamedTuple):
    centre: Point
    radius_m: float


def meander(rng: Random, start: Point, heading: float, length_m: float) -> list[Point]:
    """It keeps within a radian of its heading, so it never meets itself."""
    waves = [(rng.uniform(0, 0.5), rng.uniform(3000, 20000), rng.uniform(0, math.tau)) for _ in range(2)]
    path = [start]
    for metres in range(0, round(length_m), STRIDE_M):
        angle = heading + sum(swing * math.sin(phase + math.tau * metres / period) for swing, period, phase in waves)
        path.append((path[-1][0] + STRIDE_M * math.cos(angle), path[-1][1] + STRIDE_M * math.sin(angle)))
    return path


def perimeter(rng: Random, length_m: float) -> list[Point]:
    lobes = [(count, rng.uniform(0, 0.3) / count, rng.uniform(0, math.tau)) for count in (2, 3, 5)]
    strides = round(length_m / STRIDE_M)
    path = []
    for angle in (math.tau * stride / strides for stride in range(strides)):
        radius = length_m / math.tau * (1 + sum(depth * math.sin(phase + n * angle) for n, depth, phase in lobes))
        path.append((radius * math.cos(angle), radius * math.sin(angle)))
    return path


def band(rng: Random, path: list[Point]) -> list[Patch]:
    """Its breadth drifts from one number of rows to the next."""
    breadths: list[float] = []
    rows = rng.choice(ROWS)
    while len(breadths) < len(path):
        strides, last, rows = rng.randint(*STRETCH_M) // STRIDE_M, rows, rng.choice(ROWS)
        breadths += [last + (rows - last) * min(1, 3 * stride / strides) for stride in range(strides)]
    return [Patch(place, max(ROAD_ROWS, breadth) * ROW_M / 2) for place, breadth in zip(path, breadths)]


def road(path: list[Point]) -> list[Patch]:
    return [Patch(place, ROAD_ROWS * ROW_M / 2) for place in path]


def town(centre: Point, relays: int) -> Patch:
    return Patch(centre, math.sqrt(relays * AREA_PER_NODE_M2 / math.pi))


def spur(rng: Random, line: list[Point], length_m: float) -> list[Point]:
    """It leaves the middle half of the line at about a right angle."""
    at = rng.randrange(len(line) // 4, 3 * len(line) // 4)
    (x0, y0), (x1, y1) = line[at], line[at + 1]
    turn = rng.choice((-1, 1)) * rng.uniform(1.2, 1.9)
    return meander(rng, line[at], math.atan2(y1 - y0, x1 - x0) + turn, length_m)


def draw_ground(rng: Random, shape: str, hops: int, town_relays: int) -> list[Patch]:
    """About `hops` wide. No town has more than `town_relays`."""
    def a_town(centre: Point) -> Patch:
        return town(centre, rng.randint(town_relays // 3, town_relays))

    length_m = hops * HOP_M
    line = perimeter(rng, 2 * length_m) if shape == "ring" else meander(rng, (0, 0), rng.uniform(0, math.tau), length_m)
    if shape == "towns":
        stops = [0, *sorted(rng.sample(range(len(line)), rng.randint(1, 3))), len(line) - 1]
        ways = [band(rng, line[start:end]) if rng.choice((False, True)) else road(line[start:end])
                for start, end in itertools.pairwise(stops)]
        return [*itertools.chain(*ways), *(a_town(line[stop]) for stop in stops)]
    patches = band(rng, line)
    for _ in range(rng.randint(2, 4) if shape == "branches" else 0):
        patches += band(rng, spur(rng, line, rng.uniform(0.1, 0.35) * length_m))
    for _ in range(rng.choice((0, 0, 1, 2))):
        way = spur(rng, line, rng.uniform(0.04, 0.12) * length_m)
        patches += [*road(way), a_town(way[-1])]
    return patches


def drop_on(rng: Random, patches: list[Patch]) -> list[Point]:
    """Relays on a hexagonal plan of the usual density."""
    aims = set()
    for (x, y), radius_m in patches:
        for row in range(math.floor((y - radius_m) / ROW_M), math.ceil((y + radius_m) / ROW_M) + 1):
            for column in range(math.floor((x - radius_m) / STEP_M) - 1, math.ceil((x + radius_m) / STEP_M) + 1):
                if math.dist(aim := (STEP_M * (column + row % 2 / 2), ROW_M * row), (x, y)) <= radius_m:
                    aims.add(aim)
    return [(rng.gauss(x, DROP_ERROR_M), rng.gauss(y, DROP_ERROR_M)) for x, y in rng.sample(sorted(aims), len(aims))]
