"""Every scenario by name. A field is drawn only when a scenario needs it."""

from collections.abc import Callable
from dataclasses import replace
from functools import cached_property, partial
from random import Random

from maker import fields, incidents, large_incidents, lines, zones
from maker.fields import CENTRE, CONSOLES, EAST_EDGE, NODES, Field, connected
from maker.hard_cases import HardCases
from maker.recipe import DISC, PEAK, SINR, Command, Recipe, Recipes, Step, fault

TEN_A_SECOND: list[Step] = [(120, 10)]
MID_PEAK_S = 35
BURSTY = 'model = "disc"\nloss = [0.1, 0.4]\nburst_ms = 200'
POST = (-2500, 0)


class Catalogue:
    def __init__(self, seed: int) -> None:
        self.seed = seed
        self.standard_rng = Random(seed)

    # The three standard fields come from one stream, in this order, so each draws those before it.
    @cached_property
    def planned(self) -> Field:
        return connected(lambda: fields.planned_drop(self.standard_rng))

    @cached_property
    def rough(self) -> Field:
        _ = self.planned
        return connected(lambda: fields.scatter(self.standard_rng))

    @cached_property
    def large(self) -> Field:
        _ = self.rough
        return connected(lambda: fields.planned_drop(self.standard_rng, 1000))

    @cached_property
    def one_post(self) -> Field:
        return fields.with_consoles_at(self.rng("post"), self.planned, POST)

    def rng(self, purpose: str) -> Random:
        return Random(f"{self.seed} field {purpose}")

    def groups(self) -> dict[str, Recipes]:
        return {"standard": self.standard(), "faults": self.faults(), "odd": self.odd(), "scaling": self.scaling(),
                "missed": self.missed(), "hard": HardCases(self.seed).recipes(),
                "zones": zones.recipes(lambda: self.planned, self.seed), "lines": lines.recipes(self.seed),
                "incidents": incidents.recipes(incidents.FULL, self.seed),
                "short": incidents.recipes(incidents.SHORT, self.seed),
                **{name: large_incidents.recipes(form, self.seed) for name, form in large_incidents.FORMS.items()},
                "examples": self.examples()}

    def standard(self) -> Recipes:
        return {
            **{f"steady-{rate}": partial(self.steady, rate) for rate in (1, 3, 10, 20, 30, 60)},
            "peak": lambda: Recipe(self.planned, PEAK),
            "idle": lambda: Recipe(self.planned, [(600, 0.02)]),
            "scatter-10": lambda: Recipe(self.rough, TEN_A_SECOND),
            "thousand-10": lambda: Recipe(self.large, TEN_A_SECOND),
            "bursty-10": lambda: Recipe(self.planned, TEN_A_SECOND, radio=BURSTY),
            "sinr-5": lambda: Recipe(self.planned, [(120, 5)], radio=SINR),
            "sinr-30": lambda: Recipe(self.planned, [(60, 30)], radio=SINR, tail_s=300),
            "one-console-30": lambda: Recipe(self.planned, [(60, 30)], senders=1, tail_s=200),
            "console-dies": lambda: self.consoles_fail(10),
            "heal-node": lambda: Recipe(self.planned, [(90, 5)], faults=self.jam_one_node(14)),
            "heal-region": lambda: Recipe(self.planned, [(90, 5)], faults=self.cut_region(6)),
            "heal-quiet": lambda: Recipe(self.planned, [(34, 3)], tail_s=90, faults=self.cut_region(60)),
            "blackout": self.blackout,
        }

    def faults(self) -> Recipes:
        return {
            "console-dies-20": lambda: self.consoles_fail(20),
            "eleven-die": lambda: Recipe(self.planned, TEN_A_SECOND, faults=fault(40, "crash", range(2, CONSOLES + 1))),
            "refill-node": lambda: Recipe(self.planned, [(210, 5)], faults=self.jam_one_node(120)),
            "refill-region": lambda: Recipe(self.planned, [(180, 5)], faults=self.cut_region(60)),
            "fire": self.fire,
        }

    def odd(self) -> Recipes:
        shapes = {"flight-lines": fields.flight_lines, "clusters": fields.clusters, "lake": fields.lake,
                  "ridge": fields.ridge}
        return {
            **{name: partial(self.on_own_field, name, draw) for name, draw in shapes.items()},
            "one-post": lambda: Recipe(self.one_post, TEN_A_SECOND, moves=[]),
            "console-bursts": lambda: Recipe(self.planned, [(120, 3)], bursts=[
                Command(time, 5) for time in range(10, 120, 20) for _ in range(20)]),
            "mixed-sizes": lambda: Recipe(self.planned, TEN_A_SECOND,
                                          sizes=(1, 8, 16, 32, 64, 100, 200, 200, 400, 1024)),
            "short-sizes": lambda: Recipe(self.planned, TEN_A_SECOND, sizes=range(8, 33)),
            "load-jump": lambda: Recipe(self.planned, [(40, 3), (60, 20)], disturbed_s=40),
            "load-fall": lambda: Recipe(self.planned, [(40, 20), (60, 3)], disturbed_s=40),
            "slow-turnaround": lambda: Recipe(self.planned, TEN_A_SECOND, radio=f"{DISC}\nturnaround_us = 1000"),
            "poor-timing": lambda: Recipe(self.planned, TEN_A_SECOND, radio=f"{DISC}\ntiming_error_us = 200"),
            "drive-in": self.drive_in,
            "relays-die": self.relays_die,
        }

    def scaling(self) -> Recipes:
        def planned(count: int, change: Callable[[Field], Field] = lambda field: field) -> Callable[[], Recipe]:
            return lambda: self.on_own_field(f"{count} nodes", lambda rng: change(fields.planned_drop(rng, count)))

        return {
            **{f"nodes-{count}": planned(count) for count in (100, 300, 600, 1000, 3000)},
            **{f"degree-{mean}": planned(NODES, partial(fields.with_neighbours, mean=mean)) for mean in (8, 12, 20)},
            **{f"consoles-{count}": planned(NODES, partial(fields.with_consoles, count=count))
               for count in (1, 4, 12, 32)},
        }

    def missed(self) -> Recipes:
        return {f"missed-{commands}-by-{nodes}": partial(self.commands_missed, commands, nodes)
                for commands in (1, 30) for nodes in (5, 50, 500)}

    def examples(self) -> Recipes:
        return {
            "demo": lambda: Recipe(self.planned, [(60, 10)], warmup_s=60, tail_s=10),
            "small": lambda: Recipe(self.small(), [(30, 3)], warmup_s=40, tail_s=10),
            "small-faults": lambda: Recipe(
                self.small(), [(70, 3)], warmup_s=40, tail_s=20,
                faults=fault(10, "crash", [1], for_s=10) + fault(30, "wipe", [20], for_s=5)
                + fault(45, "partition", self.small().nearest_relay_ids(EAST_EDGE, 6), for_s=8)),
        }

    def small(self) -> Field:
        rng = self.rng("small")
        return connected(lambda: fields.with_consoles(fields.planned_drop(rng, 30), 3))

    def on_own_field(self, name: str, draw: Callable[[Random], Field]) -> Recipe:
        return Recipe(connected(partial(draw, self.rng(name))), TEN_A_SECOND)

    def steady(self, rate: int) -> Recipe:
        if rate <= 10:
            return Recipe(self.planned, [(max(120, 300 // rate), rate)])
        return Recipe(self.planned, [(90, rate)], tail_s=9 * rate)

    def consoles_fail(self, rate: int) -> Recipe:
        return Recipe(self.planned, [(120, rate)], faults=fault(30, "crash", [1]) + fault(60, "crash", [2], for_s=20)
                      + fault(100, "pause", [3], for_s=10))

    def jam_one_node(self, seconds: int) -> str:
        return fault(30, "jam", self.planned.nearest_relay_ids(CENTRE, 1), for_s=seconds)

    def cut_region(self, seconds: int) -> str:
        return fault(30, "partition", self.planned.nearest_relay_ids(EAST_EDGE, 100), for_s=seconds)

    def blackout(self) -> Recipe:
        return Recipe(self.planned, [(150, 5)], tail_s=60,
                      faults=fault(40, "crash", [i for i in range(1, NODES + 1) if i % 50 > 1], for_s=10)
                      + fault(40, "wipe", range(50, NODES + 1, 50), for_s=10)
                      + fault(40, "rollback", range(1, NODES + 1, 50), for_s=10, age_s=20))

    def fire(self) -> Recipe:
        """It takes a third of the relays over three minutes, from one edge."""
        burnt = self.planned.nearest_relay_ids(EAST_EDGE, NODES // 3)
        return Recipe(self.planned, [(240, 5)], faults="".join(
            fault(round(30 + 180 * first / len(burnt)), "crash", burnt[first:first + 5])
            for first in range(0, len(burnt), 5)))

    def commands_missed(self, commands: int, nodes: int) -> Recipe:
        """Some nodes are deaf to a run of commands. The field is so large that the order goes on without them."""
        rng = self.rng("missed")
        field = fields.with_consoles_at(rng, connected(lambda: fields.planned_drop(rng, 1500)), (-4500, 0))
        times = [10 + number / 5 for number in range(commands)]
        return Recipe(field, [], bursts=[Command(time, 1) for time in times], moves=[], tail_s=60,
                      faults=fault(9, "jam", field.nearest_relay_ids((5500, 0), nodes), for_s=round(times[-1]) - 5))

    def drive_in(self) -> Recipe:
        """The busiest console drives 1.5 km to the post where all the others work."""
        start = (POST[0] + 1500, POST[1])
        field = replace(self.one_post, places=[start, *self.one_post.places[1:]])
        arrival_s = 60
        return Recipe(field, TEN_A_SECOND, moves=[(arrival_s, 1, POST)], disturbed_s=arrival_s)

    def relays_die(self) -> Recipe:
        relays = self.planned.relays
        dead = [i + 1 for i in self.rng("deaths").sample(relays, len(relays) // 10)]
        return Recipe(self.planned, PEAK, faults=fault(MID_PEAK_S, "crash", dead), disturbed_s=MID_PEAK_S)
