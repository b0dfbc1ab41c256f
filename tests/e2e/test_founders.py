"""A founder's entry that comes back from a backup."""

import shutil

import pytest


@pytest.mark.parametrize("restored_by", ["install", "copy", "install after an upgrade"])
def test_a_restored_entry_founds_no_second_order(make_mesh, cli, tmp_path, restored_by):
    [console] = make_mesh(consoles=1, relays=0).nodes
    backup = shutil.copytree(console.bundle, tmp_path / "backup")
    console.start()
    console.send(b"the real first entry")
    console.stop()
    if restored_by == "install after an upgrade":
        for mark in console.bundle.glob("founded-*"):
            mark.unlink()
        console.start()
        console.stop()

    if restored_by == "copy":
        shutil.copytree(backup, console.bundle, dirs_exist_ok=True)
    else:
        assert not cli("install", backup, "--to", console.bundle, "--json")["founder_entry"]
    shutil.rmtree(console.data)
    console.start()
    assert console.submit(b"a second first entry", expiry_s=20).refusal == (410, "expired")
    assert console.status()["pause"]["cause"] == "founding"
