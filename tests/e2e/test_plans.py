"""A plan is sent in one step, shown at every console, finished by any, and called off."""

import contextlib
import json
import uuid

import pytest
from crew_site import PLANS, CrewSite, await_run, table_of
from live_mesh import PATIENCE_S, eventually
from pages import await_text, is_wider_than_phone, text_of, texts_of
from test_board import open_board, press
from test_console_page_faults import boot
from test_python_client import client  # noqa: F401

ALL_DONE = [{"siren-3": "done"}, {"siren-4": "done"}, {"gate-5": "done", "gate-6": "done"}]


@pytest.fixture
def site(emberline, tmp_path):
    with contextlib.closing(CrewSite(emberline, tmp_path)) as made:
        yield made.begin()


def send_head(console, run, steps, name="by-hand", **options):
    """As a console that burnt before it could send any step."""
    head = json.dumps({"run": run, "name": name, "test": False, "steps": steps})
    return console.send(head, subject="run", require_proof="true", targets=console.id, topic="none", **options)


def test_one_command_previews_a_plan_sends_it_and_tables_each_unit(site, cli):
    base = site.consoles[0]
    preview = cli("run", "Evacuate East", "--preview", "--data", base.data).stdout
    assert "gate close to zone:town, after 12 s: 2 units" in preview and base.status()["delivered"] == 0
    run = cli("run", "evacuate-east", "--data", base.data, "--timeout", PATIENCE_S, "--json")
    assert run["state"] == "done" and table_of(run) == ALL_DONE
    assert site.moves() == [["sound"], ["sound"], ["close"], ["close"]]
    assert all(unit["done_by"] for step in run["steps"] for unit in step["units"])
    assert [step["starts"] for step in run["steps"]] == sorted({step["starts"] for step in run["steps"]})
    assert "gate-6               done by" in cli("run", "--show", "--data", base.data).stdout

    again = cli("run", "evacuate-east", "--id", run["id"], "--data", base.data, "--json")
    assert again["index"] == run["index"] and base.status()["delivered"] == 4


def test_a_restart_does_not_redate_a_runs_reports(site, cli):
    base = site.consoles[0]
    site.plans.write_text("plan,to,action,start_s\nshut,zone:town,close,\n")
    cli("run", "shut", "--data", base.data, "--timeout", PATIENCE_S)
    base.stop()
    base.start()
    assert [unit["done_by"] for unit in await_run(base, "done")["steps"][0]["units"]] == [None, None]


def test_a_call_off_stops_the_sirens_and_moves_no_gate(site, cli):
    base, truck = site.consoles
    base.send("open", targets="gate-5", wait="confirmed")
    cli("run", "slow", "--data", base.data, "--timeout", 5, code=4)
    eventually(lambda: site.moves()[0] == ["sound"])
    await_run(truck, "running")
    run = cli("run", "slow", "--call-off", "--data", truck.data, "--timeout", PATIENCE_S, "--json")
    assert run["state"] == "called off" and not run["can_call_off"]
    eventually(lambda: table_of(await_run(truck, "called off"), "call_offs") == ALL_DONE)
    assert site.moves() == [["sound", "stop"], ["stop"], ["open"], []]
    eventually(lambda: table_of(await_run(base, "called off")) == [
        {"siren-3": "done"}, {"siren-4": "called off"}, {"gate-5": "called off", "gate-6": "called off"}])
    eventually(lambda: truck.call("GET", "/v1/nodes", target="gate-5").json["condition"] == "well")


def test_a_call_off_ends_both_runs_of_a_plan_that_two_crews_started_and_no_test_hides_them(site):
    base, truck = site.consoles
    for console in base, truck:
        assert console.call("POST", "/v1/runs", plan="slow").status == 200
    for _ in range(6):
        truck.call("POST", "/v1/runs", test="zone:town")
    assert [run["name"] for run in truck.call("GET", "/v1/runs").lines] == ["test", "slow", "slow"]
    assert site.spawn("run", "--call-off", "--data", truck.data, "--timeout", PATIENCE_S).wait() == 0
    assert [run["state"] for run in truck.call("GET", "/v1/runs", plan="slow").lines] == ["called off"] * 2


