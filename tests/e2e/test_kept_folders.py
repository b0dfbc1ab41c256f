"""Data folders and exported logs that released versions wrote. Every later version must open them, and go on.

To keep one more: /usr/bin/python3 tests/e2e/test_kept_folders.py build/release/emberline
Their bundles' keys and tokens have only ever served this test.
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from live_mesh import LiveMesh

KEPT = Path(__file__).parent / "kept_folders"


def send_history(console):
    return [console.send(b"sound siren", retry_key="first", wait="delivered"),
            console.send(b"close gate", retry_key="second", targets=1, if_quiet_since=0, expiry_s=3600,
                         wait="delivered")]


@pytest.mark.parametrize("kept", sorted(KEPT.iterdir()), ids=lambda path: path.name)
def test_a_kept_folder_opens_with_its_log_retry_keys_and_vote(kept, make_mesh):
    console = make_mesh(consoles=1, relays=0).consoles[0]
    shutil.rmtree(console.bundle)
    shutil.copytree(kept / "bundle", console.bundle)
    shutil.copytree(kept / "data", console.data)
    console.start()
    assert (console.status()["delivered"], console.status()["alarms"]) == (2, [])
    assert [command["index"] for command in send_history(console)] == [1, 2]
    console.send(b"new")
    assert console.texts(3) == ["sound siren", "close gate", "new"]


@pytest.mark.parametrize("kept", sorted(KEPT.iterdir()), ids=lambda path: path.name)
def test_a_kept_export_still_matches_its_hashes(kept, cli, tmp_path):
    shutil.copytree(kept / "bundle", tmp_path / "bundle")
    assert cli("log", "import", kept / "log.jsonl", "--bundle", "bundle", "--data", "data", "--json")["entries"] == 2


def keep_folder(program, scratch):
    mesh = LiveMesh(program, scratch, consoles=1, relays=0)
    try:
        mesh.start_medium()
        mesh.start()
        [console] = mesh.consoles
        send_history(console)
        kept = KEPT / f"format-{console.status()['disk_format']}"
        console.stop()
        shutil.copytree(console.bundle, kept / "bundle")
        shutil.copytree(console.data, kept / "data")
        subprocess.run([program, "log", "export", kept / "log.jsonl", "--bundle", console.bundle,
                        "--data", console.data], check=True)
    finally:
        mesh.close()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        keep_folder(Path(sys.argv[1]).resolve(), Path(folder))
