"""Open bugs in what clients are told."""

from live_mesh import eventually
from open_bug import open_bug, promise

pytestmark = open_bug


def caught_up(consoles):
    eventually(lambda: all(console.status()["caught_up"] for console in consoles))
    return consoles


def test_a_unit_whose_card_is_full_does_not_call_its_old_log_fresh(mesh):
    console, gate = mesh.consoles[0], mesh.relays[0]
    gate.log(console.send("open")["index"])
    gate.set_disk_full(True)
    index = console.send("close", wait="delivered")["index"]
    eventually(lambda: console.log(1, index)[0]["age_min_s"] > 15)
    console.send("later")
    status = eventually(lambda: (status := gate.status())["newest_index"] > index and status)
    promise(not status["caught_up"])
