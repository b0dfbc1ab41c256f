"""The runs behind docs/maintainers/performance.md, the file that keeps their figures, and the page's table."""

import csv
import math
from collections.abc import Callable, Mapping
from pathlib import Path
from statistics import median

from harness.results import MORE_IS_BETTER, figures_of, meets
from harness.runs import OUT_OF_TIME, Run
from harness.suites import INCIDENT_TARGETS, ROWS, SUITES

SEEDS = [440001, 440002, 440003]
OURS = "emberline"
BASELINES = {"mpl": "MPL", "mpl-busy": "MPL, set for load", "flood": "flooding"}
INCIDENTS = [row.name for row in SUITES["incidents"][:24]]
LARGE = [row.name for row in SUITES["large"][:8]]
LOADS = {"steady-1": 1, "steady-3": 3, "steady-10": 10, "steady-30": 30}
BESIDE_BASELINES = [*LOADS, "peak", "idle", "fades-3", "rolling", "cut-at-peak", "line50-2"]
PLAIN_RADIOS = ("disc", "bursty")
FIGURES = {"p99": "p99", "cost": "cost", "calm": "calm p99", "urgent": "p99 of urgent commands",
           "confirm": "p99 of confirmation", "gap": "p99 of the gap", "bystanders": "bystanders' p99",
           "goodput": "goodput", "stall": "stall", "catch_up": "catch-up", "resume": "resume",
           "refill_rate": "entries refilled a second", "frame_rate": "frames a node a second"}
COLUMNS = ["scenario", "contender", "seed", "outcome", "radio", "unconfirmed", *FIGURES]

# What each scenario is, and its figures with the channel's limit, where that is known.
SCENARIOS: dict[str, tuple[str, dict[str, str]]] = {
    "steady-1": ("", {"p99": "0.11", "cost": ""}),
    "steady-3": ("", {"p99": "0.11", "cost": ""}),
    "steady-10": ("", {"p99": "0.11", "cost": ""}),
    "steady-30": ("", {"p99": "0.11", "goodput": "50", "cost": ""}),
    "peak": ("30 a second for 10 s, amid 3", {"p99": "0.11", "cost": ""}),
    "idle": ("a command in 50 s", {"p99": "0.11", "frame_rate": ""}),
    "urgent-1": ("one in 20 is urgent", {"urgent": "0.11", "cost": ""}),
    "targeted-3": ("each to one unit", {"confirm": "", "cost": ""}),
    "thousand-10": ("1,000 nodes", {"p99": "", "cost": ""}),
    "fades-3": ("losses in spells of 1 s", {"p99": "", "cost": ""}),
    "sinr-5": ("weak links", {"p99": "", "cost": ""}),
    "steady-60": ("overload", {"goodput": "50"}),
    "sinr-30": ("overload on weak links", {"goodput": "25"}),
    "hilltop-40": ("overload under a hill", {"goodput": "32"}),
    "neck-20": ("a fire spares one chain of relays", {"goodput": "27"}),
    "console-dies": ("at 10 a second", {"stall": "", "cost": ""}),
    "cut-at-peak": ("100 nodes, for 10 s", {"catch_up": "", "bystanders": "", "cost": ""}),
    "heal-region": ("100 nodes, for 6 s", {"catch_up": "", "bystanders": "", "cost": ""}),
    "cut-long": ("100 nodes, for 300 s", {"refill_rate": ""}),
    "quarter-restarts": ("", {"catch_up": "", "cost": ""}),
    "rolling": ("a relay restarts each second", {"p99": "", "cost": ""}),
    "blackout": ("all lose power", {"resume": "", "cost": ""}),
    "power-cuts": ("three of those", {"resume": ""}),
    "line50-2": ("50 km", {"p99": "0.8", "cost": ""}),
    "line50-10": ("", {"p99": "0.8"}),
    "line50-blackout": ("", {"resume": ""}),
    "ring100-2": ("100 km round", {"p99": "0.8", "cost": ""}),
    "line100-2": ("100 km", {"p99": "1.6", "cost": ""}),
    "zones-3": ("each to a zone of 49", {"gap": "", "cost": ""}),
    "slow-zones-3": ("units act in 2 to 4 s", {"gap": "", "cost": ""}),
    "strewn-3": ("zones strewn over the field", {"gap": ""}),
    "all-once": ("single commands to all", {"gap": ""}),
    "zones-10": ("", {"gap": ""}),
    "zones-25": ("", {"gap": ""}),
}

Record = dict[str, str]  # one run, by COLUMNS


def record_of(run: Run) -> Record:
    record = {"scenario": run.row.name, "contender": run.contender.name, "seed": str(run.seed),
              "radio": (run.about["drawn"] or {}).get("radio", "")}
    if not run.report:
        return record | {"outcome": "timed out" if run.error == OUT_OF_TIME else "crashed"}
    figures = figures_of(run, run.report, None)
    outcome = "wrong" if not run.report["safe"] else "unfinished" if run.report["first_late"] else "finished"
    return record | {"outcome": outcome, "unconfirmed": str(run.report["commands"]["unconfirmed"]),
                     **{name: f"{figures[name]:.3g}" for name in FIGURES if name in figures}}


