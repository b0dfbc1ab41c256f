"""The trace of a run's legs, and the shared warm-up."""

import json
import subprocess
from pathlib import Path

import pytest


def run(*words):
    return subprocess.run(words, capture_output=True, text=True)


def test_a_shared_warm_up_changes_no_frame_and_no_delivery(repository, emberline, tmp_path):
    (tmp_path / "nodes.csv").write_text((repository / "scenarios/small/nodes.csv").read_text())
    cases = {"calm": (1, ""), "other-seed": (2, ""),
             "cut": (1, 'kind = "partition"'), "old-disk": (1, 'kind = "rollback"\nage_s = 8')}
    for step, (name, (seed, fault)) in enumerate(cases.items()):
        (tmp_path / f"{name}.csv").write_text(f"t_s,console,bytes\n0,1,200\n{step + 1},2,50\n")
        (tmp_path / f"{name}-moves.csv").write_text(f"t_s,id,x_m,y_m\n9,1,{step * 200},300\n")
        (tmp_path / f"{name}.toml").write_text(
            f'seed = {seed}\nwarmup_s = 40\nduration_s = 20\n[load]\ncommands = "{name}.csv"\n'
            f'[field]\nnodes = "nodes.csv"\nmoves = "{name}-moves.csv"\n[radio]\nrange_m = 520\nloss = 0.3\n'
            + (fault and f"[[fault]]\nat_s = 2\nfor_s = 3\nnodes = [7]\n{fault}\n"))
    shared = run(Path(emberline).with_name("emberline-cases"), *tmp_path.glob("*.toml"), "--deliveries",
                 "--out", tmp_path / "shared", "--jobs", "2")
    assert sorted(shared.stdout.splitlines()) == sorted(f"{name}: passed" for name in cases), shared.stderr
    for name in cases:
        run(emberline, "sim", tmp_path / f"{name}.toml", "--out", tmp_path / name)
        for file in ("airtime.csv", "deliveries.csv", "report.json"):
            assert (tmp_path / "shared" / name / file).read_bytes() == (tmp_path / name / file).read_bytes()


def test_a_commands_legs_add_up_to_its_everywhere_time(repository, emberline):
    scenario = repository / "scenarios/small"
    report = json.loads(run(emberline, "sim", scenario, "--json").stdout)
    traced = run(Path(emberline).with_name("emberline-trace"), scenario, "--json", "--slowest", "1")
    *legs, slowest = map(json.loads, traced.stdout.splitlines())
    assert sum(slowest["legs_s"][:5]) == pytest.approx(report["everywhere_s"]["max"], abs=1e-3)
    assert all(leg["p99_s"] > 0 and sum(leg["frames"].values()) > 0 for leg in legs[:5])
    typical, _, slow, last, radio = legs[-5:]
    for commands in (typical, slow):
        reached = commands["reached_s"]
        assert 0 < commands["least_s"] < reached["delivered"][2]
        assert 0 < reached["message"][0] < reached["stable"][0] <= reached["delivered"][0] < reached["delivered"][2]
        assert reached["message"][0] < sum(commands["waits_s"].values()) <= reached["delivered"][1]
    assert sum(last["last_waits_percent"]) == pytest.approx(100)
    assert 0 < radio["sending"] < radio["sending_max"] < 1
