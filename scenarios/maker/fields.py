"""Where the nodes lie, and how the consoles drive."""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from functools import cached_property
from random import Random

Point = tuple[float, float]
Waypoint = tuple[float, int, Point]  # time, node id, place
Links = dict[tuple[int, int], float]  # the loss from one id to another

NODES = 600
CONSOLES = 12
AREA_PER_NODE_M2 = 40e6 / NODES
DRIVING_M_PER_S = 8.0
# Each gives about 12 neighbours on its kind of field.
PLANNED_RANGE_M = 540
SCATTER_RANGE_M = 520
DROP_ERROR_M = 60
POST_RADIUS_M = 50
STANDARD_LOSS = 0.3
CENTRE = (0, 0)
EAST_EDGE = (3500, 0)


@dataclass(frozen=True)
class Field:
    places: list[Point]  # by node id - 1; consoles come first
    range_m: float
    consoles: int = CONSOLES

    @property
    def relays(self) -> range:
        return range(self.consoles, len(self.places))

    @property
    def ids(self) -> range:
        return range(1, len(self.places) + 1)

    @property
    def relay_ids(self) -> range:
        return self.ids[self.consoles:]

    def square_of(self, place: Point) -> tuple[int, int]:
        return math.floor(place[0] / self.range_m), math.floor(place[1] / self.range_m)

    @cached_property
    def relays_by_square(self) -> dict[tuple[int, int], list[int]]:
        squares = defaultdict(list)
        for relay in self.relays:
            squares[self.square_of(self.places[relay])].append(relay)
        return squares

    def relays_near(self, place: Point) -> list[int]:
        x, y = self.square_of(place)
        around = itertools.product((x - 1, x, x + 1), (y - 1, y, y + 1))
        return sorted(i for square in around for i in self.relays_by_square.get(square, ())
                      if math.dist(place, self.places[i]) <= self.range_m)

    def nearest_relay_ids(self, place: Point, count: int) -> list[int]:
        """Nearest first."""
        return [i + 1 for i in sorted(self.relays, key=lambda i: math.dist(place, self.places[i]))[:count]]

    def relays_linked_to(self, relay: int) -> list[int]:
        return self.relays_near(self.places[relay])

    def is_connected(self) -> bool:
        consoles_covered = all(len(self.relays_near(place)) >= 2 for place in self.places[:self.consoles])
        return consoles_covered and len(hops_from(self.consoles, self.relays_linked_to)) == len(self.relays)

    def with_stranded(self, gone_ids: Iterable[int]) -> list[int]:
        """These nodes, and all that their loss cuts off from the largest piece of relays."""
        gone, pieces = set(gone_ids), []
        rest = {i for i in self.relays if i + 1 not in gone}
        while rest:
            pieces.append(hops_from(min(rest), lambda relay: rest.intersection(self.relays_linked_to(relay))))
            rest.difference_update(pieces[-1])
        largest = max(pieces, key=len)
        main = set(largest)
        kept = main | {i for i in range(self.consoles) if len(main.intersection(self.relays_linked_to(i))) >= 2}
        return sorted(gone | {i + 1 for i in range(len(self.places)) if i not in kept})

    def links(self, reach: Mapping[int, float] | None = None) -> Links:
        """The standard radio's, but the ids in `reach` send and hear that many times as far."""
        metres = {node: self.range_m * (reach or {}).get(node, 1) for node in self.ids}
        return {(one, other): STANDARD_LOSS for one, other in itertools.permutations(self.ids, 2)
                if math.dist(self.places[one - 1], self.places[other - 1]) <= max(metres[one], metres[other])}


def hops_from(start: int, neighbours: Callable[[int], Iterable[int]]) -> dict[int, int]:
    """Nearest first."""
    hops, queue = {start: 0}, [start]
    for node in queue:
        new = [other for other in neighbours(node) if other not in hops]
        hops.update(dict.fromkeys(new, hops[node] + 1))
        queue.extend(new)
    return hops


def hops_wide(field: Field, links: Links | None) -> int:
    """Measured from the node farthest from the first relay, which can fall a hop short of the diameter."""
    heard_by = defaultdict(list)
    for (one, other), loss in (links or {}).items():
        if loss < 1:
            heard_by[one - 1].append(other - 1)
    neighbours: Callable[[int], list[int]] = heard_by.__getitem__ if links else field.relays_linked_to
    farthest = list(hops_from(field.consoles, neighbours))[-1]
    return max(hops_from(farthest, neighbours).values())


