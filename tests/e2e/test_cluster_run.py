"""`cluster run`: scenarios on real processes."""

import json
import re
import signal
import subprocess

import pytest
from live_mesh import eventually
from small_cluster import (LOAD, NODES, Background, assert_right_answers, deliveries_of, processes_naming, rows_of,
                           write_scenario)


def test_every_kind_of_fault_strikes_for_real_and_the_order_survives(emberline, cli, tmp_path):
    kinds = {3: "crash", 4: "wipe", 5: "rollback", 6: "pause", 7: "partition", 8: "jam", 9: "mute", 10: "disk_full"}
    starts = {node: 4 + 8 * (node % 2) for node in kinds}
    faults = [{"at_s": starts[node], "for_s": 5, "kind": kind, "nodes": [node]} for node, kind in kinds.items()]
    faults[2]["age_s"] = 8
    record = tmp_path / "record"
    run = subprocess.run([emberline, "cluster", "run", write_scenario(tmp_path / "scenario", faults), "--out", record,
                          "--frames", "--speed", "20", "--json"], stdout=subprocess.PIPE, text=True)
    report = json.loads(run.stdout)
    assert_right_answers(report)
    assert cli("check", record, "--json", code=run.returncode)["promises"] == report["promises"]
    assert [bool(row["accepted_s"]) for row in rows_of(record / "commands.csv")] == [True] * len(LOAD)
    assert (record / "scenario-as-run/scenario.toml").read_text().count("[[fault]]") == len(faults)

    def indexes(node, boot):
        return [index for _, of_boot, index in deliveries_of(record, node) if of_boot == boot]

    whole = list(range(1, len(LOAD) + 1))
    assert indexes(3, 1) + indexes(3, 2) == whole and indexes(3, 2)
    assert indexes(4, 1) and indexes(4, 2) == whole
    assert 1 < indexes(5, 2)[0] < indexes(5, 1)[-1]

    frames = rows_of(record / "frames.csv")
    for node, kind in kinds.items():
        def during(time, start=starts[node]):
            return start + 0.5 < float(time) < start + 5

        sent = [frame for frame in frames if during(frame["t_s"]) and frame["node"] == str(node)]
        heard = [frame for frame in frames if during(float(frame["t_s"]) + 0.01)
                 and str(node) in frame["received_by"].split()]
        assert bool(heard) == (kind in ("mute", "disk_full")), kind
        assert kind == "mute" or not any(during(time) for time, _, _ in deliveries_of(record, node)), kind
        assert kind not in ("crash", "wipe", "rollback", "pause") or not sent, kind
        assert kind not in ("partition", "mute") or not any(frame["received_by"] for frame in sent), kind
    assert not list(record.glob("work-*"))


@pytest.mark.parametrize("player", [["sim"], ["cluster", "run", "--speed", 20]], ids=["sim", "cluster"])
def test_targets_confirm_and_a_slow_disk_delays_its_own_deliveries(cli, tmp_path, player):
    scenario = write_scenario(tmp_path / "scenario", [{"at_s": 20, "kind": "slow_disk", "sync_ms": 3000, "nodes": [7]}])
    (scenario / "commands.csv").write_text("t_s,console,bytes,targets,urgent\n1,1,60,5 7,0\n2,2,60,,1\n25,1,60,7,0\n")
    report = cli(*player, scenario, "--out", "record", "--json")
    assert [report[figure]["count"] for figure in ("confirm_s", "urgent_s", "calm_s")] == [2, 1, 2]
    assert report["commands"]["unconfirmed"] == 0
    assert cli("check", "record", "--json")["confirm_s"] == report["confirm_s"]

    first, untargeted, slowed = rows_of(tmp_path / "record/commands.csv")
    times = [time for time, _, _ in deliveries_of(tmp_path / "record", 7)]
    assert times[0] < float(first["confirmed_s"]) and untargeted["confirmed_s"] == ""
    assert 25 + 3 < times[2] < float(slowed["confirmed_s"])


@pytest.mark.parametrize("player", [["sim"], ["cluster", "run", "--speed", 20]], ids=["sim", "cluster"])
def test_the_judge_takes_no_entry_of_the_meshs_own_for_an_invented_command(cli, tmp_path, player):
    scenario = write_scenario(tmp_path / "scenario", [])
    with open(scenario / "scenario.toml", "a") as settings:
        settings.write('[[rezoning]]\nat_s = 1\nconsole = 1\nnodes = [4, 9]\nzones = "north"\n')
    (scenario / "commands.csv").write_text(
        "t_s,console,bytes,targets,urgent\n" + 200 * "5,1,200,3,0\n" + "5.1,1,20,3,1\n")
    for words in [*player, scenario, "--out", "record"], ["check", "record"]:
        report = cli(*words).stdout
        assert re.search("promise 1.*held", report), report
    assert "mesh" in {row["command"] for row in rows_of(tmp_path / "record/deliveries.csv")}


@pytest.mark.parametrize("ending, code", [(signal.SIGINT, 130), (signal.SIGKILL, -signal.SIGKILL)])
def test_an_interrupted_or_killed_run_leaves_nothing_behind(emberline, tmp_path, ending, code):
    scenario = write_scenario(tmp_path / "scenario", [{"at_s": 0, "kind": "pause", "nodes": [3]}], duration_s=3600)
    record = tmp_path / "record"

    def is_stopped(process):
        with open(f"/proc/{process}/status") as status:
            return "T (stopped)" in status.read()

    with Background(emberline, tmp_path) as start:
        run = start("cluster", "run", scenario, "--out", record, "--speed", 50)
        eventually(lambda: len(processes_naming(record / "work-")) == len(NODES) + 1)
        eventually(lambda: any(map(is_stopped, processes_naming(record / "work-"))))
        run.send_signal(ending)
        assert run.wait() == code
    eventually(lambda: not processes_naming(record))
    assert not list(record.glob("work-*"))


def test_a_run_refuses_a_folder_whose_files_it_would_overwrite(cli, tmp_path):
    scenario = write_scenario(tmp_path / "scenario")
    assert "choose another output folder" in cli("cluster", "run", scenario, "--out", scenario, code=2).stderr
    assert len(rows_of(scenario / "commands.csv")) == len(LOAD)


@pytest.mark.parametrize("player", [["sim"], ["cluster", "run", "--speed", "20"]])
def test_a_zone_that_a_scenario_makes_is_refused_before_and_confirmed_after(emberline, tmp_path, player):
    scenario = write_scenario(tmp_path / "scenario")
    with open(scenario / "scenario.toml", "a") as settings:
        settings.write('[[rezoning]]\nat_s = 5\nconsole = 1\nnodes = [4, 9]\nzones = "north"\n')
    (scenario / "commands.csv").write_text("t_s,console,bytes,targets\n1,2,9,zone:north\n20,2,9,zone:north\n")
    run = subprocess.run([emberline, *player, scenario, "--out", tmp_path / "record", "--json"], stdout=subprocess.PIPE)
    assert json.loads(run.stdout)["safe"]
    early, late = rows_of(tmp_path / "record/commands.csv")
    assert early["refused"] == "1" and late["confirmed_s"]
