"""Open bugs that take a failing card or a power cut."""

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