def test_a_cut_off_console_does_not_pass_an_earlier_call_off_for_that_of_the_last_run(site, cli):
    base, *others = site.nodes
    send_head(base, 6, [["gate-5", "gate", "open", 0]], name="drill", wait="delivered")
    cli("run", "--call-off", "--data", base.data, "--timeout", PATIENCE_S)
    for node in others:
        node.kill()
    send_head(base, 7, [["gate-6", "gate", "open", 0]], wait="queued", expiry_s="never")
    patient = site.spawn("run", "--call-off", "--data", base.data, "--timeout", 3000, "--json")
    eventually(lambda: len(base.call("GET", "/v1/commands").lines) == 5 or patient.poll() is not None)
    for job in "--call-off", "--finish":
        cli("run", job, "--data", base.data, "--timeout", 1, code=4)
    for node in others:
        node.start()
    assert "run 7, is left as it is" in patient.stdout.read() and patient.wait() == 1


def test_a_call_off_leaves_another_plans_step_at_a_shared_siren(site, cli):
    base = site.consoles[0]
    site.plans.write_text(PLANS + "now,zone:ridge,sound,0.0\n")
    cli("run", "now", "--data", base.data, "--timeout", PATIENCE_S)
    base.call("POST", "/v1/runs", plan="slow")
    cli("run", "now", "--call-off", "--data", base.data, "--timeout", PATIENCE_S)
    assert site.moves()[1] == ["sound", "stop"]
    eventually(lambda: table_of(await_run(base, "running", plan="slow"))[1] == {"siren-4": "waiting"})
    base.send("sound", targets="siren-3", wait="confirmed")
    cli("run", "slow", "--call-off", "--data", base.data, "--timeout", PATIENCE_S)
    assert site.moves()[0][-1] == "sound"


def test_newer_runs_push_no_waiting_plan_off_the_list_and_an_id_means_one_plan(site, cli):
    base = site.consoles[0]
    run = base.call("POST", "/v1/runs", plan="slow").json
    for number in range(6):
        send_head(base, number, [["gate-5", "gate", "open", 0]], wait="delivered")
    eventually(lambda: [each["id"] for each in base.call("GET", "/v1/runs").lines] == [5, 4, 3, 2, 1, run["id"]])
    for words in ["run", "evacuate-east"], ["test", "--to", "gate-5"]:
        assert "has other steps" in cli(*words, "--id", run["id"], "--data", base.data, code=1).stderr


def test_a_call_off_reaches_a_unit_that_has_left_the_zone(site, cli):
    base = site.consoles[0]
    run = base.call("POST", "/v1/runs", plan="slow").json
    roster = site.folder / "nodes.csv"
    roster.write_text(roster.read_text().replace("gate-6,town", "gate-6,elsewhere"))
    cli("provision", roster, "--out", "bundles", "--rename", "--data", base.data)
    base.call("POST", "/v1/runs/call-off", id=run["id"])
    eventually(lambda: table_of(await_run(base, "called off"), "call_offs") == ALL_DONE)


def test_a_second_console_shows_the_same_table_after_the_first_has_burnt(site):
    base, truck = site.consoles
    site.plans.write_text(PLANS + "now,zone:canyon,sound,\nnow,zone:ridge,sound,\nnow,zone:town,close,\n")
    base.call("POST", "/v1/runs", plan="now")
    first = await_run(base, "done")
    # A census tells only of each unit's last command.
    base.send("stop", targets="zone:canyon,zone:ridge", wait="confirmed")
    base.send("open", targets="zone:town", wait="confirmed")
    base.kill()
    site.plans.unlink()
    second = await_run(truck, "done")
    assert (second["id"], table_of(second)) == (first["id"], ALL_DONE)
    assert len(truck.call("GET", "/v1/log").lines) == 6


