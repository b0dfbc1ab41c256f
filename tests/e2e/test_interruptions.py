"""Each command that writes a register or a bundle is killed at every write in turn, and then run again."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import sqlite3
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from live_mesh import PATIENCE_S, LiveNode
from test_proofs import edit_document

Cli = Callable[..., Any]
Interrupt = Callable[..., Iterator[dict[str, Any]]]
ROSTER = "id,role,name,zone\n1,console,base,\n2,relay,gate,south\n"


@pytest.fixture(scope="module")
def shim(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("shim") / "shim.so"
    subprocess.run(["c++", "-shared", "-fPIC", "-o", path, Path(__file__).with_name("kill_shim.cpp")], check=True)
    return path


@pytest.fixture
def run_killed(emberline: Path, shim: Path, tmp_path: Path) -> Callable[..., subprocess.CompletedProcess[str]]:
    def run(step: int, *words: object) -> subprocess.CompletedProcess[str]:
        environment = {"LD_PRELOAD": str(shim), "KILL_AT": str(step), "ASAN_OPTIONS": "verify_asan_link_order=0"}
        return subprocess.run([emberline, *map(str, words), "--json"], cwd=tmp_path, env=os.environ | environment,
                              capture_output=True, text=True)

    return run


@pytest.fixture
def interrupt(run_killed: Cli, cli: Cli, tmp_path: Path) -> Interrupt:
    """Gives the answer for each place of the kill. Every try starts from what the folder `work` holds now."""
    work, start = tmp_path / "work", tmp_path / "start"
    work.mkdir()
    (tmp_path / "roster.csv").write_text(ROSTER)

    def answers(*words: object) -> Iterator[dict[str, Any]]:
        work.rename(start)
        for step in itertools.count(1):
            shutil.rmtree(work, ignore_errors=True)
            shutil.copytree(start, work)
            first = run_killed(step, *words)
            assert first.returncode in (0, -signal.SIGKILL), first.stderr
            yield json.loads(first.stdout) if first.stdout else cli(*words, "--json")
            if first.returncode == 0:
                assert step > 5
                return

    return answers


def read(path: Path) -> Any:
    return json.loads(path.read_text())


def zones_in(bundle: Path) -> dict[int, list[str]]:
    return {unit["node"]: unit["zones"] for unit in read(bundle / "names.json")["units"]}


def test_founding(interrupt: Interrupt, tmp_path: Path) -> None:
    folder = tmp_path / "work/bundles"
    for answer in interrupt("provision", "roster.csv", "--out", folder, "--slowdown", 2, "--require-proof"):
        assert sorted(path.name for path in folder.iterdir()) == ["1", "2", "mesh.json"]
        assert [read(folder / name / "node.json")["mesh"] for name in "12"] == [answer["mesh"]] * 2
        assert zones_in(folder / "2") == {2: ["south"]}
        assert all((folder / str(founder) / "founder-entry").exists() for founder in answer["founders"])


def test_adding_to_a_register_of_the_last_release(interrupt: Interrupt, cli: Cli, tmp_path: Path) -> None:
    folder = tmp_path / "work/bundles"
    cli("provision", "roster.csv", "--out", folder)
    edit_document(folder / "mesh.json", lambda document: document.pop("founding"))
    shutil.rmtree(folder / "1")
    (tmp_path / "roster.csv").write_text(ROSTER + "3,console,truck,\n")
    for answer in interrupt("provision", "roster.csv", "--out", folder):
        assert (answer["added"], answer["to_install_again"], answer["missing"]) == ([3], [1], [1])
        assert [zones_in(folder / name)[2] for name in "123"] == [["south"]] * 3
        [enrolment] = read(folder / "mesh.json")["orders"]["enrolments"]
        assert read(folder / "3/node.json")["orders"]["open"] == [enrolment]


def test_renaming_and_retiring(run_killed: Cli, lone_console: LiveNode, cli: Cli, tmp_path: Path) -> None:
    """The mesh remembers, so each place of the kill has a change of its own."""
    for step in itertools.count(1):
        (tmp_path / "roster.csv").write_text(f"id,role,zone\n1,console,zone-{step}\n{step + 1},relay,")
        cli("provision", "roster.csv")
        words = ("provision", "roster.csv", "--rename", "--retire", step + 1, "--data", lone_console.data)
        was_killed = run_killed(step, *words).returncode == -signal.SIGKILL
        cli(*words)
        status = lone_console.status()
        assert (status["zones"], status["orders"]["count"]) == ([f"zone-{step}"], 2 * step)
        if not was_killed:
            break
    assert step > 5


def test_replacing_a_console(interrupt: Interrupt, cli: Cli, tmp_path: Path) -> None:
    folder = tmp_path / "work/bundles"
    cli("provision", "roster.csv", "--out", folder)
    (folder / "1/founder-entry").unlink()
    for answer in interrupt("provision", "roster.csv", "--out", folder, "--replace", 1):
        assert answer["replaced"] == [1]
        assert read(folder / "1/node.json")["orders"]["open"] == read(folder / "mesh.json")["orders"]["enrolments"]


def test_adding_the_authority(interrupt: Interrupt, cli: Cli, tmp_path: Path) -> None:
    folder = tmp_path / "work/bundles"
    cli("provision", "roster.csv", "--out", folder)
    edit_document(folder / "mesh.json", lambda document: document.pop("authority"))
    edit_document(folder / "1/node.json", lambda document: document.pop("credentials"))
    shutil.rmtree(folder / "2")
    for answer in interrupt("provision", "roster.csv", "--out", folder, "--add-authority"):
        assert answer["missing"] == [2] and "authority" in read(folder / "mesh.json")
        assert len({read(folder / name / "node.json")["credentials"]["authority"] for name in "12"}) == 1
        assert zones_in(folder / "2") == {2: ["south"]}


def test_installing_over_another_mesh(interrupt: Interrupt, cli: Cli, tmp_path: Path) -> None:
    work = tmp_path / "work"
    old, new = (cli("provision", "roster.csv", "--out", work / name, "--json")["mesh"] for name in ("old", "new"))
    cli("install", work / "old/2", "--to", work / "unit")
    for answer in interrupt("install", work / "new/2", "--to", work / "unit"):
        assert (answer["mesh"], answer["founder_entry"]) == (new, True)
        assert not (work / "new/2/founder-entry").exists()
        for installed, source in [("unit", "new/2"), (f"unit-{old}-2", "old/2")]:
            for name in ("node.json", "names.json", "api-token", "read-token"):
                assert (work / installed / name).read_text() == (work / source / name).read_text()


def test_starting_a_successor(interrupt: Interrupt, lone_console: LiveNode, tmp_path: Path) -> None:
    lone_console.send(b"old", wait="delivered")
    folder = tmp_path / "work/bundles"
    for answer in interrupt("successor", "roster.csv", "--out", folder, "--data", lone_console.data,
                            "--abandon-mesh", lone_console.status()["mesh"]):
        assert read(folder / "inherited-log.jsonl")["text"] == "old"
        assert read(folder / "2/node.json")["mesh"] == answer["mesh"]
        assert zones_in(folder / "2") == {2: ["south"]}


def test_revoking(run_killed: Cli, lone_console: LiveNode, cli: Cli, tmp_path: Path) -> None:
    """The mesh remembers, so here each run goes on from where the last was killed."""
    (tmp_path / "roster.csv").write_text(ROSTER.replace("south", ""))
    cli("provision", "roster.csv")
    words = ("revoke", 2, "--data", lone_console.data, "--timeout", PATIENCE_S)
    answer = next(run.stdout for step in itertools.count(1) if (run := run_killed(step, *words)).stdout)
    assert json.loads(answer) == {"done": True, "revoked": [2], "orders": 1, "orders_in_force": 1, "key": 1}


def test_updating_a_register(run_killed: Cli, lone_console: LiveNode, cli: Cli, tmp_path: Path) -> None:
    register, words = tmp_path / "bundles/mesh.json", ("revoke", "--update-register", "--data", lone_console.data)
    (tmp_path / "roster.csv").write_text(ROSTER.replace("south", ""))
    cli("provision", "roster.csv")
    backup = register.read_text()
    cli("revoke", 2, "--data", lone_console.data, "--timeout", PATIENCE_S)
    current = read(register)
    for step in itertools.count(1):
        register.write_text(backup)
        was_killed = run_killed(step, *words).returncode == -signal.SIGKILL
        cli(*words)
        assert all(read(register)[part] == current[part] for part in ("orders", "authority", "nodes"))
        if not was_killed:
            break
    assert step > 3


def test_importing_a_log(interrupt: Interrupt, lone_console: LiveNode, cli: Cli, tmp_path: Path) -> None:
    console = lone_console
    for text in b"one", b"two", b"three":
        console.send(text, wait="delivered")
    cli("log", "export", "log.jsonl", "--data", console.data)
    data = tmp_path / "work/data"
    saved = set()
    for answer in interrupt("log", "import", "log.jsonl", "--bundle", console.bundle, "--data", data):
        assert answer["entries"] == 3
        with contextlib.closing(sqlite3.connect(data / "node.db")) as database:
            # The record with no key counts the writes.
            saved.add("\n".join(line for line in database.iterdump() if "VALUES(X''," not in line))
    [dump] = saved
    assert b"three".hex().upper() in dump
