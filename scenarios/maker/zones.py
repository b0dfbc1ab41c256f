"""Commands to zones, which every member confirms."""

import math
from collections.abc import Callable
from dataclasses import replace
from random import Random
from typing import Any

from maker.fields import EAST_EDGE, Field
from maker.recipe import SINR, Command, Recipe, Recipes, Step, fault

ZONES = 12
FEW = 10  # of a block's relays are gates
COMMAND_BYTES = 120  # with its zone and its signature, it fills a frame
THREE: list[Step] = [(60, 3)]
SLOW = (2, 4)


def parts(ids: list[int], count: int) -> list[list[int]]:
    return [ids[len(ids) * part // count:len(ids) * (part + 1) // count] for part in range(count)]


def zones_of(rng: Random, field: Field) -> dict[str, list[int]]:
    """Each relay is in a zone of every shape, so that all scenarios share a warm-up."""
    ids = list(field.relay_ids)
    places = dict(zip(field.ids, field.places))
    blocks = [block for column in parts(sorted(ids, key=lambda node: places[node]), 3)
              for block in parts(sorted(column, key=lambda node: places[node][1]), ZONES // 3)]
    shapes = {"slice": parts(sorted(ids, key=lambda node: math.atan2(*places[node])), ZONES),
              "block": blocks,
              "strewn": parts(rng.sample(ids, len(ids)), ZONES),
              "gates": [rng.sample(block, FEW) for block in blocks]}
    return {"all": ids, **{f"{shape}-{number}": members for shape, zones in shapes.items()
                           for number, members in enumerate(zones)}}


def recipes(planned: Callable[[], Field], seed: int) -> Recipes:
    def to(shape: str, steps: list[Step] = THREE, **more: Any) -> Recipe:
        zones = zones_of(Random(f"{seed} zones"), planned())
        return Recipe(planned(), steps, sizes=[COMMAND_BYTES], zones=zones,
                      addressed=[zone for zone in zones if zone.startswith(shape)], **more)

    def restarts() -> Recipe:
        down = Random(f"{seed} restarts").sample(planned().relay_ids, 60)
        return to("slice", tail_s=90, faults=fault(20, "crash", down, for_s=10))

    def all_once() -> Recipe:
        return replace(to("all", [(100, 0)]), bursts=[
            Command(1 + 20 * number, 1 + number, COMMAND_BYTES, "zone:all") for number in range(5)])

    return {
        "zones-3": lambda: to("slice"),
        "blocks-3": lambda: to("block"),
        "strewn-3": lambda: to("strewn"),
        "slow-zones-3": lambda: to("slice", act_s=SLOW),
        "few-gates-3": lambda: to("gates", act_s=SLOW),
        "zones-10": lambda: to("slice", [(40, 10)], tail_s=45),
        "zones-25": lambda: to("slice", [(30, 25)], tail_s=45),
        "all-once": all_once,
        "all-3": lambda: to("all", [(30, 3)], tail_s=45),
        "zones-restarts": restarts,
        "zones-burn": lambda: to("slice", faults=fault(10, "crash", planned().nearest_relay_ids(EAST_EDGE, 60))),
        "zones-sinr": lambda: to("slice", radio=SINR),
    }