@pytest.mark.parametrize("is_emptied", [False, True])
def test_any_console_asks_for_the_outcomes_that_it_shows_and_makes_no_command_for_that(site, browser, is_emptied):
    """The sender stays in reach, or is the one that has lost its tickets."""
    base, truck = site.consoles
    site.plans.write_text(PLANS + "now,zone:canyon,sound,\nnow,zone:ridge,sound,\nnow,zone:town,close,\n")
    base.call("POST", "/v1/runs", plan="now")
    await_run(base, "done")
    base.send("stop", targets="zone:canyon,zone:ridge", wait="confirmed")
    base.send("open", targets="zone:town", wait="confirmed")
    watcher = base if is_emptied else truck
    if is_emptied:
        boot(base, emptied=True)
    open_board(browser, watcher)
    await_text(browser, "#runs h2", "done")
    assert table_of(await_run(watcher, "done")) == ALL_DONE
    assert watcher.call("GET", "/v1/commands").lines == []


def test_a_console_whose_sender_has_burnt_shows_no_step_as_its_own_command(site, browser):
    base, truck = site.consoles
    truck.log(base.call("POST", "/v1/runs", plan="slow").json["steps"][-1]["index"])
    base.kill()
    eventually(lambda: base.id not in truck.status()["sources"])
    truck.send("close", targets="gate-5", wait="confirmed")
    open_board(browser, truck)
    await_text(browser, "#runs", "gate-6 · waiting")
    assert texts_of(browser, "#recent .payload") == ["close"]
    assert [command["text"] for command in truck.call("GET", "/v1/commands").lines] == ["close"]


def test_two_consoles_finish_a_half_sent_plan_at_once_and_each_step_is_carried_out_once(site):
    base, truck = site.consoles
    send_head(base, 7, [["zone:canyon", "siren", "sound", 0], ["zone:ridge", "siren", "sound", 0],
                        ["zone:town", "gate", "close", 5]])
    base.send("siren sound: run 7 step 1", targets="zone:canyon", subject="run")
    assert table_of(await_run(truck, "half sent"))[1] == {"siren-4": "not sent"}
    finishers = [site.spawn("run", "--finish", "--data", each.data, "--timeout", PATIENCE_S) for each in site.consoles]
    assert [each.wait() for each in finishers] == [0, 0]
    assert site.moves() == [["sound"], ["sound"], ["close"], ["close"]]


def test_finishing_leaves_out_a_step_that_would_undo_a_later_command(site, cli):
    base = site.consoles[0]
    send_head(base, 7, [["zone:town", "gate", "open", 0], ["zone:canyon", "siren", "sound", 0]], wait="delivered")
    base.send("close", targets="gate-6", urgent="true", wait="confirmed")
    refusal = cli("run", "--finish", "--data", base.data, "--timeout", PATIENCE_S, code=1).stderr
    assert "step 1 is overtaken" in refusal and "gate-6" in refusal and "gate-5" not in refusal
    assert table_of(await_run(base, "failed"))[0] == {"gate-5": "done", "gate-6": "overtaken"}
    assert site.moves() == [["sound"], [], ["open"], ["close"]]


def test_a_console_that_has_missed_the_call_off_finishes_nothing(site):
    base, truck = site.consoles
    truck.log(send_head(base, 7, [["zone:canyon", "siren", "sound", 0]])["index"])
    others = [node for node in site.nodes if node is not truck]
    truck.kill()
    eventually(lambda: base.call("POST", "/v1/runs/call-off", id=7).status == 200)
    await_run(base, "called off")
    site.swap(others, [truck])
    assert truck.call("POST", "/v1/runs/finish", id=7, timeout_s=0).refusal == (504, "timed_out")
    [step] = truck.call("GET", "/v1/commands").lines
    for node in others:
        node.start()
    eventually(lambda: truck.command(step)["outcome"] in ("overtaken", "not sent"))
    assert await_run(truck, "called off") and site.moves()[0] == ["stop"]


