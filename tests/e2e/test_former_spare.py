"""Release 2.0.0 gave a relay's spare the old unit's bundle, with other tokens.

No node can tell such a spare from a bundle that was installed twice, so the upgrade makes it again.
"""

import shutil

from live_mesh import eventually
from test_receipts import receipt_after_done, second_unit


def test_a_spare_with_the_old_units_keys_confirms_once_it_is_made_again(make_mesh, cli):
    mesh = make_mesh(consoles=1, relays=4)
    console, gate = mesh.consoles[0], mesh.relays[0]
    spare = second_unit(mesh, gate)
    drawer = shutil.copytree(gate.bundle, mesh.folder / "spare", ignore=shutil.ignore_patterns("founder-entry"))
    spare.bundle, gate.bundle = drawer, shutil.copytree(gate.bundle, mesh.folder / "in-the-field")
    mesh.start()
    mesh.send_until_live_at(gate)
    assert receipt_after_done(console, gate) == "done"
    cli("provision", "nodes.csv", "--replace", gate.id)
    cli("install", mesh.folder / "bundles" / str(gate.id), "--to", drawer)
    gate.stop()
    spare.start()
    eventually(lambda: console.call("GET", "/v1/orders").json["enrolments"] and spare.status()["caught_up"])
    assert receipt_after_done(console, spare) == "done"
