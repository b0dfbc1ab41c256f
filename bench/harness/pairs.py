"""Compares two builds by the ratios of their figures on the same scenarios."""

import math
from dataclasses import dataclass
from statistics import fmean, stdev

from harness.results import MORE_IS_BETTER

# A catch-up can take no time at all, and nobody notices a wait below this.
LEAST = {"catch_up": 0.1, "resume": 0.1, "stall": 0.1, "recovery": 0.1}


def t_975(degrees: int) -> float:
    """Student's quantile, by the Cornish-Fisher series where that is within 0.1%."""
    series = 1.96 + 2.372 / degrees + 2.823 / degrees**2 + 2.556 / degrees**3 + 1.59 / degrees**4
    return {1: 12.706, 2: 4.303, 3: 3.182}.get(degrees, series)


@dataclass(frozen=True)
class Pair:
    name: str
    figure: str
    old: float
    new: float

    def badness(self, value: float) -> float:
        """Infinite for what never happened."""
        value = max(value, LEAST.get(self.figure, 0))
        size = math.log(value) if value > 0 else -math.inf
        return -size if self.figure in MORE_IS_BETTER else size

    def loss(self) -> float:
        old, new = self.badness(self.old), self.badness(self.new)
        return 0 if old == new else new - old


@dataclass(frozen=True)
class Comparison:
    """Of one figure. The ratios are new over old, and their mean is geometric."""

    pairs: list[Pair]

    def losses(self) -> list[float]:
        return [pair.loss() for pair in self.pairs if math.isfinite(pair.badness(pair.old) + pair.badness(pair.new))]

    def never(self) -> tuple[int, int]:
        """In how many runs of each build the figure is infinitely bad. No ratio counts those."""
        return (sum(pair.badness(pair.old) == math.inf for pair in self.pairs),
                sum(pair.badness(pair.new) == math.inf for pair in self.pairs))

    def mean_loss(self) -> tuple[float, float]:
        """And the half-width of its 95% interval."""
        losses = self.losses()
        if len(losses) < 2:
            return sum(losses), math.inf
        return fmean(losses), t_975(len(losses) - 1) * stdev(losses) / math.sqrt(len(losses))

    def ratio(self) -> tuple[float, float, float]:
        """The mean, and the ends of its interval."""
        mean, width = self.mean_loss()
        mean = -mean if self.pairs[0].figure in MORE_IS_BETTER else mean
        return math.exp(mean), math.exp(mean - width), math.exp(mean + width)

    def verdict(self) -> str:
        mean, width = self.mean_loss()
        if mean - width > 0:
            return "LOSS"
        return "gain" if mean + width < 0 and all(pair.loss() < math.inf for pair in self.pairs) else ""

    def worst(self) -> Pair:
        return max(self.pairs, key=Pair.loss)
