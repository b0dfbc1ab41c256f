"""A used card that is copied, or moved, to another board."""

import shutil
import subprocess
from pathlib import Path

import pytest
from live_mesh import LiveMesh, LiveNode, eventually
from test_nodes import rows_at
from test_receipts import receipt_after_done, second_unit


@pytest.fixture
def start_on_board(tmp_path, monkeypatch):
    shim = tmp_path / "shim.so"
    subprocess.run(["c++", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("board_shim.cpp")], check=True)

    def start(node: LiveNode, board: int) -> None:
        serial = tmp_path / f"serial-{board}"
        serial.write_text(f"{board:016x}\0")
        with monkeypatch.context() as environment:
            environment.setenv("LD_PRELOAD", str(shim))
            environment.setenv("BOARD_SERIAL", str(serial))
            environment.setenv("ASAN_OPTIONS", "verify_asan_link_order=0")
            node.start()
    return start


@pytest.fixture
def field(make_mesh, start_on_board) -> LiveMesh:
    """Its first relay has worked on board 1, and is off."""
    mesh = make_mesh(consoles=2, relays=5)
    console, gate = mesh.consoles[0], mesh.relays[0]
    start_on_board(gate, 1)
    for node in set(mesh.nodes) - {gate}:
        node.start()
    mesh.send_until_live_at(gate)
    eventually(lambda: rows_at(console, wait="true")[gate.id]["heard"])
    assert receipt_after_done(console, gate) == "done"
    gate.stop()
    return mesh


@pytest.mark.parametrize("original_runs", [True, False])
def test_a_copy_is_disputed_before_any_command_names_it(field: LiveMesh, start_on_board, original_runs) -> None:
    console, gate = field.consoles[0], field.relays[0]
    others = set(field.nodes) - {gate}
    for node in others:
        node.stop()
    copy = second_unit(field, gate)
    copy.bundle = shutil.copytree(gate.bundle, field.folder / "second-bundle")
    shutil.copytree(gate.data, copy.data)
    try:
        start_on_board(copy, 2)
        if original_runs:
            start_on_board(gate, 1)
        for node in others:
            node.start()
        eventually(lambda: console.status()["disputed"] == [gate.id])
        if original_runs:
            gate.stop()
        assert receipt_after_done(console, copy) == "disputed"
    finally:
        copy.kill()


def test_a_moved_card_confirms_nothing_until_it_has_a_new_bundle(field: LiveMesh, start_on_board, cli) -> None:
    console, gate = field.consoles[0], field.relays[0]
    start_on_board(gate, 1)
    assert receipt_after_done(console, gate) == "done", "a restart is the same installation"
    gate.stop()
    start_on_board(gate, 2)
    assert receipt_after_done(console, gate) == "disputed"
    gate.stop()
    cli("provision", "nodes.csv", "--replace", gate.id)
    start_on_board(gate, 2)
    eventually(lambda: not console.status()["disputed"])
    assert receipt_after_done(console, gate) == "done"
