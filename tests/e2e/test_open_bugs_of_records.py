"""Open bugs of exports, successors and the timeline."""

import shutil
import uuid

from live_mesh import eventually
from open_bug import open_bug, promise
from small_cluster import rows_of
from test_console_page_faults import boot
from test_timeline import cells
from test_true_records import gate_in_successor, run  # noqa: F401

pytestmark = open_bug


def test_a_damaged_record_does_not_keep_sound_entries_from_being_exported(lone_console, run):  # noqa: F811
    console = lone_console
    console.send("close", wait="delivered")
    console.stop()
    for file in console.data.glob("node.db*"):
        file.write_bytes(file.read_bytes().replace(b"console/last-id", b"console/last-if"))
    run("log", "export", "log.jsonl", "--bundle", console.bundle, "--data", console.data)
    promise((console.mesh.folder / "log.jsonl").exists())


def test_a_command_that_another_console_sent_is_in_the_timeline_once(mesh, run):  # noqa: F811
    (leaving, heir), key = mesh.consoles, str(uuid.uuid4())
    boot(leaving, in_reach=False)
    eventually(lambda: leaving.submit("close", wait="queued", expiry_s="never", retry_key=key).status == 200)
    heir.send("close", wait="delivered", retry_key=key)
    run("timeline", leaving.data, heir.data, "--out", "all.csv")
    promise(cells(rows_of(mesh.folder / "all.csv"), "command", "text") == [("close",)])


def test_a_successor_offers_the_close_that_its_gate_had_yet_to_carry_out(mesh, cli):
    gate = gate_in_successor(mesh, cli, b"close")
    promise(gate.call("GET", "/v1/inbox", stale="true", follow="false").lines[0].get("text") == "close")


def test_install_doubts_a_unit_whose_data_folder_has_moved(mesh, cli, run):  # noqa: F811
    console, relay = mesh.consoles[0], mesh.relays[0]
    relay.log(console.send("heard")["index"])
    old_mesh = relay.status()["mesh"]
    relay.stop()
    console.send("never heard", wait="delivered")
    console.stop()
    cli("successor", "nodes.csv", "--out", "heirs", "--bundle", relay.bundle, "--data", relay.data,
        "--abandon-mesh", old_mesh)
    bundle = shutil.copytree(console.bundle, mesh.folder / "unit/bundle")
    console.data.rename(mesh.folder / "moved")
    promise(run("install", f"heirs/{console.id}", "--to", bundle).returncode != 0)
