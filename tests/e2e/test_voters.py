"""What the operator's tools say about voters that are missing or needed."""

import shutil
import signal
import time
import uuid

from live_mesh import PATIENCE_S, eventually
from open_bug import open_bug, promise
from test_console_page_faults import boot


def test_go_on_refuses_to_discard_voters_that_answer_and_takes_a_corrected_order(mesh, cli):
    console = mesh.consoles[0]
    console.send(b"before")
    gone, running = mesh.relays[:2], mesh.relays[2:]
    for node in mesh.nodes:
        node.kill()
    for node in mesh.consoles + running:
        node.start()
    ids = [relay.id for relay in gone]

    def names_the_gone():
        status = console.status()
        return sorted(status["voters_missing"]) == ids and (status["pause"] or {}).get("cause") == "voters"

    eventually(names_the_gone)
    advice = cli("go-on", "--data", console.data, "--json", code=1)
    assert (sorted(advice["gone"]), advice["can_fork"]) == (ids, False)

    def go_on(relays, timeout, code):
        names = ",".join(str(relay.id) for relay in relays)
        return cli("go-on", "--data", console.data, "--view", advice["view"], "--gone", names,
                   "--timeout", timeout, code=code)

    assert "most voters still answer" in go_on(mesh.relays, PATIENCE_S, code=2).stderr
    assert console.status()["go_on_serial"] == 0
    go_on(gone[:1], 1, code=4)
    eventually(lambda: console.status()["go_on_serial"] > 0)
    go_on(gone, PATIENCE_S, code=0)
    console.send(b"after")


def give_up_a_command(mesh, cli):
    """Console 1 and three relays accept it and are switched off. The others go on without them."""
    stray, console = mesh.consoles
    gone, survivors = mesh.relays[:3], [console, *mesh.relays[3:]]
    console.send(b"before")
    for node in mesh.nodes:
        assert node.texts(1) == ["before"]
    for node in survivors:
        node.kill()
    stray.send(b"given up")
    assert stray.texts(2) == ["before", "given up"]
    mesh.swap([stray, *gone], survivors)
    ids = sorted(node.id for node in [stray, *gone])
    console.await_pause_for(ids)
    cli("go-on", "--data", console.data, "--view", console.status()["view"], "--gone", ",".join(map(str, ids)),
        "--timeout", PATIENCE_S)
    console.send(b"after")
    return stray, gone, survivors


def test_a_unit_whose_log_went_further_than_the_order_to_go_on_halts_nobody_else(mesh, cli):
    stray, _, survivors = give_up_a_command(mesh, cli)
    console = survivors[0]
    stray.start()
    eventually(lambda: any("lacks this unit's entries 2 to 2" in alarm for alarm in stray.status()["alarms"]))
    console.send(b"beside the stray")
    for node in survivors:
        assert node.texts(3) == ["before", "after", "beside the stray"]
        assert not node.status()["halted"]


def test_an_emptied_unit_that_first_hears_a_lost_one_delivers_only_the_log_that_went_on(mesh, cli):
    stray, (emptied, *_), survivors = give_up_a_command(mesh, cli)
    for node in survivors:
        node.kill()
    shutil.rmtree(emptied.data)
    stray.start()
    emptied.start()

    def has_fetched_all():
        status = emptied.status()
        return status["newest_index"] == 2 and status["entries_missing"] == 0

    eventually(has_fetched_all)
    for node in survivors:
        node.start()
    survivors[0].send(b"together again")
    assert emptied.texts(2) == ["before", "after"]


def test_go_on_calls_nothing_safe_at_a_node_that_has_halted(make_mesh, cli, tmp_path):
    mesh = make_mesh(consoles=1, relays=10)
    mesh.start()
    console = mesh.consoles[0]
    voters = console.status()["voters"]
    witness = next(relay for relay in mesh.relays if relay.id not in voters)
    others = [node for node in mesh.nodes if node is not witness]
    for node in others:
        node.kill()
        shutil.copytree(node.data, tmp_path / f"backup-{node.id}")
    for node in others:
        node.start()
    console.send(b"forgotten")
    assert witness.texts(1) == ["forgotten"]
    for node in mesh.nodes:
        node.kill()
    for node in others:
        shutil.rmtree(node.data)
        shutil.copytree(tmp_path / f"backup-{node.id}", node.data)
        node.start()
    console.send(b"kept")
    witness.start()
    eventually(lambda: witness.status()["halted"])
    refusal = cli("go-on", "--data", witness.data, "--gone", witness.status()["voters"][0], code=2)
    assert "has halted" in refusal.stderr


