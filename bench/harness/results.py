"""Turns runs into figures, and judges each row by its worst seed."""

import math
from dataclasses import dataclass
from itertools import groupby
from statistics import fmean
from typing import Any

from harness.runs import Contender, Run
from harness.suites import Row, Target

MORE_IS_BETTER = {"goodput", "refill_rate"}
# One command in a hundred is over the usual p99 at the best of times, so only a clear excess counts as slow.
SLOW_FACTOR = 1.25
CALM_SPELL_S = 10


def number(value: float | None) -> float:
    """A report writes "never" as null."""
    return math.inf if value is None else value


def recovery_s(everywhere: list[tuple[float, float]], disturbed_s: float, usual_p99: float) -> float:
    """From the disturbance until the first spell in which no slow command is submitted."""
    calm_from = disturbed_s
    for submitted, took in everywhere:
        if submitted > calm_from + CALM_SPELL_S:
            return calm_from - disturbed_s
        if submitted >= disturbed_s and (took == math.inf or took > SLOW_FACTOR * usual_p99):
            calm_from = submitted
    return math.inf


def figures_of(run: Run, report: dict[str, Any], usual: Run | None) -> dict[str, float]:
    everywhere = report["everywhere_s"]
    figures = {
        "p50": everywhere["p50"], "p99": everywhere["p99"], "slowest": everywhere["max"],
        "goodput": report["goodput"], "cost": report["cost"], "air_cost": report["air_cost"],
        "stall": report["stall_s"], "frame_rate": report["frames_per_node_s"],
        "hops": run.about["hops"], "wall": run.wall_s,
    }
    for name in ("calm", "urgent", "others", "bystanders", "confirm", "gap"):
        if report.get(f"{name}_s", {}).get("count"):  # a build for comparison may not report it
            figures[name] = report[f"{name}_s"]["p99"]
    if report["heals"]:
        heal = max(report["heals"], key=lambda each: number(each["catch_up_s"]))
        figures["catch_up"] = heal["catch_up_s"]
        figures["refill_rate"] = heal["backlog"] / (number(heal["catch_up_s"]) or math.inf)
    if report["resumes"]:
        figures["resume"] = max(number(resume["resume_s"]) for resume in report["resumes"])
    if usual and usual.report:
        usual_p99 = number(usual.report["everywhere_s"]["p99"])
        figures["recovery"] = recovery_s(run.everywhere, run.about["disturbed_s"], usual_p99)
    return {name: number(value) for name, value in figures.items()}


def problem_of(run: Run) -> str | None:
    if not run.report:
        return run.error
    if not run.report["safe"]:
        return "WRONG ANSWER: " + "; ".join(
            promise["detail"] for promise in run.report["promises"][:3] if promise["verdict"] == "broken")
    return run.report["first_late"] or None


def meets(figure: str, value: float, bound: float) -> bool:
    return value >= bound if figure in MORE_IS_BETTER else value <= bound


@dataclass(frozen=True)
class Result:
    """One contender on one row, over all seeds."""

    row: Row
    contender: Contender
    runs: list[Run]
    figures: list[dict[str, float]]  # like runs; empty for a run that failed

    def values(self, figure: str) -> list[float]:
        missing = 0 if figure in MORE_IS_BETTER else math.inf
        return [figures.get(figure, missing) for figures in self.figures]

    def worst(self, figure: str) -> float:
        return min(self.values(figure)) if figure in MORE_IS_BETTER else max(self.values(figure))

    def mean(self, figure: str) -> float:
        return fmean(self.values(figure))

    def reports(self) -> list[dict[str, Any]]:
        return [run.report for run in self.runs if run.report]

    def problems(self) -> list[str]:
        return [f"seed {run.seed}: {problem}" for run in self.runs if (problem := problem_of(run))]

    def reaches(self, target: Target, bound: float | None) -> bool:
        return bound is None or meets(target.figure, self.worst(target.figure), bound)

    def missed_promises(self) -> list[str]:
        """Catch-up and cost bind every row, whatever its own targets are."""
        return sorted({promise["name"] for report in self.reports() for promise in report["promises"][3:]
                       if promise["verdict"] in ("missed", "broken")})

    def verdict(self) -> str:
        if any(not report["safe"] for report in self.reports()):
            return "WRONG"
        if self.problems():
            return "FAILED"
        if self.missed_promises() or not all(self.reaches(target, target.required) for target in self.row.targets):
            return "MISSED"
        goals = [self.reaches(target, target.goal) for target in self.row.targets if target.goal is not None]
        return "goal" if goals and all(goals) else "met"


def results_of(runs: list[Run]) -> list[Result]:
    by_key = {(run.row.name, run.contender, run.seed): run for run in runs}
    results = []
    for (row, contender), group in groupby(runs, lambda run: (run.row, run.contender)):
        own = list(group)
        figures = [figures_of(run, run.report, by_key.get((row.usual or "", contender, run.seed)))
                   if run.report else {} for run in own]
        results.append(Result(row, contender, own, figures))
    return results
