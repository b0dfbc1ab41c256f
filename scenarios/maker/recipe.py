"""One scenario before its traffic is drawn, and how it is written out."""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from random import Random

from maker.fields import Field, Waypoint, drives

Step = tuple[float, float]  # seconds, commands a second
Command = tuple[float, int, int]  # time, console, bytes

COMMAND_BYTES = 200
DISC = 'model = "disc"\nloss = 0.3'


@dataclass(frozen=True)
class Recipe:
    field: Field
    steps: list[Step]
    radio: str = DISC
    senders: int | None = None  # only the first so many consoles send
    sizes: Sequence[int] = (COMMAND_BYTES,)
    bursts: Sequence[Command] = ()  # on top of the steps
    moves: list[Waypoint] | None = None  # in place of the usual drives
    faults: str = ""
    tail_s: float = 30
    warmup_s: float = 120
    disturbed_s: float | None = None  # from when a benchmark times the return to the usual latency


def fault(at_s: float, kind: str, nodes: Sequence[int], **more: float) -> str:
    extra = "".join(f"{key} = {value}\n" for key, value in more.items())
    return f'\n[[fault]]\nat_s = {at_s}\n{extra}kind = "{kind}"\nnodes = {sorted(nodes)}\n'


def commands(rng: Random, recipe: Recipe) -> list[Command]:
    """Poisson arrivals for each step; console k gets a share of 1/k."""
    ids = range(1, (recipe.senders or recipe.field.consoles) + 1)
    shares = [1 / k for k in ids]
    arrivals, start = [], 0.0
    for seconds, rate in recipe.steps:
        time = start + rng.expovariate(rate)
        while time < start + seconds:
            arrivals.append((time, rng.choices(ids, shares)[0]))
            time += rng.expovariate(rate)
        start += seconds
    return sorted([*((time, console, rng.choice(recipe.sizes)) for time, console in arrivals), *recipe.bursts])


def write(folder: Path, seed: int, recipe: Recipe) -> None:
    rng = Random(f"{seed} {folder.name}")
    field = recipe.field
    duration_s = sum(seconds for seconds, _ in recipe.steps) + recipe.tail_s
    moves = drives(rng, field, duration_s) if recipe.moves is None else recipe.moves
    files = {
        "nodes.csv": ["id,role,x_m,y_m", *(f"{i + 1},{'relay' if i in field.relays else 'console'},{x:.1f},{y:.1f}"
                                           for i, (x, y) in enumerate(field.places))],
        "moves.csv": ["t_s,id,x_m,y_m", *(f"{time:.1f},{node},{x:.1f},{y:.1f}" for time, node, (x, y) in moves)],
        "commands.csv": ["t_s,console,bytes", *(f"{time:.3f},{console},{size}"
                                                for time, console, size in commands(rng, recipe))],
        "scenario.toml": [
            f"seed = {seed}\nwarmup_s = {recipe.warmup_s}\nduration_s = {duration_s}\n",
            f"[radio]\n{recipe.radio}\nrange_m = {field.range_m}\n",
            '[field]\nnodes = "nodes.csv"\nmoves = "moves.csv"\n',
            f'[load]\ncommands = "commands.csv"\n{recipe.faults}',
        ],
        "about.json": [json.dumps({"hops": field.hops_wide(), "disturbed_s": recipe.disturbed_s})],
    }
    folder.mkdir(parents=True, exist_ok=True)
    for name, lines in files.items():
        (folder / name).write_text("\n".join(lines) + "\n")