def test_a_step_whose_first_try_comes_after_another_console_has_sent_it_is_not_carried_out_again(site):
    base, truck = site.consoles
    truck.log(send_head(base, 7, [["zone:canyon", "siren", "sound", 0]])["index"])
    others = [node for node in site.nodes if node is not base]
    site.swap(others, [])
    late = base.send("siren sound: run 7 step 1", targets="zone:canyon", subject="run", wait="queued",
                     retry_key=uuid.uuid4())
    site.swap([base], others)
    eventually(lambda: truck.call("POST", "/v1/runs/finish", id=7).status == 200)
    await_run(truck, "done")
    base.start()
    eventually(lambda: base.command(late)["outcome"] == "overtaken")
    assert table_of(await_run(base, "done")) == [{"siren-3": "done"}] and site.moves()[0] == ["sound"]


def test_a_bad_plan_is_refused_whole_with_its_line_and_cause(site, cli):
    base = site.consoles[0]
    faults = {"zone:nowhere,sound,": "nowhere", "canyon,sound,": "write zone:canyon", "gate-5,sound,": "topic",
              "zone:town,clsoe,": "is no action", "zone:town,close,soon": "whole number",
              "zone:town,close now,": "follows the action", "siren-3,stop,60": "siren-3 is in step 1 already",
              "zone:town,close *=5,": "is no action", "gate-5,gate-6,close,": "whole number", ",close,": "no unit",
              "zone:town,close,1.000": "plain digits"}
    site.plans.write_text(PLANS + "".join(f"bad-{number},zone:canyon,sound,\nbad-{number},{line}\n"
                                          for number, line in enumerate(faults)))
    for number, cause in enumerate(faults.values()):
        refusal = cli("run", f"bad-{number}", "--data", base.data, code=2).stderr
        assert f"plans.csv, line {9 + 2 * number}: " in refusal and cause in refusal
    assert "CANNOT RUN" in cli("run", "--data", base.data, code=2).stdout
    cli("run", "slow", "--preview", "--data", base.data)

    shown = base.call("GET", "/v1/plans").lines[0]["checksum"]
    site.plans.write_text(PLANS.replace("zone:town", "gate-5"))
    assert "has changed" in base.call("POST", "/v1/runs", plan="evacuate-east", expect=shown).json["message"]
    site.plans.write_text(PLANS.replace("start_s", "delay"))
    assert "start_s" in cli("run", "slow", "--data", base.data, code=2).stderr
    site.plans.unlink()
    site.plans.mkdir()
    assert base.call("GET", "/v1/plans").refusal == (400, "invalid")
    assert site.units[0].call("GET", "/v1/runs").refusal == (409, "not_a_console")
    assert base.call("GET", "/v1/commands").lines == []


def test_the_python_client_runs_and_calls_off(site, client):  # noqa: F811
    console = client.Node(site.consoles[0].data)
    assert [plan["name"] for plan in console.plans()] == ["evacuate-east", "slow"]
    run = console.run("slow")
    assert console.finish(run["id"])["state"] == console.run("slow", run_id=run["id"])["state"] == "running"
    console.call_off(run["id"])
    eventually(lambda: [each["state"] for each in console.runs(plan="slow")] == ["called off"])


def test_a_phone_previews_runs_and_calls_off(site, browser):
    open_board(browser, site.consoles[0])
    press(browser, "#plan-buttons [value=evacuate-east]")
    await_text(browser, "#question", "close zone:town after 12 s: 2 units")
    assert site.consoles[0].call("GET", "/v1/commands").lines == []
    press(browser, "#yes")
    await_text(browser, "#runs h2", "done")
    assert "gate-6 · done by" in text_of(browser, "#runs") and not is_wider_than_phone(browser)
    press(browser, "#runs [data-means='Call off']")
    await_text(browser, "#runs h2", "called off")
    assert site.moves() == [["sound", "stop"], ["sound", "stop"], ["close"], ["close"]]
