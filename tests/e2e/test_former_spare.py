"""Release 2.0.0 gave a relay's spare the old unit's bundle, with other tokens."""

import shutil

from live_mesh import eventually
from open_bug import open_bug, promise
from test_receipts import receipt_after_done, second_unit


@open_bug
def test_a_spare_with_the_old_units_keys_is_not_disputed(make_mesh):
    mesh = make_mesh(consoles=1, relays=4)
    console, gate = mesh.consoles[0], mesh.relays[0]
    spare = second_unit(mesh, gate)
    spare.bundle = shutil.copytree(gate.bundle, mesh.folder / "spare", ignore=shutil.ignore_patterns("founder-entry"))
    mesh.start()
    mesh.send_until_live_at(gate)
    assert receipt_after_done(console, gate) == "done"
    gate.stop()
    try:
        spare.start()
        eventually(lambda: spare.status()["caught_up"])
        promise(receipt_after_done(console, spare) == "done")
    finally:
        spare.kill()
