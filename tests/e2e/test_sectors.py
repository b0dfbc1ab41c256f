"""One console at most holds a sector, and `sign-off` tells what it leaves behind."""

import contextlib
import shutil
import subprocess
import uuid

import pytest
from crew_site import CrewSite
from test_proofs import edit_document
from live_mesh import PATIENCE_S, eventually
from pages import await_text, is_wider_than_phone
from test_board import open_board, press
from test_console_page_faults import boot
from test_examples import field  # noqa: F401
from test_python_client import client  # noqa: F401

TAKE = "take sector-3 after 0"


@pytest.fixture
def trucks(emberline, tmp_path):
    with contextlib.closing(CrewSite(emberline, tmp_path, trucks=3)) as site:
        yield site.begin().consoles


def step(console, verb, sector="sector-3", **options):
    return console.call("POST", "/v1/sectors", step=verb, sector=sector, **options)


def holders(console):
    eventually(lambda: console.status()["caught_up"])
    return {each["sector"]: each["holder"] for each in console.call("GET", "/v1/sectors").lines}


def catch_up(console, other):
    console.log(1, start=other.status()["delivered"])


def caught_up(consoles):
    eventually(lambda: all(console.status()["caught_up"] for console in consoles))
    return consoles


def sign_off_with_queued(mesh, text, *words, **options):
    console, *others = mesh.nodes
    eventually(lambda: console.status()["caught_up"])
    for node in others:
        node.stop()
    console.send(text, wait="queued", **options)
    process = mesh.spawn("sign-off", "--data", console.data, "--timeout", PATIENCE_S, *words)
    eventually(lambda: console.status()["signing_off"] or process.poll() is not None)
    for node in others:
        node.start()
    return process.stdout.read()


def test_the_holder_changes_at_the_accept_and_no_third_truck_gets_between(trucks, cli):
    first, second, third = trucks

    def sector(console, *words, code=0):
        eventually(lambda: console.status()["delivered"] == max(each.status()["delivered"] for each in trucks))
        result = cli("sector", *words, "--data", console.data, code=code)
        return result.stdout + result.stderr

    assert sector(first, "take", "Sector 3") == "sector-3 is held by truck-1.\n"
    assert "held by truck-1" in sector(second, "accept", "sector-3", code=1)
    assert "and offered to truck-2" in sector(first, "offer", "sector-3", "--to", "truck-2")
    assert "held by truck-1" in sector(third, "take", "sector\u20133", code=1)
    for verb in "take", "accept", "release":
        assert "held by truck-1, and offered to truck-2" in sector(third, verb, "sector-3", code=1)
    assert sector(second, "accept", "sector-3") == sector(third, "list") == "sector-3 is held by truck-2.\n"
    assert "held by truck-2" in sector(first, "release", "sector-3", code=1)
    assert sector(second, "release", "sector-3") == "sector-3 is free.\n"
    assert third.status()["delivered"] <= 4
    for wrong in ["offer", "x"], ["offer", "x", "--to", "gate-6"], ["offer", "x", "--to", 1], ["seize", "x"], ["take"]:
        sector(first, *wrong, code=2)


def test_an_offer_that_is_withdrawn_or_shown_too_long_ago_cannot_be_accepted(trucks):
    first, second, _ = trucks
    step(first, "take")
    shown = step(first, "offer", to=second.id).json["index"]
    assert step(first, "take").json["offered_to"] is None
    catch_up(second, first)
    assert step(second, "accept").refusal == (409, "held")
    step(first, "offer", to=second.id)
    catch_up(second, first)
    assert step(second, "accept", after=shown).refusal == (409, "held")
    second.send(f"accept sector-3 after {shown}", subject="sector", wait="delivered")  # as if it had been held up
    assert holders(second) == {"sector-3": first.id}


def test_of_consoles_that_all_see_it_free_one_gets_it(trucks):
    racers = [truck.mesh.spawn("sector", "take", "sector-3", "--data", truck.data) for truck in trucks]
    codes = [racer.wait() for racer in racers]
    assert sorted(codes) == [0, 1, 1]
    assert all(holders(truck) == {"sector-3": 1 + codes.index(0)} for truck in trucks)


