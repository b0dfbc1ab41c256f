"""Lays results out as tables, in plain text or Markdown."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from statistics import fmean

from harness.incidents import distributions_of
from harness.results import MORE_IS_BETTER, Result, number
from harness.suites import (FULL_LOAD_ROW, INCIDENT_TARGETS, LIGHT_LOAD_ROW, TIMES_BETTER_REQUIRED,
                            TIMES_MORE_GOODPUT_GOAL, Target)

MAIN_FIGURES = ("p50", "p99", "goodput", "cost", "air_cost")
DECIMALS = {"goodput": 1, "refill_rate": 1, "cost": 3, "air_cost": 3, "frame_rate": 3}
WAITING_STEPS = ("stamped", "accepted", "first_delivery")
LAST_NODES_SHOWN = 3


@dataclass(frozen=True)
class Table:
    title: str
    heading: list[str]
    lines: list[list[str]]

    def text(self) -> str:
        lines = [self.heading, *self.lines]
        widths = [max(map(len, column)) for column in zip(*lines)]
        return "\n".join([self.title, *("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)])

    def markdown(self) -> str:
        lines = [self.heading, ["---"] * len(self.heading), *self.lines]
        return "\n".join([f"### {self.title}", "", *(f"| {' | '.join(line)} |" for line in lines)])


def shown(value: float, figure: str = "") -> str:
    return f"{value:.{DECIMALS.get(figure, 2)}f}"


def worst_and_mean(result: Result, figure: str) -> str:
    worst = shown(result.worst(figure), figure)
    return worst if len(result.runs) == 1 else f"{worst} ({shown(result.mean(figure), figure)})"


def target_text(result: Result, target: Target) -> str:
    value = "" if target.figure in MAIN_FIGURES else " " + shown(result.worst(target.figure), target.figure)
    bounds = "/".join("-" if bound is None else f"{bound:g}" for bound in (target.required, target.goal))
    mark = "" if result.reaches(target, target.required) else "!"
    return f"{mark}{target.figure}{value} {'>=' if target.figure in MORE_IS_BETTER else '<='} {bounds.rstrip('/-')}"


def figures_table(results: list[Result]) -> Table:
    lines = []
    for result in results:
        judged = not result.contender.is_baseline
        targets = [*(target_text(result, target) for target in result.row.targets),
                   *(f"!{name}" for name in result.missed_promises())]
        lines.append([result.row.name, result.contender.name, str(max(run.about["hops"] for run in result.runs)),
                      *(worst_and_mean(result, figure) for figure in MAIN_FIGURES),
                      result.verdict() if judged or result.problems() else "",
                      ", ".join(targets) if judged else ""])
    return Table("Worst seed (and mean). Targets are required/goal, and ! marks a miss",
                 ["scenario", "contender", "hops", "p50 s", "p99 s", "goodput", "cost", "air cost", "", "targets"],
                 lines)


def mean_of(values: Iterable[float | None], figure: str = "") -> str:
    return shown(fmean(map(number, values)), figure)


def airtime_table(results: list[Result]) -> Table:
    purposes = list(results[0].reports()[0]["airtime"])
    lines = []
    for result in results:
        airtimes = [report["airtime"] for report in result.reports()]
        fates = {fate: sum(air[fate] for airtime in airtimes for air in airtime.values())
                 for fate in ("arrived", "collided", "lost", "unheard")}
        lines.append([result.row.name, result.contender.name,
                      *(mean_of((airtime[purpose]["cost"] for airtime in airtimes), "cost") for purpose in purposes),
                      f"{fates['collided'] / max(1, sum(fates.values())):.0%}"])
    return Table("Where the airtime went: mean cost by purpose", ["scenario", "contender", *purposes, "collided"],
                 lines)


def last_nodes_text(result: Result) -> str:
    """Of the slowest seed only: each seed has its own field."""
    run, _ = max(zip(result.runs, result.figures), key=lambda pair: pair[1].get("p99", -math.inf))
    report = run.report or {}
    nodes = (f"{last['node']} ({last['commands'] / report['everywhere_s']['count']:.0%})"
             for last in report["last_nodes"][:LAST_NODES_SHOWN])
    return f"seed {run.seed}: {' '.join(nodes)}"


def waiting_table(results: list[Result]) -> Table:
    lines = []
    for result in results:
        steps = [[report["waiting_s"][step] for report in result.reports()] for step in WAITING_STEPS]
        steps.append([report["everywhere_s"] for report in result.reports()])
        lines.append([result.row.name, result.contender.name,
                      *("/".join(mean_of(spread[rank] for spread in step) for rank in ("p50", "p99"))
                        for step in steps), last_nodes_text(result)])
    return Table("Where the waiting went: mean p50/p99 in seconds from submit",
                 ["scenario", "contender", *WAITING_STEPS, "everywhere", "most often last"], lines)


def advantages(ours: list[Result], theirs: list[Result]) -> dict[str, float]:
    """How many times better our worst seed is than their mean. A baseline that did not run is not beaten."""
    times: dict[str, float] = {}
    if any(not run.report for result in theirs for run in result.runs):
        return times
    for our, their in zip(ours, theirs):
        if our.row.name == FULL_LOAD_ROW:
            # A baseline may collapse at this load, so it is given its best on any of the steady rows.
            best = max(result.mean("goodput") for result in theirs if result.row.name.startswith("steady-"))
            times[f"goodput on {FULL_LOAD_ROW}, to its best"] = our.worst("goodput") / best if best else math.inf
        if our.row.name == LIGHT_LOAD_ROW:
            times |= {f"{figure} on {LIGHT_LOAD_ROW}": their.mean(figure) / our.worst(figure)
                      for figure in ("p99", "cost")}
    return times


def baseline_table(results: list[Result]) -> Table:
    contenders = {contender: [result for result in results if result.contender == contender]
                  for contender in dict.fromkeys(result.contender for result in results)}
    lines = [[ours.name, theirs.name, figure, f"{times:.1f}", "met" if times >= TIMES_BETTER_REQUIRED else "MISSED"]
             for ours in contenders if not ours.is_baseline for theirs in contenders if theirs.is_baseline
             for figure, times in advantages(contenders[ours], contenders[theirs]).items()]
    return Table(f"Beside the baselines: {TIMES_BETTER_REQUIRED} times better is required, "
                 f"and {TIMES_MORE_GOODPUT_GOAL} times the goodput is the goal",
                 ["contender", "baseline", "figure", "times better", ""], lines)


def incidents_table(results: list[Result]) -> Table:
    distributions = distributions_of(results)
    lines = []
    for name in ["incidents", *distributions[0].counts, *distributions[0].figures] if distributions else []:
        bound = INCIDENT_TARGETS.get(name)
        line = [name, "" if bound is None else f"{bound:.0%}" if name in distributions[0].counts else f"{bound:g}"]
        for each in distributions:
            mark = "!" if name in each.misses() and not each.contender.is_baseline else ""
            line.append(mark + (shown(each.figures[name]) if name in each.figures
                                else str(each.counts.get(name, each.incidents))))
        lines.append(line)
    return Table("The incidents together. Times are in seconds, p99 is of the calm commands, and ! marks a miss",
                 ["", "at most", *(each.contender.name for each in distributions)], lines)


def problems_table(results: list[Result]) -> Table:
    return Table("Failed runs: the first of each row", ["scenario", "contender", "runs", "why"],
                 [[result.row.name, result.contender.name, str(len(problems)), problems[0]]
                  for result in results if (problems := result.problems())])


def tables_of(results: list[Result], breakdown: bool) -> list[Table]:
    tables = [figures_table(results), baseline_table(results), problems_table(results)]
    if breakdown and (reported := [result for result in results if result.reports()]):
        tables += [airtime_table(reported), waiting_table(reported)]
    return [table for table in [*tables, incidents_table(results)] if table.lines]
