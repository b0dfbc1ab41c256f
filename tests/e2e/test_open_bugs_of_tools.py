"""Open bugs of the operator's tools."""

import subprocess

import pytest
from live_mesh import PATIENCE_S, eventually
from open_bug import open_bug, promise

pytestmark = open_bug


@pytest.fixture
def run(emberline, tmp_path):
    """Unlike `cli`, it takes any exit code."""
    return lambda *words: subprocess.run([emberline, *map(str, words)], cwd=tmp_path, capture_output=True, text=True)


@pytest.fixture
def provision(run, tmp_path):
    def provision(roster, console, *words):
        (tmp_path / "site.csv").write_text(roster)
        return run("provision", "site.csv", "--rename", "--data", console.data, *words)

    return provision


def sign_off_with_queued(mesh, text, **options):
    console, *others = mesh.nodes
    eventually(lambda: console.status()["caught_up"])
    for node in others:
        node.stop()
    console.send(text, wait="queued", **options)
    process = mesh.spawn("sign-off", "--data", console.data, "--timeout", PATIENCE_S)
    eventually(lambda: console.status()["signing_off"] or process.poll() is not None)
    for node in others:
        node.start()
    return process.stdout.read()


def test_sign_off_names_a_subject_whose_take_was_still_queued(mesh):
    promise("sector-3" in sign_off_with_queued(mesh, "take", subject="sector-3", if_quiet_since=0))
