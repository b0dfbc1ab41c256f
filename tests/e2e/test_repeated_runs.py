"""A repeat of a job never does more than its first try could, and a call-off leaves no run of its plan behind."""

import json
import re
import subprocess

import pytest
from crew_site import PLANS, await_run, table_of
from live_mesh import PATIENCE_S, eventually
from pages import await_text
from test_board import open_board, press
from test_new_incident import begin
from test_plans import send_head, site  # noqa: F401
from test_python_client import client  # noqa: F401

LET_OUT = [["gate-5", "gate", "open", 0]]


@pytest.fixture(params=["command line", "python", "page"])
def call_off(request, site, cli, client):  # noqa: F811
    def by_id(console, run):
        if request.param == "command line":
            cli("run", "--call-off", "--id", run, "--data", console.data, "--timeout", PATIENCE_S)
        elif request.param == "python":
            assert len(client.Node(console.data).call_off(run)["earlier_runs"]) == 1
        else:
            browser = request.getfixturevalue("browser")
            open_board(browser, console)
            press(browser, f"#runs [data-means='Call off'][value='{run}']")
            await_text(browser, "#runs .run + .run h2", "called off")

    return by_id


def others_than(site, console):  # noqa: F811
    return [node for node in site.nodes if node is not console]


def change_roster(site, cli, *options, old="", new=""):  # noqa: F811
    roster = site.folder / "nodes.csv"
    roster.write_text(roster.read_text().replace(old, new))
    cli("provision", roster, "--out", "bundles", *options, "--data", site.consoles[0].data)


def test_a_call_off_stops_the_sirens_of_the_plans_earlier_run_that_reads_done(site, call_off):  # noqa: F811
    base = site.consoles[0]
    site.plans.write_text(PLANS + "now,zone:canyon,sound,\n")
    first = base.call("POST", "/v1/runs", plan="now").json
    await_run(base, "done")
    site.plans.write_text(PLANS + "now,zone:ridge,sound,3000\n")
    call_off(base, base.call("POST", "/v1/runs", plan="now").json["id"])
    await_run(base, "called off", id=first["id"])
    assert site.moves()[0] == ["sound", "stop"]


def test_a_call_off_by_id_tells_of_a_later_run_of_that_plan(site, cli):  # noqa: F811
    base = site.consoles[0]
    first, second = (base.call("POST", "/v1/runs", plan="slow").json["id"] for _ in range(2))
    refusal = cli("run", "--call-off", "--id", first, "--data", base.data, "--timeout", PATIENCE_S, code=1).stderr
    assert f"run {second}, is left as it is" in refusal
    await_run(base, "called off", id=first)


def test_a_call_off_reaches_a_unit_whose_kind_has_changed(site, cli):  # noqa: F811
    base = site.consoles[0]
    base.call("POST", "/v1/runs", plan="slow")
    change_roster(site, cli, "--rename", old="siren-4,ridge,siren", new="siren-4,ridge,relay")
    run = cli("run", "--call-off", "--data", base.data, "--timeout", PATIENCE_S, "--json")
    assert table_of(run, "call_offs")[1] == {"siren-4": "done"}


def test_a_run_is_not_called_off_while_a_retired_unit_may_hold_its_step(site, cli):  # noqa: F811
    base = site.consoles[0]
    site.units[3].kill()
    base.call("POST", "/v1/runs", plan="slow")
    change_roster(site, cli, "--retire", site.units[3].id)
    told = cli("run", "--call-off", "--data", base.data, "--timeout", PATIENCE_S, code=1).stdout
    assert re.search("gate-6 +failed: it is retired", told)


def test_a_siren_that_was_retired_after_it_had_reported_fails_no_call_off(site, cli):  # noqa: F811
    base = site.consoles[0]
    site.plans.write_text("plan,to,action,start_s\nhorns,zone:canyon,sound,\nhorns,zone:ridge,sound,\n")
    cli("run", "horns", "--data", base.data, "--timeout", PATIENCE_S)
    change_roster(site, cli, "--retire", site.units[1].id)
    assert cli("run", "--call-off", "--data", base.data, "--timeout", PATIENCE_S, "--json")["state"] == "called off"


def test_a_step_that_a_cut_off_truck_finishes_undoes_no_close_that_it_has_missed(site):  # noqa: F811
    base, truck = site.consoles
    truck.log(send_head(base, 7, LET_OUT)["index"])
    truck.kill()
    base.send("close", targets="gate-5", urgent="true", wait="confirmed")
    site.swap(others_than(site, truck), [truck])
    assert truck.call("POST", "/v1/runs/finish", id=7, timeout_s=0).refusal == (504, "timed_out")
    for node in others_than(site, truck):
        node.start()
    eventually(lambda: truck.call("POST", "/v1/runs/finish", id=7).json.get("state") == "failed")
    assert table_of(await_run(truck, "failed")) == [{"gate-5": "overtaken"}] and site.moves()[2] == ["close"]


