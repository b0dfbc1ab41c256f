"""Which scenarios each suite runs, and the figures that they must and should reach."""

from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Target:
    figure: str
    required: float | None
    goal: float | None = None


@dataclass(frozen=True)
class Row:
    name: str
    targets: tuple[Target, ...] = ()
    usual: str | None = None  # the calm scenario whose p99 a disturbed one must return to
    folder: Path | None = None  # of a scenario that is given, not drawn: a seed then changes only its luck


def p99(required: float | None, goal: float | None = None) -> Target:
    return Target("p99", required, goal)


def goodput(required: float, goal: float | None = None) -> Target:
    return Target("goodput", required, goal)


def row(name: str, *targets: Target) -> Row:
    return Row(name, targets)


def disturbed(name: str, usual: str) -> Row:
    return Row(name, (Target("recovery", 10), COST), usual)


COST = Target("cost", 0.6)
BUSY_COST = Target("cost", 0.6, 0.35)
CATCH_UP = Target("catch_up", 5)
RESUME = Target("resume", 5)
CONSOLE_DIES = row("console-dies", Target("stall", 2.2), COST)
# No figure is required of the odd fields; the goal is that of the random one.
ODD_P99 = p99(None, 3)

# Beside MPL: how many times better Emberline must be, and should be.
TIMES_BETTER_REQUIRED = 2
TIMES_MORE_GOODPUT_GOAL = 5
LIGHT_LOAD_ROW = "steady-3"
FULL_LOAD_ROW = "steady-30"

# Over all the incidents of a run. The counts are shares of them.
INCIDENT_TARGETS = {"unfinished": 0, "unconfirmed": 0, "median p99": 4, "nine in ten": 8, "median confirm": 8,
                    "worst": 20, "over cost": 0}

