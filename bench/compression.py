#!/usr/bin/env python3
"""Play a scenario with realistic commands in place of its random bytes, with and without a dictionary.
The samples are of another incident than the commands.

example: bench/compression.py peak --seeds 1,2 --zone-size 3
"""

import argparse
import csv
import json
import os
import random
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.results import number
from harness.runs import REPOSITORY
from harness.tables import Table, shown
from run import BUILD, seed_list

FORMS = ("random", "plain", "compressed")
SAMPLE_COUNT = 50
ROADS = "Quarry Orchard Summit Laurel Mission Canyon Reservoir Foothill Madrone Tanoak Lookout Vineyard".split()
CAUSES = ("spotting across the line", "tree over the road", "convoy coming through", "smoke too thick", "order lifted")


def incident(seed: int, count: int) -> list[str]:
    """Commands of about 175 bytes, each with a fresh UUID, and with a day, a place and roads of their own."""
    draw = random.Random(seed)
    day = f"2027-{draw.randint(5, 10):02}-{draw.randint(1, 28):02}"
    latitude, longitude = draw.uniform(34, 46), draw.uniform(-122, -108)
    roads = [f"{name} {draw.choice(['Road', 'Grade', 'Lane'])}" for name in draw.sample(ROADS, 6)]

    def command() -> str:
        kinds: list[dict[str, object]] = [
            {"gate": draw.choice(["open", "close"]), "road": draw.choice(roads), "cause": draw.choice(CAUSES)},
            {"siren": draw.choice(["wail", "whoop", "off"]), "seconds": draw.randrange(10, 300), "repeats": 3,
             "area": draw.choice(roads)},
            {"survey": draw.randrange(500), "aircraft": draw.randrange(40), "height_m": draw.randrange(30, 120),
             "camera": draw.choice(["thermal", "colour"])}]
        details = draw.choice(kinds)
        return json.dumps({
            "id": str(uuid.UUID(int=draw.getrandbits(128), version=4)), **details,
            "at": [round(degrees + draw.uniform(-0.04, 0.04), 5) for degrees in (latitude, longitude)],
            "issued": f"{day}T15:{draw.randrange(60):02}:{draw.randrange(60):02}Z", "by": draw.randrange(12)},
            separators=(",", ":"))

    return [command() for _ in range(count)]


def add_column(path: Path, name: str, cells: list[str]) -> None:
    header, *rows = csv.reader(path.read_text().splitlines())
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([[*header, name], *([*row, cell] for row, cell in zip(rows, cells))])


def address_to_zones(folder: Path, size: int, seed: int) -> None:
    relays = [row["role"] == "relay" for row in csv.DictReader((folder / "nodes.csv").read_text().splitlines())]
    zones = [f"z{place // size}" if is_relay else "" for place, is_relay in enumerate(relays)]
    add_column(folder / "nodes.csv", "zone", zones)
    chosen = random.Random(seed).choices(sorted(set(zones) - {""}), k=command_count(folder))
    add_column(folder / "commands.csv", "targets", [f"zone:{zone}" for zone in chosen])


def command_count(folder: Path) -> int:
    return len((folder / "commands.csv").read_text().splitlines()) - 1


def play(args: argparse.Namespace, seed: int, form: str) -> list[str]:
    parent = args.out / f"{seed}-{form}"
    subprocess.run([sys.executable, REPOSITORY / "scenarios/make.py", parent, args.scenario, f"--seed={seed}"],
                   check=True, stdout=subprocess.DEVNULL)
    folder = parent / args.scenario
    if args.zone_size:
        address_to_zones(folder, args.zone_size, seed)
    files = {"texts": args.texts.read_text() if args.texts else "\n".join(incident(seed, command_count(folder))),
             "samples": args.samples.read_text() if args.samples else "\n".join(incident(seed + 1000, SAMPLE_COUNT))}
    settings = folder / "scenario.toml"
    for key in list(files)[:FORMS.index(form)]:
        (folder / f"{key}.txt").write_text(files[key])
        settings.write_text(settings.read_text().replace("[load]\n", f'[load]\n{key} = "{key}.txt"\n'))
    run = subprocess.run([args.program, "sim", folder, "--json"], capture_output=True, text=True)
    report = json.loads(run.stdout or "{}")
    if "promises" not in report:
        sys.exit(f"{folder}: {run.stdout or run.stderr}")
    figures = (report["everywhere_s"]["p50"], report["everywhere_s"]["p99"], report["confirm_s"]["p99"], report["cost"])
    return [str(seed), form, *(shown(number(figure)) for figure in figures),
            ", ".join(each["name"] for each in report["promises"] if each["verdict"] in ("missed", "broken"))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("scenario", help="a name that scenarios/make.py knows, whose commands have no targets")
    add("--seeds", type=seed_list, default=[101, 102, 103], metavar="A,B", help="default: 101,102,103")
    add("--zone-size", type=int, metavar="N", help="send each command to a zone of N units, which confirm it")
    add("--texts", type=Path, metavar="FILE", help="your own commands, one on each line")
    add("--samples", type=Path, metavar="FILE", help="your own samples")
    add("-j", "--jobs", type=int, default=len(os.sched_getaffinity(0)), help="runs at once (default: one a core)")
    add("--program", default=str(BUILD / "emberline"), metavar="PATH")
    add("--out", type=Path, default=REPOSITORY / "out/compression", help="for the scenarios")
    args = parser.parse_args()
    with ThreadPoolExecutor(max(1, args.jobs)) as pool:
        lines = list(pool.map(lambda run: play(args, *run), [(seed, form) for seed in args.seeds for form in FORMS]))
    print(Table(args.scenario, ["seed", "commands", "p50 s", "p99 s", "confirmed s", "cost", "missed"], lines).text())


if __name__ == "__main__":
    main()