def queue_a_head_in_a_cut(site):  # noqa: F811
    """The truck is left off, with only the head of a run on its card."""
    truck = site.consoles[1]
    site.plans.write_text(PLANS + "let-out,gate-5,open,\n")
    site.swap(others_than(site, truck), [])
    send_head(truck, 7, LET_OUT, name="let-out", wait="queued", expiry_s="never")
    site.swap([truck], others_than(site, truck))
    return truck


def test_the_repeat_of_a_run_undoes_no_close_that_was_given_later_and_logged_sooner(site, cli):  # noqa: F811
    base, truck = site.consoles[0], queue_a_head_in_a_cut(site)
    base.send("close", targets="gate-5", urgent="true", wait="confirmed", expiry_s="never")
    truck.start()
    refusal = cli("run", "let-out", "--id", 7, "--data", truck.data, "--timeout", PATIENCE_S, code=1).stderr
    assert "overtaken at gate-5" in refusal and site.moves()[2] == ["close"]


def test_a_run_that_was_given_before_a_new_incident_is_not_finished_in_it(site, cli):  # noqa: F811
    base, truck = site.consoles[0], queue_a_head_in_a_cut(site)
    base.send("tick", wait="delivered", expiry_s="never")
    begin(cli, base)
    truck.start()
    refusal = cli("run", "let-out", "--id", 7, "--data", truck.data, "--timeout", PATIENCE_S, code=1).stderr
    assert "no such run" in refusal and truck.call("GET", "/v1/runs").lines == [] and site.moves()[2] == []


def test_a_repeat_starts_no_run_and_says_so(site, cli, client):  # noqa: F811
    base = site.consoles[0]
    assert "give no id" in cli("run", "slow", "--id", 7, "--data", base.data, "--timeout", PATIENCE_S, code=1).stderr
    with pytest.raises(client.Refused, match="no such run"):
        client.Node(base.data).run("slow", run_id=7)
    assert base.call("GET", "/v1/runs").lines == []


def test_a_console_that_has_not_caught_up_sends_no_part_of_a_plan_with_a_list_of_zones(site, cli):  # noqa: F811
    truck = site.consoles[1]
    site.plans.write_text(PLANS + 'all,"zone:canyon,zone:ridge",sound,\nall,zone:town,close,\n')
    site.swap(site.nodes, [truck])
    assert "no step was sent" in cli("run", "all", "--data", truck.data, code=2).stderr
    assert truck.call("GET", "/v1/commands").lines == []


def test_a_run_whose_console_goes_off_is_undecided_and_has_its_id(site):  # noqa: F811
    base = site.consoles[0]
    running = subprocess.Popen([site.program, "run", "slow", "--data", base.data, "--timeout", "20"], text=True,
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    site.processes.append(running)
    run = await_run(base, "running")
    eventually(lambda: table_of(await_run(base, "running"))[0] == {"siren-3": "done"})
    base.kill()
    assert f"run {run['id']}" in running.stdout.read() and running.wait() == 4


def test_a_call_off_of_many_earlier_runs_takes_few_urgent_places(site):  # noqa: F811
    base = site.consoles[0]
    for run in range(40):
        send_head(base, run, LET_OUT, wait="queued", expiry_s="never")
    await_run(base, "half sent", id=39)
    assert len(base.call("POST", "/v1/runs/call-off", id=39, timeout_s=3000).json["earlier_runs"]) == 39
    sent = [each["urgent"] for each in base.call("GET", "/v1/commands", limit=200).lines if each["topic"] == "gate"]
    assert sent == [True] * 32 + [False] * 8


def test_a_run_whose_head_has_no_span_is_as_old_as_its_first_step(site):  # noqa: F811
    """As release 4.0.0 sent it."""
    base = site.consoles[0]
    opened = base.send("open", targets="gate-5", wait="confirmed")
    eventually(lambda: base.log(1, start=opened["index"])[0]["age_min_s"] > 10)  # so that no doubt is left
    head = {"run": 7, "name": "old", "test": False,
            "steps": [["siren-3", "siren", "sound", 0], ["gate-5", "gate", "close", 0]]}
    base.send(json.dumps(head), subject="run", require_proof="true")
    base.send("siren sound: run 7 step 1", targets="siren-3", subject="run", wait="delivered")
    assert base.call("POST", "/v1/runs/finish", id=7).status == 200
    await_run(base, "done")
