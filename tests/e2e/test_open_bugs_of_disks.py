"""Open bugs that take a failing card or a power cut."""

from live_mesh import PATIENCE_S, eventually
from open_bug import open_bug, promise

pytestmark = open_bug


def has_fire(console, path="/v1/events"):
    answer = console.call("GET", path)
    assert answer.status == 200, answer.body
    return b'"fire"' in answer.body


def test_a_console_keeps_an_event_that_it_listed_while_its_card_was_full(mesh):
    sound, full = mesh.consoles
    full.set_disk_full(True)
    assert sound.call("POST", "/v1/events", "fire", wait="true", timeout_s=PATIENCE_S).status == 200
    eventually(lambda: has_fire(full))
    mesh.swap(mesh.nodes, [full])
    promise(has_fire(full))
