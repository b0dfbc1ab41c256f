"""A node's process and its data folder, through kills, full disks and damage."""

import shutil

from live_mesh import eventually


def fill(mesh, count):
    texts = [f"command {number:03} " + "." * 150 for number in range(count)]
    for text in texts:
        mesh.consoles[0].send(text.encode(), wait="queued")
    for node in mesh.nodes:
        assert node.texts(count) == texts
    return texts


def test_what_was_accepted_survives_killing_every_node(mesh):
    mesh.consoles[0].send(b"before")
    for node in mesh.nodes:
        node.kill()
    mesh.start()
    mesh.consoles[1].send(b"after")
    assert all(node.texts(2) == ["before", "after"] for node in mesh.nodes)


def test_a_folder_serves_one_process_of_one_node(mesh, cli):
    first, second = mesh.relays[:2]
    assert "another emberline process" in cli(*first.arguments(), code=2).stderr
    first.stop()
    assert not (first.data / "api.json").exists()
    second.data = first.data
    assert f"belongs to node {first.id}" in cli(*second.arguments(), code=2).stderr
    cli("provision", "nodes.csv", "--out", "other")
    first.bundle = mesh.folder / "other" / str(first.id)
    assert "belongs to mesh" in cli(*first.arguments(), code=2).stderr


def test_an_emptied_founder_does_not_found_the_mesh_again(lone_console):
    lone_console.send(b"the real first entry")
    lone_console.stop()
    assert not (lone_console.bundle / "founder-entry").exists()
    shutil.rmtree(lone_console.data)
    lone_console.start()
    assert lone_console.submit(b"a second first entry", expiry_s=20).refusal == (410, "expired")
    assert lone_console.status()["pause"]["cause"] == "founding"


def test_a_full_disk_accepts_nothing_says_so_and_recovers(mesh):
    console, other = mesh.consoles
    console.set_disk_full(True)
    assert console.submit(b"unsaved", timeout_s=1, retry_key="k").status in (503, 504)
    eventually(lambda: console.status()["disk_failing"])
    assert console.submit(b"refused").refusal == (503, "disk_failing")
    assert "File too large" in console.status()["summary"]
    other.send(b"meanwhile")
    assert console.status()["delivered"] == 0

    console.set_disk_full(False)
    eventually(lambda: not console.status()["disk_failing"])
    console.send(b"unsaved", retry_key="k")
    assert console.texts(2) == other.texts(2) == ["meanwhile", "unsaved"]


def test_a_console_whose_files_were_deleted_raises_an_alarm_and_confirms_nothing(mesh):
    console, other = mesh.consoles
    console.send(b"before", wait="delivered")
    shutil.rmtree(console.data)
    assert "removed or replaced" in " ".join(console.status()["alarms"])
    assert console.submit(b"unsaved", wait="queued", timeout_s=1).status in (503, 504)
    eventually(lambda: console.status()["disk_failing"])
    console.kill()
    console.start()
    other.send(b"after")
    assert console.texts(2) == ["before", "after"]


def test_a_damaged_entry_is_found_unasked_reported_and_refilled(mesh):
    texts = fill(mesh, 10)
    relay = mesh.relays[0]
    relay.stop()
    database = relay.data / "node.db"
    database.write_bytes(database.read_bytes().replace(b"command 004", b"command 666"))
    relay.start()
    eventually(lambda: relay.status()["entries_refilled"] > 0)
    assert "lost 1 of the log's entries" in " ".join(relay.status()["alarms"])
    assert relay.texts(10) == texts


def test_a_ruined_database_is_reported_kept_aside_and_refilled(mesh):
    texts = fill(mesh, 10)
    relay = mesh.relays[0]
    relay.stop()
    (relay.data / "node.db").write_bytes(b"ruined" * 1000)
    relay.start()
    assert "node.db is unreadable" in " ".join(relay.status()["alarms"])
    assert relay.texts(10) == texts
    assert (relay.data / "damaged-node.db").read_bytes() == b"ruined" * 1000


def test_a_node_says_that_its_radio_is_gone_and_goes_on_when_it_is_back(mesh):
    console = mesh.consoles[0]
    console.send(b"before", wait="delivered")
    mesh.medium.kill()
    eventually(lambda: "radio does not answer" in console.status()["summary"])
    assert console.log(1)[0]["age_s"] is None
    console.send(b"after", wait="queued")
    mesh.start_medium()
    assert mesh.relays[0].texts(2) == ["before", "after"]


def test_a_unit_whose_card_is_full_does_not_call_its_old_log_fresh(mesh):
    console, gate = mesh.consoles[0], mesh.relays[0]
    gate.log(console.send("open")["index"])
    gate.set_disk_full(True)
    index = console.send("close", wait="delivered")["index"]
    eventually(lambda: console.log(1, index)[0]["age_min_s"] > 15)
    console.send("later")
    status = eventually(lambda: (status := gate.status())["newest_index"] > index and status)
    assert not status["caught_up"]
    gate.set_disk_full(False)
    eventually(lambda: gate.status()["caught_up"])
    assert gate.status()["delivered"] > index
