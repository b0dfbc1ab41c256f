"""Draws the published figures as an SVG file."""

import math
from dataclasses import dataclass
from statistics import median

from harness.published import BASELINES, INCIDENTS, LOADS, OURS, Record, failures_in, runs_of, values_of

NAMES = {OURS: "Emberline", **BASELINES}
COLOURS = dict(zip(NAMES, ("#d55e00", "#0072b2", "#56b4e9", "#666666")))
WIDTH, HEIGHT, TOP, LEFT, PITCH = 235, 200, 70, 50, 305  # of a panel, in pixels

Point = tuple[float, float]


def text(x: float, y: float, words: object, anchor: str = "middle", more: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}"{more}>{words}</text>'


def stroke(points: list[Point], colour: str, width: float = 1) -> str:
    path = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    return f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="{width}"/>'


@dataclass(frozen=True)
class Axis:
    label: str
    ticks: tuple[float, ...]
    is_log: bool = True

    def share(self, value: float) -> float:
        low, high, at = (math.log(each) if self.is_log else each for each in (self.ticks[0], self.ticks[-1], value))
        return (at - low) / (high - low)


@dataclass(frozen=True)
class Panel:
    number: int
    title: str
    x: Axis
    y: Axis

    def at(self, x: float, y: float) -> Point:
        return LEFT + PITCH * self.number + WIDTH * self.x.share(x), TOP + HEIGHT * (1 - self.y.share(y))

    def frame(self) -> list[str]:
        left, bottom = self.at(self.x.ticks[0], self.y.ticks[0])
        parts = [text(left + WIDTH / 2, TOP - 30, self.title, more=' font-weight="bold"'),
                 text(left - 25, TOP - 12, self.y.label, "start"), text(left + WIDTH / 2, bottom + 36, self.x.label)]
        for tick in self.y.ticks:
            _, y = self.at(self.x.ticks[0], tick)
            parts += [stroke([(left, y), (left + WIDTH, y)], "#dddddd"), text(left - 8, y + 4, f"{tick:g}", "end")]
        return parts + [text(self.at(tick, self.y.ticks[0])[0], bottom + 18, f"{tick:g}") for tick in self.x.ticks]

    def curve(self, points: list[Point], colour: str, dots: bool) -> list[str]:
        places = [self.at(x, y) for x, y in points]
        return [stroke(places, colour, 2),
                *(f'<circle cx="{x:.1f}" cy="{y:.1f}" r="3" fill="{colour}"/>' for x, y in places if dots)]


def by_load(records: list[Record], contender: str, figure: str) -> list[Point]:
    """The median seed, at each load that every seed finished."""
    return [(rate, median(values_of(runs, figure))) for name, rate in LOADS.items()
            if not failures_in(runs := runs_of(records, contender, [name]))]


def shares_within(records: list[Record], contender: str, panel: Panel) -> list[Point]:
    times = values_of(runs_of(records, contender, INCIDENTS), "calm")
    ends = [panel.x.ticks[0], *(time for time in times if panel.x.ticks[0] < time < panel.x.ticks[-1]),
            panel.x.ticks[-1]]
    return [(at, 100 * sum(time <= start for time in times) / len(times))
            for start, end in zip(ends, ends[1:]) for at in (start, end)] if times else []


def plot_of(records: list[Record]) -> str:
    load = Axis("commands a second", tuple(LOADS.values()))
    delay = Panel(0, "Time to reach all 600 nodes", load, Axis("p99, in seconds", (0, 4, 8, 12), is_log=False))
    cost = Panel(1, "Cost", load, Axis("frames a command and node", (0, 1, 2, 3), is_log=False))
    drawn = Panel(2, "Drawn incidents", Axis("calm p99, in seconds", (1, 3, 10, 30, 100)),
                  Axis("% of incidents within that time", (0, 25, 50, 75, 100), is_log=False))
    parts = [part for panel in (delay, cost, drawn) for part in panel.frame()]
    for place, (contender, name) in reversed(list(enumerate(NAMES.items()))):
        colour, left, bottom = COLOURS[contender], LEFT + 150 * place, TOP + HEIGHT + 62
        parts += [*delay.curve(by_load(records, contender, "p99"), colour, dots=True),
                  *cost.curve(by_load(records, contender, "cost"), colour, dots=True),
                  *drawn.curve(shares_within(records, contender, drawn), colour, dots=False),
                  stroke([(left, bottom - 4), (left + 20, bottom - 4)], colour, 3),
                  text(left + 26, bottom, name, "start")]
    width = LEFT + 2 * PITCH + WIDTH + 20
    parts.append(text(width - 20, TOP + HEIGHT + 62, "A line ends where commands stay undelivered.", "end"))
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 20 {width} {HEIGHT + TOP + 56}" '
                      'font-family="sans-serif" font-size="12" fill="#222222">',
                      '<rect y="20" width="100%" height="100%" fill="white"/>', *parts, "</svg>\n"])