def test_go_on_makes_no_only_voter_of_a_unit_that_started_at_the_present_in_the_pause(make_mesh, cli):
    mesh = make_mesh(consoles=1, relays=12)
    mesh.start()
    mesh.consoles[0].send(b"skipped")
    voters = mesh.consoles[0].status()["voters"]
    *survivors, late = [relay for relay in mesh.relays if relay.id not in voters]
    assert all(relay.texts(1) == ["skipped"] for relay in survivors)
    for node in mesh.nodes:
        node.kill()
    for node in survivors:  # so that the entry is history, and no longer live traffic
        node.start()
    shutil.rmtree(late.data)
    cli("log", "start-at-present", "--give-up-history", late.id, "--data", late.data, "--bundle", late.bundle)
    late.start()
    eventually(lambda: late.status()["voters"] == voters and late.status()["started_at_present"])
    refusal = cli("go-on", "--data", late.data, "--view", late.status()["view"],
                  "--gone", ",".join(map(str, voters)), "--timeout", 5, code=2)
    assert "started at the present" in refusal.stderr


def test_go_on_at_a_voter_that_started_at_the_present_says_to_ask_another(make_mesh, cli):
    mesh = make_mesh(consoles=1, relays=2)
    mesh.start()
    console, (survivor, late) = mesh.consoles[0], mesh.relays
    console.send(b"skipped")
    assert survivor.texts(1) == ["skipped"]
    for node in mesh.nodes:
        node.kill()
    survivor.start()
    shutil.rmtree(late.data)
    cli("log", "start-at-present", "--give-up-history", late.id, "--data", late.data, "--bundle", late.bundle)
    late.start()
    eventually(lambda: late.status()["started_at_present"] and late.status()["pause"])
    assert "ask a node that has the whole log" in cli("go-on", "--data", late.data, code=2).stderr


def test_go_on_discards_no_running_voters_at_a_node_that_has_just_started(make_mesh, cli):
    mesh = make_mesh(consoles=1, relays=10)
    mesh.start()
    before = mesh.consoles[0].status()
    relay = next(relay for relay in mesh.relays if relay.id not in before["voters"])
    relay.kill()
    relay.start()
    cli("go-on", "--data", relay.data, "--view", before["view"], "--gone", ",".join(map(str, before["voters"])),
        "--timeout", PATIENCE_S, code=2)
    assert relay.status()["go_on_serial"] == 0


def test_sign_off_says_to_leave_a_console_on_whose_vote_is_needed(make_mesh, cli):
    mesh = make_mesh(consoles=3, relays=0)
    mesh.start()
    assert "can be switched off" in cli("sign-off", "--data", mesh.consoles[2].data).stdout
    eventually(lambda: 3 not in mesh.consoles[1].status()["sources"])
    assert "leave this console on" in cli("sign-off", "--data", mesh.consoles[1].data, code=1).stdout


@open_bug  # known issue: repeated-sign-off
def test_a_repeated_sign_off_knows_of_a_voter_that_has_died_since_the_first(make_mesh, cli):
    mesh = make_mesh(consoles=1, relays=2)
    mesh.start()
    leaver = mesh.consoles[0]
    leaver.send("hello", wait="delivered")
    cli("sign-off", "--data", leaver.data)
    mesh.relays[0].kill()
    promise(mesh.spawn("sign-off", "--data", leaver.data).wait() != 0)


def test_a_cut_off_console_whose_vote_is_needed_is_not_told_to_switch_off(make_mesh, cli):
    mesh = make_mesh(consoles=2, relays=1)
    mesh.start()
    leaver, heir = mesh.consoles
    boot(leaver, in_reach=False)
    leaver.send("close", wait="queued", retry_key=uuid.uuid4(), first_try="true")
    words = ["sign-off", "--data", leaver.data, "--pass-to", heir.data, "--keep", "--timeout", PATIENCE_S]
    assert "can be switched off" in cli(*words).stdout
    mesh.relays[0].kill()
    eventually(lambda: heir.status()["voters_to_spare"] < 0)
    assert "needs its vote" in cli(*words, code=1).stdout


def test_go_on_signs_no_second_order_against_voters_that_have_come_back(mesh, cli):
    console = mesh.consoles[0]
    console.send(b"before")
    # Without the fifth, which it does not name, the order cannot take effect.
    away = mesh.relays[:4]
    for relay in mesh.relays:
        relay.kill()
    console.send(b"waits", wait="queued")
    eventually(lambda: len(console.status()["voters_missing"]) == 5 and console.status()["pause"])
    stuck = console.status()["view"]
    tool = mesh.spawn("go-on", "--register", "bundles", "--data", console.data, "--view", stuck,
                      "--gone", ",".join(str(relay.id) for relay in away), "--timeout", 3600)
    eventually(lambda: console.status()["go_on_serial"])
    tool.send_signal(signal.SIGSTOP)
    for relay in away:
        relay.start()
    eventually(lambda: console.status()["view"] > stuck)
    console.send(b"after")
    tool.send_signal(signal.SIGCONT)
    time.sleep(3)
    status = console.status()
    assert status["go_on_serial"] == 0
    assert {relay.id for relay in away} <= set(status["voters"])