def test_a_lost_trucks_sector_is_seized_and_it_learns_so_on_its_return(trucks, client):  # noqa: F811
    lost, second, _ = trucks
    step(lost, "take")
    catch_up(second, lost)
    lost.kill()
    console = client.Node(second.data)
    with pytest.raises(client.Refused, match="held by truck-1"):
        console.sector("take", "sector-3")
    assert console.sector("seize", "sector-3", reason="its drone: is down")["seized_from"] == lost.id
    assert console.sectors()[0]["holder"] == second.id
    lost.start()
    assert holders(lost) == {"sector-3": second.id}
    assert "which seized it from truck-1 (its drone: is down)" in step(lost, "take").json["message"]
    assert [entry["topic"] for entry in lost.call("GET", "/v1/inbox").lines[:-1]] == ["message"]


@pytest.mark.parametrize("way", ["command line", "python", "page"])
def test_a_seizure_waits_until_the_lost_truck_would_know_of_its_cut(trucks, cli, client, request, way):  # noqa: F811
    lost, second, _ = trucks
    second.log(step(lost, "take").json["index"])
    lost.kill()
    if way == "command line":
        cli("sector", "seize", "sector-3", "--reason", "burnt", "--data", second.data, "--timeout", PATIENCE_S)
    elif way == "python":
        client.Node(second.data).sector("seize", "sector-3", reason="burnt")
    else:
        browser = request.getfixturevalue("browser")
        open_board(browser, second)
        press(browser, "#show-crews")
        press(browser, "#sector-rows [data-means^=seize]")
        browser.execute_script("document.getElementById('answer').value = 'burnt'")
        press(browser, "#yes")
        await_text(browser, "#sector-rows .state", "yours")
    sector = second.call("GET", "/v1/sectors").json
    assert sector["holder"] == second.id and not sector["settling"]
    assert second.log(1, start=sector["index"])[0]["age_max_s"] >= 15


def test_no_step_gets_round_a_seizure_that_is_settling(trucks, cli):
    lost, second, third = trucks
    second.log(step(lost, "take").json["index"])
    lost.kill()
    seizure = second.send("seize sector-3 from 1 after 1: burnt", subject="sector", require_proof="true",
                          wait="delivered")["index"]
    assert step(second, "release").status == 200
    catch_up(third, second)
    assert step(third, "take").json["holder"] == third.id
    assert third.log(1, start=seizure)[0]["age_max_s"] >= 15


def test_a_seizure_takes_only_from_the_holder_that_its_crew_saw(trucks, cli, client):  # noqa: F811
    lost, first, second = trucks
    first.log(step(lost, "take").json["index"])
    seized = step(first, "seize", reason="burnt").json
    second.log(seized["index"])
    words = "sector", "seize", "sector-3", "--reason", "burnt", "--data", second.data
    assert f"--after {seized['index']}" in cli(*words, code=1).stderr
    with pytest.raises(client.Refused, match="may be flying"):
        client.Node(second.data).sector("seize", "sector-3", reason="burnt", after=seized["index"] - 1)
    assert holders(second) == {"sector-3": first.id}
    for _ in "try", "repeat":
        cli(*words, "--after", seized["index"])
    assert holders(second) == {"sector-3": second.id}


def test_a_cut_off_console_is_not_told_that_it_holds_what_it_sees_free(trucks, cli):
    base, *others = trucks[0].mesh.nodes
    for node in others:
        node.kill()
    assert "not decided" in cli("sector", "take", "sector-3", "--data", base.data, "--timeout", 1, code=4).stderr


def test_a_holder_whose_release_is_on_its_way_is_not_told_that_it_holds(trucks, cli):
    base, *others = caught_up(trucks)[0].mesh.nodes
    cli("sector", "take", "sector-3", "--data", base.data, "--timeout", PATIENCE_S)
    for node in others:
        node.kill()
    for verb in "release", "take":
        assert "not decided" in cli("sector", verb, "sector-3", "--data", base.data, "--timeout", 1, code=4).stderr


