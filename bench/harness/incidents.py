"""Sums up each contender's drawn incidents, which are judged together and not one by one."""

import math
from dataclasses import dataclass
from statistics import median

from harness.results import Result, problem_of
from harness.runs import Contender
from harness.suites import COST, INCIDENT_TARGETS


@dataclass(frozen=True)
class Distribution:
    contender: Contender
    incidents: int
    counts: dict[str, int]
    figures: dict[str, float]

    def misses(self) -> list[str]:
        values = self.figures | {name: count / self.incidents for name, count in self.counts.items()}
        return [name for name, bound in INCIDENT_TARGETS.items() if values[name] > bound]


def distribution_of(contender: Contender, results: list[Result]) -> Distribution:
    runs = [(run, figures) for result in results for run, figures in zip(result.runs, result.figures)]
    # A fault's own cost is judged by the catch-up and resume times, so p99 here is of the calm commands.
    p99s = sorted(figures.get("calm", math.inf) for _, figures in runs)
    costs = [figures.get("cost", math.inf) for _, figures in runs]
    counts = {"unfinished": sum(problem_of(run) is not None for run, _ in runs),
              "unconfirmed": sum(not run.report or run.report["commands"].get("unconfirmed") != 0 for run, _ in runs),
              "over cost": sum(cost > (COST.required or 0) for cost in costs)}
    return Distribution(contender, len(runs), counts, {
        "median p99": median(p99s), "nine in ten": p99s[math.ceil(len(p99s) * 9 / 10) - 1], "worst": p99s[-1],
        "median confirm": median(figures.get("confirm", math.inf) for _, figures in runs),
        "median cost": median(costs)})


def distributions_of(results: list[Result]) -> list[Distribution]:
    incidents = [result for result in results if result.runs[0].about["drawn"]]
    return [distribution_of(contender, [result for result in incidents if result.contender == contender])
            for contender in dict.fromkeys(result.contender for result in incidents)]
