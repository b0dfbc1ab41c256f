"""The paired comparison of two builds."""

import importlib
import math
import re
import shutil
import subprocess
from random import Random

import pytest


@pytest.fixture
def comparison(repository, monkeypatch):
    monkeypatch.syspath_prepend(repository / "bench")
    pairs = importlib.import_module("harness.pairs")
    return lambda values, figure="p99": pairs.Comparison(
        [pairs.Pair(str(number), figure, old, new) for number, (old, new) in enumerate(values)])


def noisy_pairs(rng, count, factor):
    """Scenarios differ tenfold, and luck moves a figure by 4%."""
    sizes = [rng.uniform(1, 10) for _ in range(count)]
    return [(size * rng.lognormvariate(0, 0.04), factor * size * rng.lognormvariate(0, 0.04)) for size in sizes]


@pytest.mark.parametrize("count", [2, 4, 5, 8, 40])
def test_the_interval_holds_the_true_ratio_nineteen_times_in_twenty(comparison, count):
    rng = Random(count)
    intervals = [comparison(noisy_pairs(rng, count, 1.1)).ratio()[1:] for _ in range(4000)]
    assert sum(low < 1.1 < high for low, high in intervals) / 4000 == pytest.approx(0.95, abs=0.012)


def test_eight_pairs_show_a_tenth_and_luck_alone_is_seldom_a_gain(comparison):
    def share(verdict, factor, figure="p99"):
        rng = Random(1)
        return sum(comparison(noisy_pairs(rng, 8, factor), figure).verdict() == verdict for _ in range(1000)) / 1000

    assert min(share("LOSS", 1.1), share("gain", 0.9), share("gain", 1.1, "goodput")) > 0.95
    assert share("gain", 1) < 0.04


def test_a_figure_that_never_comes_is_the_worst_pair_and_bars_a_gain(comparison):
    halved = [(2, 1), (4, 2.1), (6, 2.9)]
    assert comparison(halved).verdict() == "gain"
    lost = comparison([*halved, (2, math.inf)])
    assert (lost.verdict(), lost.never(), lost.worst().name) == ("", (0, 1), "3")


def compare(repository, tmp_path, *words):
    return subprocess.run([repository / "bench/compare.py", *map(str, words), "--out", tmp_path / "out", "-j", "2"],
                          capture_output=True, text=True)


def test_a_comparison_names_the_runs_that_only_one_build_fails(repository, emberline, tmp_path):
    done = compare(repository, tmp_path, emberline, "false", "nodes-100", "--seed", 1, "--seeds", 1)
    assert done.returncode == 1
    assert "nodes-100" in done.stdout.partition("Wrong in new")[2] and "Wrong in old" not in done.stdout


def test_a_run_is_played_again_only_if_its_program_scenario_or_luck_has_changed(repository, emberline, tmp_path):
    scenario = shutil.copytree(repository / "scenarios/small", tmp_path / "given/small")
    plays = tmp_path / "plays"
    program = tmp_path / "program"
    program.write_text(f'#!/bin/sh\necho >>"{plays}"\nexec "{emberline}" "$@"\n')
    program.chmod(0o755)

    def plays_and_ratio(*more):
        plays.write_text("")
        done = compare(repository, tmp_path, program, program, scenario.parent, "--seed", 1, "--seeds", 2, *more)
        assert done.returncode == 0, done.stdout + done.stderr
        return len(plays.read_text()), re.search(r"^p50 +2 +(\S+ +\S+ to \S+)", done.stdout, re.MULTILINE)[1].split()

    same = ["1.000", "1.000", "to", "1.000"]
    assert plays_and_ratio() == (2, same)
    assert plays_and_ratio() == (0, same)
    count, redrawn = plays_and_ratio("--draw", 1)
    assert count == 2 and redrawn != same
    for file in (program, scenario / "scenario.toml"):
        file.write_text(file.read_text() + "# changed\n")
        assert plays_and_ratio() == (2, same)