def test_a_take_that_waited_in_a_cut_while_another_won_is_answered_with_the_holder(field, emberline, cli):  # noqa: F811
    def take(console, timeout_s):
        return ["sector", "take", "sector-3", "--data", field.row(console)["data"], "--timeout", str(timeout_s)]

    field.cut_off(2)
    cli(*take(2, 1), code=4)
    assert cli(*take(1, 3000)).stdout == "sector-3 is held by node 1.\n"
    with subprocess.Popen([emberline, *take(2, 3000)], stderr=subprocess.PIPE, text=True) as retry:
        eventually(lambda: len(field.ask(2, "/v1/commands")) == 2)
        field.cut_off()
        assert "another step came first: sector-3 is held by node 1" in retry.communicate()[1] and retry.returncode == 1
    assert field.ask(2, "/v1/log?subject=sector")[-1]["console"] == 2
    assert "held by node 1" in cli(*take(2, 3000), code=1).stderr
    field.restart(1)
    assert [field.ask(console, "/v1/sectors")[0]["holder"] for console in (1, 2)] == [1, 1]


def test_a_step_that_is_retried_at_another_console_counts_only_for_the_first(mesh):
    holder, other = caught_up(mesh.consoles)
    options = {"subject": "sector", "retry_key": str(uuid.uuid4()), "wait": "delivered"}
    other.log(holder.send(TAKE, **options)["index"])
    other.send(TAKE, **options)
    other.send("release sector-3 after 1", subject="sector", wait="delivered")
    assert holders(other) == {"sector-3": holder.id}
    assert step(other, "take").refusal == (409, "held") and step(holder, "take").status == 200


def test_a_console_that_cannot_judge_a_take_neither_lists_the_sector_as_free_nor_grants_it(mesh, cli):
    late, holder = caught_up(mesh.consoles)
    taken = step(holder, "take").json["index"]
    late.kill()
    shutil.rmtree(late.data)
    for node in mesh.nodes[1:]:  # so that the take is history, and no longer live traffic
        node.log(taken)
        node.stop()
        node.start()
    # A console takes that order only while it runs, where it would race with the refill.
    as_relay = shutil.copytree(late.bundle, mesh.folder / "as-relay")
    edit_document(as_relay / "node.json", lambda bundle: bundle.update(role="relay"))
    cli("log", "start-at-present", "--give-up-history", late.id, "--bundle", as_relay, "--data", late.data)
    late.start()
    eventually(lambda: late.status()["caught_up"] and late.status()["first_index"] > taken)
    for answer in late.call("GET", "/v1/sectors"), step(late, "take"):
        assert answer.status == 503 and "cannot tell who holds" in answer.json["message"]


def test_a_successor_names_a_lost_holders_sector_and_then_gives_it_to_one_console(mesh, cli):
    survivor, holder = caught_up(mesh.consoles)
    for verb, sector in ("take", "sector-3"), ("take", "sector-4"), ("release", "sector-4"):
        assert step(holder, verb, sector).status == 200
    survivor.log(3)
    old_mesh = survivor.status()["mesh"]
    for node in mesh.nodes:
        node.stop()
    heirs = cli("successor", "nodes.csv", "--out", "heirs", "--bundle", survivor.bundle, "--data", survivor.data,
                "--abandon-mesh", old_mesh, "--not-founders", holder.id, "--json")
    for node in mesh.nodes:
        node.bundle, node.data = mesh.folder / "heirs" / str(node.id), mesh.folder / "new-data" / str(node.id)
        if node is not holder:
            cli("log", "import", heirs["log"], "--bundle", node.bundle, "--data", node.data)
            node.start()
    assert heirs["give_again"]["sectors"] == ["sector-3"] and holders(survivor) == {}
    assert step(survivor, "take").status == 200

    holder.start()  # any unit, with an empty disk and the bundle of that id
    assert holders(holder) == {"sector-3": survivor.id} and step(holder, "take").refusal == (409, "held")


