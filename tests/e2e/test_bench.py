"""The scenario generator and the benchmark command."""

import hashlib
import importlib
import json
import math
import subprocess

import pytest


def digest_of_scenarios(folder):
    files = sorted(str(path) for path in folder.glob("*/*") if path.name != "about.json")
    return hashlib.sha256(b"".join((folder / file).read_bytes() for file in files)).hexdigest()


def test_the_standard_scenarios_never_change(repository, tmp_path):
    """Results of different versions are comparable only while this holds."""
    subprocess.run([repository / "scenarios/make.py", tmp_path], check=True)
    assert digest_of_scenarios(tmp_path).startswith("cf3376c39ac5deb5")


def test_the_hard_cases_and_incidents_never_change(repository, tmp_path):
    names = ["targeted-3", "urgent-1", "camps", "slow-card", "power-cuts", "newcomer", "incident-02", "incident-03"]
    subprocess.run([repository / "scenarios/make.py", tmp_path, "--seed", "3", *names], check=True)
    assert digest_of_scenarios(tmp_path).startswith("8d30ff98e9b8f04b")


def test_large_incidents_have_their_size(repository, tmp_path):
    """One of each shape, with growth, a fire, a change of shift and a power cut among them."""
    names = ["band-01", "band-02", "band-07", "band-12", "full-size-01"]
    subprocess.run([repository / "scenarios/make.py", tmp_path, *names], check=True)
    abouts = [json.loads((tmp_path / name / "about.json").read_text()) for name in names]
    assert {about["drawn"]["trouble"] for about in abouts} == {"growth", "blackout", "fire", "shift", "calm"}
    assert all(45 <= about["hops"] <= 75 for about in abouts[:-1]) and 140 <= abouts[-1]["hops"] <= 160
    nodes = (tmp_path / names[-1] / "nodes.csv").read_text()
    assert nodes.count(",console,") == 64 and nodes.count(",relay,") > 2750


@pytest.fixture
def harness(repository, monkeypatch):
    monkeypatch.syspath_prepend(repository / "bench")
    return lambda name: importlib.import_module(f"harness.{name}")


def test_every_row_has_a_scenario(repository, harness):
    listing = subprocess.run([repository / "scenarios/make.py", "--help"], capture_output=True, text=True).stdout
    assert set(harness("suites").ROWS) <= set(listing.split())


def test_the_performance_page_shows_the_kept_figures(harness):
    figures = importlib.import_module("figures")
    for file, content in figures.pages_of(harness("published").read_records(figures.RECORDS)).items():
        assert file.read_text() == content, "run bench/figures.py"


def test_a_run_that_is_stopped_is_published_as_timed_out(repository, harness, tmp_path):
    runs, published = harness("runs"), harness("published")
    endless = runs.Contender("endless", ("sh", "-c", "exec sleep 900"), limit_s=0.1)
    row = harness("suites").Row("small", folder=repository / "scenarios/small")
    published.write_records(tmp_path / "kept.csv", [published.record_of(runs.play(tmp_path, row, endless, 1, False))])
    assert published.span(published.read_records(tmp_path / "kept.csv"), "p99") == "1 timed out"


def test_recovery_ends_with_the_last_slow_command_before_a_calm_spell(harness):
    def recovery(slow_seconds):
        everywhere = [(second, 9 if second in slow_seconds else 1) for second in range(100)]
        return harness("results").recovery_s(everywhere, disturbed_s=40, usual_p99=1)

    assert recovery({39}) == 0
    assert recovery({43, 50, 80}) == 10
    assert recovery(range(40, 100)) == math.inf


def test_incidents_are_judged_by_their_distribution(harness):
    runs, results = harness("runs"), harness("results")
    contender = runs.Contender("ours", ())

    def distribution(p99s, radio="disc", late="", unconfirmed=0):
        report = {"safe": True, "first_late": late, "commands": {"unconfirmed": unconfirmed}}
        run = runs.Run(None, contender, 1, {"drawn": {"radio": radio}}, report, "", [], 0)
        figures = [{"calm": p99, "confirm": 1, "cost": p99 / 10} for p99 in p99s]
        return harness("incidents").distributions_of([results.Result(None, contender, [run] * len(p99s), figures)])[0]

    assert distribution([2] * 19 + [99]).misses() == ["worst", "over cost"]
    assert distribution([2] * 20).misses() == []
    assert distribution([2] * 8 + [99] * 2).misses() == ["nine in ten", "worst", "over cost"]
    assert distribution([7] * 10, radio="sinr").misses() == ["median p99", "over cost"]
    assert distribution([2], late="command 1 was refused", unconfirmed=1).misses() == ["unfinished", "unconfirmed"]


def test_bench_judges_each_program_and_passes_the_environment_on(repository, emberline, tmp_path):
    """The program here plays a small scenario in place of the row's, whose goodput it cannot reach."""
    small = tmp_path / "small"
    small.write_text('#!/bin/sh\nexec "$REAL" sim "$SMALL" --out "$5"\n')
    small.chmod(0o755)
    result = subprocess.run(
        [repository / "bench/run.py", "steady-30", "--seeds", "1", "--baselines", "none", "--out", tmp_path / "out",
         "--program", f"small={small}", "--program", "broken=false"],
        env={"REAL": emberline, "SMALL": repository / "scenarios/small", "PATH": "/usr/bin:/bin"},
        capture_output=True, text=True)

    assert result.returncode == 1, result.stderr
    assert "!goodput >= 29/30" in result.stdout and "!cost at most 0.6" in result.stdout
    results = json.loads((tmp_path / "out/results.json").read_text())
    assert [(row["contender"], row["verdict"]) for row in results] == [("small", "MISSED"), ("broken", "FAILED")]
    assert "| steady-30 | small |" in (tmp_path / "out/results.md").read_text()