def connected(draw: Callable[[], Field]) -> Field:
    while not (field := draw()).is_connected():
        pass
    return field


def dropped(rng: Random, aims: list[Point], range_m: float) -> Field:
    rng.shuffle(aims)
    return Field([(rng.gauss(x, DROP_ERROR_M), rng.gauss(y, DROP_ERROR_M)) for x, y in aims], range_m)


def planned_drop(rng: Random, count: int = NODES, barred: Callable[[Point], bool] = lambda _: False) -> Field:
    """A round zone, dropped on a hexagonal plan: about 17 hops at 600 nodes."""
    row = math.sqrt(3) / 2
    step = math.sqrt(AREA_PER_NODE_M2 / row)
    grid = [(step * (i + j % 2 / 2), step * row * j) for i in range(-40, 41) for j in range(-40, 41)]
    aims = sorted(itertools.filterfalse(barred, grid), key=lambda place: math.hypot(*place))[:count]
    return dropped(rng, aims, PLANNED_RANGE_M)


def scatter(rng: Random, count: int = NODES) -> Field:
    """A square, dropped at random: about 22 hops, with holes and thin necks."""
    half = math.sqrt(AREA_PER_NODE_M2 * count) / 2
    return Field([(rng.uniform(-half, half), rng.uniform(-half, half)) for _ in range(count)], SCATTER_RANGE_M)


def flight_lines(rng: Random) -> Field:
    """Close together along each line, while the next line is barely within reach."""
    lines, gap_m = 13, 480
    step = AREA_PER_NODE_M2 / gap_m
    return dropped(rng, [(step * (i // lines), gap_m * (i % lines)) for i in range(NODES)], SCATTER_RANGE_M)


def clusters(rng: Random) -> Field:
    """Nine dense villages, joined by single files of relays."""
    gap_m, radius_m, road_relays = 2400, 700, 5
    centres = [(gap_m * i, gap_m * j) for i in range(3) for j in range(3)]
    aims: list[Point] = []
    for (x0, y0), (x1, y1) in itertools.combinations(centres, 2):
        if math.dist((x0, y0), (x1, y1)) == gap_m:
            parts = [(radius_m + (gap_m - 2 * radius_m) * k / (road_relays - 1)) / gap_m for k in range(road_relays)]
            aims += [(x0 + (x1 - x0) * part, y0 + (y1 - y0) * part) for part in parts]
    for centre in itertools.islice(itertools.cycle(centres), NODES - len(aims)):
        aims.append(place_within(rng, centre, radius_m))
    return dropped(rng, aims, SCATTER_RANGE_M)


def lake(rng: Random) -> Field:
    """A ring around 4 km of water."""
    return planned_drop(rng, barred=lambda place: math.hypot(*place) < 2000)


def ridge(rng: Random) -> Field:
    """Two halves that hear each other only through two passes, each about two relays wide."""
    return planned_drop(rng, barred=lambda place: abs(place[0]) < 450 and abs(abs(place[1]) - 1800) > 250)


def place_within(rng: Random, centre: Point, radius_m: float) -> Point:
    distance, angle = radius_m * math.sqrt(rng.random()), rng.uniform(0, math.tau)
    return centre[0] + distance * math.cos(angle), centre[1] + distance * math.sin(angle)


def with_consoles(field: Field, count: int) -> Field:
    return replace(field, consoles=count)


def with_consoles_at(rng: Random, field: Field, post: Point) -> Field:
    return with_console_places(field, [place_within(rng, post, POST_RADIUS_M) for _ in range(field.consoles)])


def with_console_places(field: Field, places: list[Point]) -> Field:
    return replace(field, places=places + field.places[field.consoles:])


def with_neighbours(field: Field, mean: int) -> Field:
    """The same places, with the range that gives this many neighbours on average."""
    distances = sorted(math.dist(one, other) for one, other in itertools.combinations(field.places, 2))
    return replace(field, range_m=round(distances[mean * len(field.places) // 2]))


def drives(rng: Random, field: Field, duration_s: float) -> list[Waypoint]:
    """Every console drives from relay to neighbouring relay, so it never leaves coverage."""
    waypoints = []
    for console in range(field.consoles):
        time, place = 0.0, field.places[console]
        while time < duration_s:
            goal = field.places[rng.choice(field.relays_near(place))]
            time += max(1.0, math.dist(place, goal) / DRIVING_M_PER_S)
            place = goal
            waypoints.append((time, console + 1, goal))
    return waypoints