def test_a_phone_takes_offers_and_seizes(trucks, browser):
    first, second, _ = trucks

    def answer(words=""):
        eventually(lambda: browser.execute_script("return document.querySelector('dialog').open"))
        browser.execute_script("document.getElementById('answer').value = arguments[0]", words)
        press(browser, "#yes")

    open_board(browser, first)
    press(browser, "#show-crews")
    browser.execute_script("document.getElementById('sector-name').value = '<b>Sector 3'")
    press(browser, "#new-sector button")
    answer()
    await_text(browser, "#sector-rows", "<b>sector-3 is held by truck-1")
    press(browser, "#sector-rows [data-means^=offer]")
    answer("truck-2")
    await_text(browser, "#sector-rows", "offered to truck-2")
    catch_up(second, first)
    assert step(second, "accept", "<b>sector-3").status == 200
    press(browser, "#sector-rows [data-means^=seize]")
    answer("no answer")
    await_text(browser, "#sector-rows", "seized it from truck-2 (no answer)")
    assert not is_wider_than_phone(browser)


def test_sign_off_names_a_command_that_was_overridden_meanwhile(mesh):
    mesh.consoles[0].log(mesh.consoles[1].send("open", targets=3, wait="delivered")["index"])
    assert "overridden" in sign_off_with_queued(mesh, "close", targets=3, if_quiet_since=0)


def test_sign_off_does_not_go_ahead_while_it_cannot_tell_its_sectors(mesh, cli):
    [console] = caught_up(mesh.consoles[:1])
    console.send(TAKE, subject="sector", wait="delivered")
    boot(console, in_reach=False)
    assert "cannot tell which sectors" in cli("sign-off", "--data", console.data, code=1).stdout
    assert not console.status()["signing_off"]


def test_sign_off_does_not_leave_with_a_sector_whose_take_was_still_queued(mesh):
    assert "can take them: sector-3" in sign_off_with_queued(mesh, TAKE, subject="sector")
    assert not mesh.nodes[0].status()["signing_off"]


@pytest.mark.parametrize("option, words", [("--release", "released: sector-3"), ("--keep", "take them: sector-3")])
def test_sign_off_does_with_that_sector_as_it_is_told(mesh, option, words):
    assert words in sign_off_with_queued(mesh, TAKE, option, subject="sector")
    assert mesh.nodes[0].status()["signing_off"]


def test_a_name_that_grows_as_it_is_folded_has_one_holder(mesh):
    holder, other = caught_up(mesh.consoles)
    name = "İ" + "x" * 28
    other.log(step(holder, "take", name + "Ç").json["index"])
    assert step(other, "take", name + "ç").refusal == (409, "held")
    assert step(other, "take", name + "ö").status == 200
    other.log(holder.send("ours", subject=name + "Ç", if_quiet_since=0)["index"])
    assert other.submit("ours", subject=name + "ç", if_quiet_since=0).json["verdict"] == "overridden"


def test_sign_off_names_a_command_that_ended_while_a_release_waited(mesh):
    console, *others = caught_up(mesh.nodes)
    console.send(TAKE, subject="sector", wait="delivered")
    console.send("open", targets=3, wait="delivered")
    for node in others:
        node.stop()
    ticket = console.send("close", targets=3, if_quiet_since=0, expiry_s="never", wait="queued")["ticket"]
    process = mesh.spawn("sign-off", "--data", console.data, "--timeout", PATIENCE_S, "--release")
    eventually(lambda: console.status()["signing_off"] or b'"release s' in console.call("GET", "/v1/commands").body)
    for node in others:
        node.start()
    assert f"command {ticket}, accepted" in process.stdout.read()


def test_sign_off_names_an_ended_command_if_its_release_fails_behind_a_queued_one(mesh):
    console, *others = caught_up(mesh.nodes)
    console.send(TAKE, subject="sector", wait="delivered")
    console.send("open", targets=3, wait="delivered")
    for node in others:
        node.stop()
    console.send("release sector-3 after 2", subject="sector", expiry_s="never", wait="queued")
    ticket = console.send("close", targets=3, if_quiet_since=0, expiry_s="never", wait="queued")["ticket"]
    process = mesh.spawn("sign-off", "--data", console.data, "--timeout", PATIENCE_S, "--release")
    eventually(lambda: console.status()["signing_off"] or
               console.call("GET", "/v1/commands").body.count(b'"release s') == 2)
    for node in others:
        node.start()
    assert f"command {ticket}, " in process.stdout.read()
