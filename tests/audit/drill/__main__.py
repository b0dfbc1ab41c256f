"""Checks what real gates and sirens do, under changes of the roster and faults. See docs/maintainers/audit.md."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from ..judge import verdicts_on
from ..plan import Settings
from ..record import read_records
from .promises import PROMISES, Past
from .scenes import Drill
from .site import FOUNDING, Site


def play(options: argparse.Namespace, seed: int) -> bool:
    options.out.mkdir(parents=True, exist_ok=True)
    folder = Path(tempfile.mkdtemp(prefix=f"seed-{seed}-", dir=options.out)).resolve()
    settings = Settings(seed, nodes=Settings.consoles + len(FOUNDING) + options.rounds, seconds=3600, fault_gap_s=10)
    with Site(options.program.resolve(), settings, folder) as site:
        Drill(site, options.flood, options.patience_s).play(options.rounds)
    past = Past(read_records([site.record]))
    verdicts = verdicts_on(past, PROMISES)
    print(f"Seed {seed}, in {folder}: {len(past.commands)} commands, {len(past.all['move'])} moves", *verdicts,
          sep="\n", flush=True)
    is_right = not any(verdict.violations for verdict in verdicts)
    if is_right and not options.keep:
        shutil.rmtree(folder)
    return is_right


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that it too ends every process.
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit.drill", description=__doc__)
    parser.add_argument("--program", type=Path, default=os.environ.get("EMBERLINE", "build/release/emberline"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=1, help="how many seeds to play")
    parser.add_argument("--rounds", type=int, default=1, help="how often each scene is played (%(default)s)")
    parser.add_argument("--flood", type=int, default=4200, help="commands before the last retries (%(default)s)")
    parser.add_argument("--patience-s", type=float, default=300, help="half of what a scene may take (%(default)s)")
    parser.add_argument("--out", type=Path, default=Path("out/drill"))
    parser.add_argument("--keep", action="store_true", help="keep the folders of runs that pass too")
    arguments = parser.parse_args()
    results = [play(arguments, seed) for seed in range(arguments.seed, arguments.seed + arguments.seeds)]
    sys.exit(0 if all(results) else 1)