SUITES = {
    "air": [
        row("steady-1", p99(4, 2), COST),
        row("steady-3", p99(3, 2), COST),
        row("steady-10", p99(1.7, 1.2), COST),
        row("steady-20", p99(2.5, 2), BUSY_COST),
        row("peak", p99(2.7, 2.5), COST),
        row("steady-30", goodput(29, 30), p99(6), BUSY_COST),
        row("steady-60", goodput(38, 40), BUSY_COST),
        row("scatter-10", p99(3, 2), COST),
        row("thousand-10", p99(3, 2), COST),
        row("bursty-10", p99(3, 2), COST),
        row("one-console-30", goodput(15, 25), BUSY_COST),
        row("sinr-5", p99(3), Target("cost", 0.66)),
        row("sinr-30", goodput(14, 20)),
        row("idle", p99(2, 1.5), Target("frame_rate", 0.1, 0.05)),
        CONSOLE_DIES,
    ],
    "faults": [
        CONSOLE_DIES,
        row("console-dies-20", Target("stall", 5, 3)),
        row("eleven-die", Target("stall", 5, 3)),
        row("heal-node", CATCH_UP, COST),
        row("heal-region", CATCH_UP, Target("bystanders", 5), COST),
        row("heal-quiet", CATCH_UP),
        row("refill-node", Target("refill_rate", 40)),
        row("refill-region", Target("refill_rate", 12)),
        row("blackout", RESUME, COST),
        row("fire", Target("stall", 10)),
    ],
    "odd": [
        *(row(name, ODD_P99, COST) for name in ("flight-lines", "lake", "ridge", "one-post", "short-sizes")),
        row("clusters", ODD_P99),
        row("console-bursts", ODD_P99, COST),
        row("mixed-sizes", ODD_P99),
        row("slow-turnaround"),
        row("poor-timing"),
        disturbed("load-jump", usual="steady-20"),
        disturbed("load-fall", usual="steady-3"),
        disturbed("drive-in", usual="one-post"),
        disturbed("relays-die", usual="steady-3"),
    ],
    "scaling": [
        *(row(f"nodes-{count}", COST) for count in (100, 300, 600, 1000, 3000)),
        *(row(f"degree-{mean}") for mean in (8, 12, 20)),
        *(row(f"consoles-{count}", COST) for count in (1, 4, 12, 32)),
    ],
    "hard": [
        row("hilltop", p99(4), Target("others", 2.5), COST),
        row("hilltop-40", goodput(27)),
        row("neck-20", goodput(15)),
        row("half-deaf", Target("others", 2.5), COST),
        *(row(name, p99(3)) for name in ("carried", "two-hop-yard")),
        row("post-20", p99(5), COST),
        *(row(name, p99(6)) for name in ("camps", "asleep-peak")),
        row("console-loop", p99(6), COST),
        *(row(name, CATCH_UP, COST) for name in ("churn", "quarter-restarts", "rolling")),
        row("newcomer", CATCH_UP),
        row("cut-at-peak", CATCH_UP, Target("bystanders", 6), COST),
        row("cut-long", CATCH_UP, Target("bystanders", 5), Target("refill_rate", 28)),
        row("power-cuts", RESUME),
        row("size220-10", p99(2.2), COST),
        row("size220-peak", p99(7)),
        row("size20-100", p99(3), Target("cost", 0.2)),
        row("size1024-peak", p99(55)),
        row("targeted-3", Target("confirm", 4), COST),
        row("targeted-10", Target("confirm", 4), COST),
        row("urgent-1", Target("urgent", 2.5, 1.5), COST),
        *(row(name, p99(6, 3)) for name in ("crowded-strip", "weak-spur")),
        row("post-peak", p99(6), COST),
        row("slow-card", Target("bystanders", 3), COST),
        *(row(name, COST) for name in ("on-off", "fades-3")),
        row("nodes150-1", COST),
        *(row(name) for name in ("duds", "fire-quiet", "blast")),
    ],
    "zones": [
        *(row(name, Target("gap", 3), Target("cost", 0.75)) for name in ("zones-3", "blocks-3")),
        *(row(name, Target("gap", 5), Target("cost", 0.85)) for name in ("slow-zones-3", "few-gates-3")),
        row("strewn-3", Target("gap", 10)),
        row("all-once", Target("gap", 3)),
        *(row(name, Target("gap", 30)) for name in ("zones-10", "zones-25", "all-3")),
        *(row(name) for name in ("zones-restarts", "zones-burn", "zones-sinr")),
    ],
    "lines": [
        row("line50-2", p99(7, 4.5), Target("cost", 0.7, 0.6)),
        row("line50-10", p99(11, 6.5)),
        row("ring100-2", p99(8, 5), Target("cost", 0.7, 0.6)),
        row("line100-2", p99(14, 9), Target("cost", 0.8, 0.6)),
        row("line50-blackout", Target("resume", 60, 30)),
    ],
    "incidents": [row(f"incident-{number:02}") for number in range(1, 41)],
    "short": [row(f"short-{number:02}") for number in range(1, 17)],
    "large": [row(f"large-{number:02}") for number in range(1, 17)],
    "full-size": [row(f"full-size-{number:02}") for number in range(1, 4)],
    "bands": [row(f"band-{number:02}") for number in range(1, 17)],
}
ROWS = {entry.name: entry for suite in SUITES.values() for entry in suite}


def rows_named(name: str) -> list[Row]:
    if name in SUITES or name in ROWS:
        return SUITES.get(name) or [ROWS[name]]
    folders = sorted(file.parent for file in Path(name).rglob("scenario.toml"))
    if not folders:
        raise KeyError(name)
    return [Row(str(folder), folder=folder) for folder in folders]


def choose(names: list[str]) -> list[Row]:
    """The named suites, rows and folders of scenarios, with the calm rows that they refer to. Raises KeyError."""
    rows = [entry for name in names for entry in rows_named(name)]
    return list(dict.fromkeys([*rows, *(ROWS[entry.usual] for entry in rows if entry.usual)]))