def write_records(file: Path, records: list[Record]) -> None:
    with file.open("w", newline="") as stream:
        writer = csv.DictWriter(stream, COLUMNS, lineterminator="\n")
        writer.writeheader()
        writer.writerows(sorted(records, key=lambda record: (record["contender"], record["scenario"], record["seed"])))


def read_records(file: Path) -> list[Record]:
    with file.open(newline="") as stream:
        return list(csv.DictReader(stream))


def runs_of(records: list[Record], contender: str, scenarios: list[str]) -> list[Record]:
    return [record for record in records if record["contender"] == contender and record["scenario"] in scenarios]


def values_of(runs: list[Record], figure: str) -> list[float]:
    """In rising order. A run that gave no figure counts as infinitely bad."""
    return sorted(float(run[figure] or (0 if figure in MORE_IS_BETTER else math.inf)) for run in runs)


def shown(value: float, figure: str) -> str:
    if value == math.inf:
        return "never"
    return f"{value:.3f}" if figure in ("cost", "frame_rate") and value < 1 else f"{value:.{1 + (value < 10)}f}"


def failures_in(runs: list[Record]) -> list[str]:
    outcomes = [run["outcome"] for run in runs if run["outcome"] != "finished"]
    return [f"{outcomes.count(outcome)} {outcome}" for outcome in sorted(set(outcomes))]


def span(runs: list[Record], figure: str) -> str:
    values = values_of([run for run in runs if run["outcome"] == "finished"], figure)
    ends = " to ".join(dict.fromkeys(shown(value, figure) for value in values[:1] + values[-1:]))
    return "; ".join(filter(None, [ends, *failures_in(runs)]))


def line(records: list[Record], labels: list[str], scenarios: list[str], cell: Callable[[list[Record]], str],
         required: float | None = None, missed: bool = False, limit: str = "") -> list[str]:
    ours, *theirs = (cell(runs) if (runs := runs_of(records, name, scenarios)) else "" for name in (OURS, *BASELINES))
    return [*labels, f"**{ours}**" if missed else ours, "" if required is None else f"{required:g}", limit, *theirs]


def scenario_lines(records: list[Record], name: str) -> list[list[str]]:
    about, limits = SCENARIOS[name]
    bounds = {target.figure: target.required for target in ROWS[name].targets}
    ours = runs_of(records, OURS, [name])
    lines: list[list[str]] = []
    for figure, limit in limits.items():
        bound, values = bounds.get(figure), values_of(ours, figure)
        label = "" if lines else ": ".join(filter(None, [f"`{name}`", about]))
        missed = bool(failures_in(ours)) or not all(bound is None or meets(figure, value, bound) for value in values)
        lines.append(line(records, [label, FIGURES[figure]], [name], lambda runs: span(runs, figure), bound, missed,
                          limit))
    return lines


def ninth_decile(values: list[float]) -> float:
    return values[math.ceil(len(values) * 9 / 10) - 1]


def drawn_lines(records: list[Record], title: str, scenarios: list[str],
                targets: Mapping[str, float]) -> list[list[str]]:
    ours = runs_of(records, OURS, scenarios)

    def ranked(label: str, figure: str, pick: Callable[[list[float]], float], target: str) -> list[str]:
        def cell(runs: list[Record]) -> str:
            value = pick(values_of(runs, figure))
            is_unknown = value == math.inf and not any(run[figure] == "inf" for run in runs)
            return "unknown" if is_unknown else shown(value, figure)
        bound = targets.get(target)
        return line(records, ["", label], scenarios, cell, bound,
                    bound is not None and pick(values_of(ours, figure)) > bound)

    def counted(label: str, counts: Callable[[Record], bool], radios: tuple[str, ...] = ()) -> list[str]:
        def cell(runs: list[Record]) -> str:
            among = [run for run in runs if run["cost"] and (not radios or run["radio"] in radios)]
            return f"{sum(map(counts, among))} of {len(among)}"
        return line(records, ["", label], scenarios, cell, 0, not cell(ours).startswith("0 "))

    def is_dear(run: Record) -> bool:
        return float(run["cost"]) > 0.6

    return [line(records, [f"{len(ours)} {title}", "did not finish"], scenarios,
                 lambda runs: "; ".join(failures_in(runs)) or "0", 0, bool(failures_in(ours))),
            ranked("calm p99, median", "calm", median, "median p99"),
            ranked("in nine of ten", "calm", ninth_decile, "nine in ten"),
            ranked("worst", "calm", max, "worst"),
            ranked("cost, median", "cost", median, "median cost"),
            counted("cost over 0.6", is_dear),
            *([counted("on `disc` or `bursty` alone", is_dear, PLAIN_RADIOS)]
              if any(run["radio"] not in PLAIN_RADIOS for run in ours) else []),
            counted("left a command unconfirmed", lambda run: run["unconfirmed"] != "0")]


def table_of(records: list[Record]) -> str:
    heading = ["scenario", "figure", "Emberline", "required", "limit", *BASELINES.values()]
    lines = [heading, ["---"] * len(heading), *drawn_lines(records, "incidents", INCIDENTS, INCIDENT_TARGETS),
             *(each for name in SCENARIOS for each in scenario_lines(records, name)),
             *drawn_lines(records, "large incidents", LARGE, {})]
    return "".join(f"| {' | '.join(cells)} |\n" for cells in lines)
