"""Checks Emberline's promises from outside, with real processes, clients and faults. See docs/maintainers/audit.md."""

import argparse
import os
import resource
import shutil
import signal
import sys
import tempfile
from dataclasses import asdict, replace
from pathlib import Path

from .faults import VOTER_DISKS_MAX
from .figures import catch_up, cost
from .history import History
from .judge import describe, judge
from .plan import Settings
from .processes import ANY_PORT
from .record import read_records
from .run import Placement, Run, prepare

SETTING_HELP = {
    "seed": "decides the field, the load and the faults",
    "nodes": "at least 13 more than the consoles",
    "consoles": "how many of the nodes are consoles",
    "seconds": "real time for which load and faults last",
    "rate": "commands a real second",
    "fault_gap_s": "mean real time between faults, and their mean length",
    "speed": "the most mesh seconds to a real second",
}


def settings_from(options: argparse.Namespace) -> Settings:
    return Settings(**{name: getattr(options, name) for name in SETTING_HELP})


def judge_folders(folders: list[Path]) -> tuple[bool, set[str]]:
    """Whether every answer was right, and the figures that missed their promise."""
    history = History(read_records(folder / "record.jsonl" for folder in folders))
    verdicts, figures = judge(history), [*catch_up(history), cost(history)]
    print(describe(history, verdicts, figures), flush=True)
    return not any(verdict.violations for verdict in verdicts), {each.name for each in figures if each.is_missed}


def run_seeds(options: argparse.Namespace) -> bool:
    failed = []
    missed: set[str] = set()
    for seed in range(options.seed, options.seed + options.seeds):
        options.out.mkdir(parents=True, exist_ok=True)
        folder = Path(tempfile.mkdtemp(prefix=f"seed-{seed}-", dir=options.out)).resolve()
        print(f"Playing seed {seed} in {folder}", flush=True)
        prepare(options.program, replace(settings_from(options), seed=seed), folder / "field")
        placement = Placement(
            options.program, folder / "field", folder / "data", folder, range(1, options.nodes + 1), ANY_PORT,
            runs_medium=True, voter_disks=VOTER_DISKS_MAX, patience_s=options.patience_s,
        )
        with Run(placement) as run:
            run.play()
        is_right, misses = judge_folders([folder])
        missed |= misses
        if not is_right:
            failed.append(seed)
        elif not options.keep:
            shutil.rmtree(folder)
    if failed:
        print(f"FAILED: seeds {failed}, whose folders are kept")
    elif missed:
        print(f"MISSED the promised {' and '.join(sorted(missed))}, a known issue. No other promise was broken.")
    else:
        print("No promise was broken.")
    return not failed


def prepare_field(options: argparse.Namespace) -> bool:
    prepare(options.program, settings_from(options), options.field.resolve())
    return True


def run_part(options: argparse.Namespace) -> bool:
    placement = Placement(
        options.program, options.field, options.data, options.out, range(options.first, options.last + 1),
        options.medium, options.runs_medium, options.voter_disks, options.patience_s, options.start_at,
        options.replacement,
    )
    with Run(placement) as run:
        run.play()
        print("This part has finished. Its nodes serve the others until it is ended.", flush=True)
        signal.pause()
    return True


def make_parser() -> argparse.ArgumentParser:
    program = argparse.ArgumentParser(add_help=False)
    program.add_argument("--program", type=lambda text: Path(text).resolve(), help="default: $EMBERLINE, or the build",
                         default=os.environ.get("EMBERLINE", "build/release/emberline"))
    settings = argparse.ArgumentParser(add_help=False)
    for name, default in asdict(Settings()).items():
        settings.add_argument(f"--{name.replace('_', '-')}", type=Settings.__annotations__[name], default=default,
                              help=f"{SETTING_HELP[name]} (%(default)s)")
    patience = argparse.ArgumentParser(add_help=False)
    patience.add_argument("--patience-s", type=float, default=600, help="real time allowed for healing (%(default)s)")

    parser = argparse.ArgumentParser(prog="python3 -m tests.audit", description=__doc__)
    verbs = parser.add_subparsers(required=True)
    verb = verbs.add_parser("run", parents=[program, settings, patience], help="play and judge on this machine")
    verb.add_argument("--seeds", type=int, default=1, help="how many seeds to play, one after another")
    verb.add_argument("--out", type=Path, default=Path("out/audit"))
    verb.add_argument("--keep", action="store_true", help="keep the folders of runs that pass too")
    verb.set_defaults(act=run_seeds)

    verb = verbs.add_parser("prepare", parents=[program, settings], help="write a field for several machines")
    verb.add_argument("field", type=Path)
    verb.set_defaults(act=prepare_field)

    verb = verbs.add_parser("part", parents=[program, patience], help="play one machine's nodes")
    verb.add_argument("field", type=Path, help="this machine's copy of the prepared folder")
    verb.add_argument("--first", type=int, required=True, help="its first node")
    verb.add_argument("--last", type=int, required=True, help="its last node")
    verb.add_argument("--medium", required=True, metavar="HOST:PORT")
    verb.add_argument("--runs-medium", action="store_true", help="this part starts the medium there, and kills it")
    verb.add_argument("--start-at", type=float, required=True, help="Unix time of the first load, alike for all parts")
    verb.add_argument("--data", type=Path, required=True, help="for the nodes' data folders")
    verb.add_argument("--out", type=Path, required=True, help="for the record")
    verb.add_argument("--voter-disks", type=int, default=0, help="voters that this part may wipe or roll back")
    verb.add_argument("--replacement", action="store_true", help="start with empty disks and no founder's entries")
    verb.set_defaults(act=run_part)

    verb = verbs.add_parser("judge", help="judge the merged records of a run")
    verb.add_argument("folders", type=Path, nargs="+")
    verb.set_defaults(act=lambda options: judge_folders(options.folders)[0])
    return parser


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that it too ends every node.
    files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[1]  # Each node and each waiting sender takes some.
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    arguments = make_parser().parse_args()
    try:
        sys.exit(0 if arguments.act(arguments) else 1)
    except KeyboardInterrupt:
        sys.exit(130)
