"""Which scenarios each suite runs, and the figures that they must and should reach."""

from dataclasses import dataclass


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
CONSOLE_DIES = row("console-dies", Target("stall", 5, 3), COST)
# No figure is required of the odd fields; the goal is that of the random one.
ODD_P99 = p99(None, 3)

# Beside MPL: how many times better Emberline must be, and should be.
TIMES_BETTER_REQUIRED = 2
TIMES_MORE_GOODPUT_GOAL = 5
LIGHT_LOAD_ROW = "steady-3"
FULL_LOAD_ROW = "steady-30"

SUITES = {
    "air": [
        row("steady-1", p99(3, 1.5), COST),
        row("steady-3", p99(2.5, 1.5), COST),
        row("steady-10", p99(2, 1), COST),
        row("steady-20", p99(3, 2), BUSY_COST),
        row("peak", p99(5, 3), COST),
        row("steady-30", goodput(25, 30), p99(None, 5), BUSY_COST),
        row("steady-60", goodput(22), BUSY_COST),
        row("scatter-10", p99(3, 2), COST),
        row("thousand-10", p99(3, 2), COST),
        row("bursty-10", p99(3, 2), COST),
        row("one-console-30", goodput(15, 25), BUSY_COST),
        row("sinr-5", p99(5, 3), Target("cost", None, 0.6)),
        row("sinr-30", goodput(10, 15)),
        row("idle", Target("slowest", 3, 1.5), Target("frame_rate", 0.1, 0.05)),
        CONSOLE_DIES,
    ],
    "faults": [
        CONSOLE_DIES,
        row("console-dies-20", Target("stall", 5, 3)),
        row("eleven-die", Target("stall", 5, 3)),
        row("heal-node", CATCH_UP, COST),
        row("heal-region", CATCH_UP, COST),
        row("heal-quiet", CATCH_UP),
        row("refill-node", Target("refill_rate", 40)),
        row("refill-region", Target("refill_rate", 12)),
        row("blackout", Target("resume", 30)),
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
}
ROWS = {entry.name: entry for suite in SUITES.values() for entry in suite}


def choose(names: list[str]) -> list[Row]:
    """The named suites and rows, with the calm rows that they refer to. Raises KeyError for an unknown name."""
    rows = [entry for name in names for entry in (SUITES[name] if name in SUITES else [ROWS[name]])]
    return list(dict.fromkeys([*rows, *(ROWS[entry.usual] for entry in rows if entry.usual)]))
