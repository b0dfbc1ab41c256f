"""`emberline test` shows beforehand what will work, and a node reads its own battery."""

from crew_site import await_run, table_of
from live_mesh import PATIENCE_S, eventually
from pages import await_text, is_wider_than_phone, text_of
from test_board import open_board, press
from test_plans import site  # noqa: F401
from test_python_client import client  # noqa: F401

EVERYWHERE = "zone:canyon,zone:ridge,zone:town"


def give_test(site, unit, program):  # noqa: F811
    site.acts[unit.id].kill()
    site.acts[unit.id].wait()
    if program:
        site.act(unit, "--test", program, "--timeout", 3600)


def test_the_table_tells_a_sound_unit_from_a_broken_an_untested_and_a_dead_one(site, cli):  # noqa: F811
    base, truck = site.consoles
    sound, broken, untested, dead = site.units
    base.send("close", targets="gate-5", wait="confirmed")
    for unit, program in (sound, "echo >> tested"), (broken, "exit 3"), (dead, None):
        give_test(site, unit, program)
    cli("test", "--to", EVERYWHERE, "--data", base.data, "--timeout", 3, code=4)

    def results():
        return {unit["name"]: (unit["state"], unit["reason"])
                for step in await_run(base, "running")["steps"] for unit in step["units"]}

    eventually(lambda: results() == {"siren-3": ("done", None), "siren-4": ("failed", "program ended with 3"),
                                     "gate-5": ("failed", "has no test"), "gate-6": ("no report", None)})
    eventually(lambda: b"siren failed its test" in truck.call("GET", "/v1/events").body)
    assert b"gate failed" not in truck.call("GET", "/v1/events").body
    assert site.moves() == [[], [], ["close"], []] and (site.folder / "tested").read_text() == "\n"
    row = base.call("GET", "/v1/nodes", target=untested.id, wait="true").json
    assert (row["condition"], row["wanted"]["action"], len(row["by_topic"])) == ("well", "close", 1)

    passed = cli("test", "--to", "siren-3,gate-6", "--topic", "siren", "--data", base.data, "--timeout", PATIENCE_S,
                 "--json")
    assert table_of(passed) == [{"siren-3": "done"}] and not passed["can_call_off"]
    cli("test", "--to", "siren-4", "--data", base.data, "--timeout", PATIENCE_S, code=1)
    assert "no unit of" in cli("test", "--to", "gate-6", "--topic", "siren", "--data", base.data, code=2).stderr


def test_a_unit_of_unknown_kind_is_tested_too(site, cli):  # noqa: F811
    base, (_, _, sound, broken) = site.consoles[0], site.units
    roster = site.folder / "nodes.csv"
    roster.write_text(roster.read_text().replace("gate-6,town,gate", "gate-6,town,Boom"))
    cli("provision", roster, "--out", "bundles", "--rename", "--data", base.data)
    give_test(site, sound, "true")
    give_test(site, broken, "false")
    for to in "zone:town", "gate-5,gate-6":
        run = base.call("POST", "/v1/runs", test=to).json
        eventually(lambda: table_of(await_run(base, "running", id=run["id"])) == [
            {"gate-5": "done", "gate-6": "failed"}, {"gate-6": "no report"}])


def test_a_test_gives_way_to_a_command_and_undoes_none_that_waits(site, client):  # noqa: F811
    base, (siren, _, gate, _) = site.consoles[0], site.units
    give_test(site, gate, "touch testing; sleep 3000")
    give_test(site, siren, "true")
    console = client.Node(base.data)
    console.test(gate.id)
    eventually((site.folder / "testing").exists)
    base.send("close", targets=gate.id, wait="confirmed")
    eventually(lambda: await_run(base, "failed")["steps"][0]["units"][0]["reason"] == "busy")

    waiting = base.send("sound *=80000", targets=siren.id, wait="delivered")
    await_run(base, "done", id=console.test(siren.id)["id"])
    assert base.command(waiting)["receipts"][0]["state"] == "delivered"


def test_a_phone_tests_a_zone_and_shows_a_low_battery(site, browser):  # noqa: F811
    base, gate = site.consoles[0], site.units[2]
    for name, attributes in {"mains": {"type": "Mains", "capacity": 1},
                             "pack": {"type": "Battery", "charge_now": 600_000, "charge_full": 5_000_000},
                             "spare": {"type": "Battery", "capacity": 90}, "broken": {"type": "Battery"},
                             "mouse": {"type": "Battery", "scope": "Device", "capacity": 3}}.items():
        (site.folder / "supplies" / name).mkdir(parents=True)
        for attribute, value in attributes.items():
            (site.folder / "supplies" / name / attribute).write_text(f"{value}\n")
    gate.stop()
    gate.options = ["--power-supply", site.folder / "supplies"]
    gate.start()
    for unit in site.units[2:]:
        give_test(site, unit, "true")
    open_board(browser, base)
    await_text(browser, f"#unit-rows [value='{gate.id}']", "battery 12%")
    assert text_of(browser, "#unit-rows").count("battery") == text_of(browser, "[value='5']").count("battery")
    press(browser, "#zones [value=town]")
    press(browser, "#test")
    await_text(browser, "#runs", "2 done")
    assert not is_wider_than_phone(browser)

    gate.call("POST", "/v1/state", battery=70)
    eventually(lambda: base.call("GET", "/v1/nodes", target=gate.id, wait="true").json["battery"] == 70)
