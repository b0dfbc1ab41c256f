"""One scenario before its traffic is drawn, and how it is written out."""

import json
import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import NamedTuple

from maker.fields import Field, Links, Waypoint, drives, hops_wide

Step = tuple[float, float]  # seconds, commands a second

COMMAND_BYTES = 200
DISC = 'model = "disc"\nloss = 0.3'
SINR = 'model = "sinr"\nloss = [0.1, 0.4]'
PEAK: list[Step] = [(30, 3), (10, 30), (50, 3)]


class Command(NamedTuple):
    time: float
    console: int
    size: int = COMMAND_BYTES
    target: int | str | None = None


@dataclass(frozen=True)
class Recipe:
    field: Field
    steps: list[Step]
    radio: str = DISC
    links: Links | None = None  # in place of the radio and the field's range
    senders: int | None = None  # only the first so many consoles send
    sizes: Sequence[int] = (COMMAND_BYTES,)
    targeted: bool = False  # each of the steps' commands names a relay
    zones: Mapping[str, Sequence[int]] | None = None  # each one's members
    addressed: Sequence[str] = ()  # each of the steps' commands goes to one of these zones
    act_s: tuple[float, float] | None = None  # the least and most that a target takes to act
    urgent_every: int | None = None
    bursts: Sequence[Command] = ()  # on top of the steps
    moves: list[Waypoint] | None = None  # in place of the usual drives
    faults: str = ""
    tail_s: float = 30
    warmup_s: float = 120
    run_seed: int | None = None  # in place of the generator's
    disturbed_s: float | None = None  # from when a benchmark times the return to the usual latency
    drawn: dict[str, str] | None = None  # what chance made of an incident


Recipes = dict[str, Callable[[], Recipe]]


def fault(at_s: float, kind: str, nodes: Iterable[int], **more: float) -> str:
    extra = "".join(f"{key} = {value}\n" for key, value in more.items())
    return f'\n[[fault]]\nat_s = {at_s}\n{extra}kind = "{kind}"\nnodes = {sorted(nodes)}\n'


def commands(rng: Random, recipe: Recipe) -> list[Command]:
    """Poisson arrivals for each step; console k gets a share of 1/k."""
    field = recipe.field
    ids = range(1, (recipe.senders or field.consoles) + 1)
    shares = [1 / k for k in ids]
    targets: list[int | str] = [f"zone:{zone}" for zone in recipe.addressed]
    targets += field.relay_ids if recipe.targeted else []
    arrivals, start = [], 0.0
    for seconds, rate in recipe.steps:
        time = start + rng.expovariate(rate) if rate else math.inf
        while time < start + seconds:
            target = rng.choice(targets) if targets else None
            arrivals.append(Command(time, rng.choices(ids, shares)[0], target=target))
            time += rng.expovariate(rate)
        start += seconds
    sized = [command._replace(size=rng.choice(recipe.sizes)) for command in arrivals]
    return sorted([*sized, *recipe.bursts], key=lambda command: command.time)


def load_table(load: list[Command], urgent_every: int | None) -> list[str]:
    columns = {"t_s": [f"{command.time:.3f}" for command in load],
               "console": [str(command.console) for command in load],
               "bytes": [str(command.size) for command in load]}
    if any(command.target for command in load):
        columns["targets"] = [str(command.target or "") for command in load]
    if urgent_every:
        columns["urgent"] = [str(int(number % urgent_every == 0)) for number in range(1, len(load) + 1)]
    return [",".join(row) for row in [columns, *zip(*columns.values())]]


def write(folder: Path, seed: int, recipe: Recipe) -> None:
    rng = Random(f"{seed} {folder.name}")
    field, links = recipe.field, recipe.links
    duration_s = sum(seconds for seconds, _ in recipe.steps) + recipe.tail_s
    moves = drives(rng, field, duration_s) if recipe.moves is None and not links else recipe.moves or []
    radio = 'links = "links.csv"' if links else f"{recipe.radio}\nrange_m = {field.range_m}"
    acting = f"act_s = {list(recipe.act_s)}\n" if recipe.act_s else ""
    files = {
        "nodes.csv": ["id,role,x_m,y_m", *(f"{i + 1},{'relay' if i in field.relays else 'console'},{x:.1f},{y:.1f}"
                                           for i, (x, y) in enumerate(field.places))],
        "moves.csv": ["t_s,id,x_m,y_m", *(f"{time:.1f},{node},{x:.1f},{y:.1f}" for time, node, (x, y) in moves)],
        "commands.csv": load_table(commands(rng, recipe), recipe.urgent_every),
        "scenario.toml": [
            f"seed = {seed if recipe.run_seed is None else recipe.run_seed}",
            f"warmup_s = {recipe.warmup_s}\nduration_s = {duration_s}\n",
            f"[radio]\n{radio}\n",
            '[field]\nnodes = "nodes.csv"\nmoves = "moves.csv"\n',
            f'[load]\ncommands = "commands.csv"\n{acting}{recipe.faults}',
        ],
        "about.json": [json.dumps({"hops": hops_wide(field, links), "disturbed_s": recipe.disturbed_s,
                                   "drawn": recipe.drawn})],
    }
    if recipe.zones:
        column = ["zones", *(";".join(zone for zone, ids in recipe.zones.items() if node in ids) for node in field.ids)]
        files["nodes.csv"] = [",".join(row) for row in zip(files["nodes.csv"], column)]
    if links:
        files["links.csv"] = ["from,to,loss", *(f"{a},{b},{loss}" for (a, b), loss in sorted(links.items()))]
    folder.mkdir(parents=True, exist_ok=True)
    for name, lines in files.items():
        (folder / name).write_text("\n".join(lines) + "\n")
