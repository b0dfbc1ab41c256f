"""Open bugs that take a failing card or a power cut."""

import json

from live_mesh import PATIENCE_S, eventually
from open_bug import open_bug, promise

pytestmark = open_bug


def has_fire(console, path="/v1/events"):
    answer = console.call("GET", path)
    assert answer.status == 200, answer.body
    return b'"fire"' in answer.body


def let_pass(console, seconds):
    """By the mesh's time."""
    index = console.send("mark", wait="delivered")["index"]
    eventually(lambda: console.log(1, index)[0]["age_min_s"] > seconds)


def test_a_console_whose_logbook_is_removed_still_saves_its_notes(lone_console):
    console = lone_console
    console.send("close", targets=1, wait="delivered")
    eventually((console.data / "logbook/seal").exists)
    console.stop()
    console.start()
    (console.data / "logbook").rename(console.mesh.folder / "removed")
    console.send("open", targets=1, wait="delivered")
    eventually(lambda: console.call("POST", "/v1/log/2/done").status == 200)
    eventually(lambda: b'"done"' in console.call("GET", "/v1/log", record="true").body)
    console.call("POST", "/v1/events", "fire")
    eventually(lambda: has_fire(console, "/v1/notes"))
    console.stop()
    console.start()
    promise(b"lost power or was killed" not in console.call("GET", "/v1/notes").body)


def test_a_console_whose_card_is_full_sends_its_event_as_it_says(mesh):
    sound, full = mesh.consoles
    full.set_disk_full(True)
    assert "sends the event" in full.call("POST", "/v1/events", "fire").json["message"]
    let_pass(sound, 20)
    promise(has_fire(sound))


def test_a_console_keeps_an_event_that_it_listed_while_its_card_was_full(mesh):
    sound, full = mesh.consoles
    full.set_disk_full(True)
    assert sound.call("POST", "/v1/events", "fire", wait="true", timeout_s=PATIENCE_S).status == 200
    eventually(lambda: has_fire(full))
    mesh.swap(mesh.nodes, [full])
    promise(has_fire(full))


def test_a_first_start_on_a_card_that_can_make_no_file_disputes_no_id(make_mesh):
    mesh = make_mesh(consoles=1, relays=3)
    console, gate = mesh.consoles[0], mesh.relays[-1]
    gate.data.mkdir(parents=True)
    for folder in gate.bundle, gate.data:
        folder.chmod(0o500)
    gate.process = mesh.spawn("--user", mesh.program, *gate.arguments(), "--json", program="unshare")  # not as root
    gate.url = json.loads(gate.process.stdout.readline())["url"]
    for folder in gate.bundle, gate.data:
        folder.chmod(0o700)
    for node in mesh.nodes[:-1]:
        node.start()
    for _ in range(2):
        close = console.send("close", targets=gate.id, wait="accepted")
        eventually(lambda: gate.call("POST", f"/v1/log/{close['index']}/done").status == 200)
        eventually(lambda: console.command(close)["receipts"][0]["state"] in ("done", "disputed"))
        promise(console.command(close)["confirmed"])
        gate.kill()
        gate.start()
