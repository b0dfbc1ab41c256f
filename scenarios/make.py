#!/usr/bin/env python3
"""Write benchmark scenarios, a folder each. Each seed draws new fields and traffic: tune on some seeds and
report on others.

example: scenarios/make.py out/scenarios steady-10 odd --seed 7
"""

import argparse
from pathlib import Path

from maker.catalogue import Catalogue
from maker.recipe import write


def main() -> None:
    listing = "\n".join(f"  {group}: {' '.join(recipes)}" for group, recipes in Catalogue(0).groups().items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"groups and their scenarios:\n{listing}",
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path, help="the folder to write into")
    parser.add_argument("names", nargs="*", default=["standard"], help="groups or scenarios (default: standard)")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_intermixed_args()

    groups = Catalogue(args.seed).groups()
    recipes = {name: recipe for group in groups.values() for name, recipe in group.items()}
    names = [name for given in args.names for name in groups.get(given, [given])]
    if unknown := [name for name in names if name not in recipes]:
        parser.error(f"no scenario or group is called {', '.join(unknown)}; --help lists them")
    try:
        for name in names:
            write(args.out / name, args.seed, recipes[name]())
    except OSError as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
