"""A mesh of each earlier release loses power under load, and is upgraded as the changelog says while clients send on.

`kept_meshes` has each one's folders as the power went. Their keys and tokens have only ever served this test.
To keep one more: /usr/bin/python3 tests/e2e/test_upgrades.py PROGRAM NAME
EMBERLINE_EARLIER=PROGRAM upgrades a fresh mesh of that program in their place.
"""

import contextlib
import http.client
import json
import os
import shutil
import sys
import tarfile
import tempfile
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from live_mesh import PATIENCE_S, LiveMesh, LiveNode, eventually

KEPT = Path(__file__).parent / "kept_meshes"
EARLIER = os.environ.get("EMBERLINE_EARLIER")
CLIENTS_AT_A_CONSOLE = 3
LABELS = {3: "gate-3,north", 4: "gate-4,north", 5: "siren-5,"}
# Each client's commands so far, with the index that it was told, or 0 for `unsent`. The last may have no answer.
Record = dict[str, list[tuple[str, int | None]]]


def make_mesh(program: Path, folder: Path) -> LiveMesh:
    return LiveMesh(program, folder, consoles=2, relays=4, labels=LABELS)


def send_on(console: LiveNode, name: str, sent: list[tuple[str, int | None]], is_done: threading.Event) -> None:
    """Repeats each command under its retry key until it has an answer. They need every kind of proof."""
    while not is_done.is_set():
        if not sent or sent[-1][1] is not None:
            sent.append((f"{name} {len(sent)}".ljust([0, 180, 600][len(sent) % 3], "."), None))
        text = sent[-1][0]
        try:
            answer = console.submit(text, retry_key=text.rstrip("."), targets=3, wait="delivered")
        except (OSError, http.client.HTTPException):
            is_done.wait(0.05)
            continue
        if answer.status == 200:
            sent[-1] = (text, answer.json["index"])
        elif answer.json["error"] == "unsent":  # a restart drops what waits for a target
            sent[-1] = (text, 0)
        else:
            assert answer.json["error"] == "in_doubt", answer.body
            is_done.wait(0.05)


@contextlib.contextmanager
def load(mesh: LiveMesh, record: Record) -> Iterator[Callable[[], None]]:
    """Gives a function that waits until every client has had a few more answers."""
    is_done = threading.Event()
    names = {f"client-{console.id}-{number}": console for console in mesh.consoles
             for number in range(CLIENTS_AT_A_CONSOLE)}
    pool = ThreadPoolExecutor(len(names))
    clients = [pool.submit(send_on, console, name, record.setdefault(name, []), is_done)
               for name, console in names.items()]

    def go_on() -> None:
        before = {name: len(sent) for name, sent in record.items()}
        eventually(lambda: any(client.done() for client in clients)
                   or all(len(sent) > before[name] + 3 for name, sent in record.items()))

    try:
        yield go_on
    finally:
        is_done.set()
        pool.shutdown(wait=False)
    for client in clients:
        client.result()


def run_until_power_cut(program: Path, folder: Path) -> None:
    record: Record = {}
    with contextlib.closing(make_mesh(program, folder)) as mesh:
        mesh.start_medium()
        mesh.start()
        with load(mesh, record) as go_on:
            go_on()
            go_on()
            for node in mesh.nodes:
                node.kill()
    (folder / "record.json").write_text(json.dumps(record))


@pytest.mark.parametrize("kept", [None] if EARLIER else sorted(KEPT.iterdir()), ids=lambda path: path and path.name)
def test_an_upgrade_under_load_loses_and_doubles_nothing(emberline: Path, cli: Callable[..., Any], tmp_path: Path,
                                                         kept: Path | None) -> None:
    earlier = tmp_path / "earlier"
    earlier.mkdir()
    if kept:
        shutil.unpack_archive(kept, earlier)
    else:
        run_until_power_cut(Path(str(EARLIER)), earlier)
    record: Record = json.loads((earlier / "record.json").read_text())
    with contextlib.closing(make_mesh(emberline, tmp_path)) as mesh:
        shutil.rmtree(tmp_path / "bundles")
        shutil.copytree(earlier / "bundles", tmp_path / "bundles")
        for node in mesh.nodes:
            node.bundle, node.data = earlier / f"bundles/{node.id}", earlier / f"data/{node.id}"
        (base, _), gate, (*kept_nodes, stolen) = mesh.consoles, mesh.relays[0], mesh.nodes
        had_proofs = "authority" in json.loads((tmp_path / "bundles/mesh.json").read_text())
        if not had_proofs:
            assert "--add-authority" in cli("provision", "nodes.csv", code=2).stderr
            cli("provision", "nodes.csv", "--add-authority")
            for node in mesh.nodes:
                cli("install", f"bundles/{node.id}", "--to", node.bundle)
        mesh.start_medium()
        mesh.start()
        with load(mesh, record) as go_on:
            go_on()
            listed = cli("provision", "nodes.csv", "--json")["to_install_again"]
            for node in mesh.nodes:
                if node.id in listed or not had_proofs:
                    node.stop()
                    cli("install", f"bundles/{node.id}", "--to", node.bundle)
                    node.start()
                    eventually(lambda: node.status()["caught_up"])
            proven_from = 1 if had_proofs else base.send(b"all have their keys")["index"]
            go_on()
            cli("revoke", stolen.id, "--data", base.data, "--timeout", PATIENCE_S)
            go_on()

        last = base.send(b"close", targets="zone:north", wait="delivered")["index"]
        logs = [node.log(last) for node in kept_nodes]
        assert len({tuple((entry["hash"], entry["verdict"] == "order") for entry in log) for log in logs}) == 1
        assert {(entry["verdict"], entry["authenticated"]) for log in logs for entry in log} == {
            ("applies", True), ("unproven", False), ("order", False)}
        commands = [entry for entry in gate.log(last) if (entry["text"] or "").startswith("client")]
        assert sorted((entry["text"], entry["index"]) for entry in commands) == sorted(
            (text, index) for sent in record.values() for text, index in sent if index)
        assert all(entry["authenticated"] for entry in commands if entry["index"] >= proven_from)
        assert {node.status()["orders"]["key"] for node in kept_nodes} == {1}


def without_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        run_until_power_cut(Path(sys.argv[1]).resolve(), Path(scratch))
        with tarfile.open(KEPT / f"{sys.argv[2]}.tar.xz", "w:xz") as archive:
            for part in ("bundles", "data", "record.json"):
                archive.add(Path(scratch) / part, part,
                            filter=without_owner)
