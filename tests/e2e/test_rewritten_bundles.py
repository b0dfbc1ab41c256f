"""What `provision`, `install` and `successor` write over earlier work that is old, damaged or unfinished."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from live_mesh import PATIENCE_S, LiveNode

Cli = Callable[..., Any]
ROSTER = "id,role,name,zone\n1,console,base,\n2,console,truck,\n3,relay,gate,south\n"
MOVED = ROSTER.replace("south", "north")


def read(path: Path) -> Any:
    return json.loads(path.read_text())


@pytest.fixture
def provision(cli: Cli, tmp_path: Path) -> Cli:
    def run(roster: str, *words: object, code: int = 0) -> Any:
        (tmp_path / "roster.csv").write_text(roster)
        return cli("provision", "roster.csv", *words, "--json", code=code)

    return run


@pytest.fixture
def bundles(provision: Cli, tmp_path: Path) -> Path:
    """Of a mesh that never runs, and whose bundles have left the folder."""
    provision(ROSTER)
    for node in "123":
        shutil.move(tmp_path / "bundles" / node, tmp_path / node)
    return tmp_path / "bundles"


def test_later_bundles_have_the_founding_roster_and_their_own_enrolment_alone(bundles: Path, provision: Cli,
                                                                              tmp_path: Path) -> None:
    provision(ROSTER, "--replace", 2)
    assert provision(MOVED + "4,console,post,\n", "--replace", 1)["to_install_again"] == []
    assert not (bundles / "3").exists()
    for node in "124":
        assert read(bundles / node / "names.json") == read(tmp_path / "1/names.json")
        config = read(bundles / node / "node.json")
        assert (config["orders"]["count"], len(config["orders"]["open"])) == (0, 1)
        assert sorted(config["credentials"]["pairs"]) == ["1", "2", "3"]


def test_a_replacement_whose_bundle_was_never_written_is_finished_by_the_next_run(bundles: Path, provision: Cli,
                                                                                  cli: Cli) -> None:
    (bundles / "2/node.json/obstacle").mkdir(parents=True)
    cli("provision", "roster.csv", "--replace", 2, code=5)
    shutil.rmtree(bundles / "2/node.json")
    assert provision(ROSTER)["replaced"] == [2]
    assert read(bundles / "2/node.json")["incarnation"]["generation"] == 1
    assert provision(ROSTER)["replaced"] == []


def test_a_consoles_old_bundle_is_not_installed_over_its_replacement(bundles: Path, provision: Cli, cli: Cli) -> None:
    provision(ROSTER, "--replace", 2)
    cli("install", "bundles/2", "--to", "unit")
    assert "revoked or replaced" in cli("install", "2", "--to", "unit", code=2).stderr


@pytest.mark.parametrize("file", ["api-token", "read-token", "names.json"])
def test_another_nodes_bundle_keeps_the_old_one_though_that_is_damaged(bundles: Path, cli: Cli, tmp_path: Path,
                                                                       file: str) -> None:
    cli("install", "3", "--to", "unit")
    (tmp_path / "unit" / file).write_bytes(bytes(20))
    kept = cli("install", "2", "--to", "unit", "--json")["previous_bundle"]
    assert kept and read(Path(kept) / "node.json") == read(tmp_path / "3/node.json")
    cli("install", kept, "--to", "other", code=2 if file == "names.json" else 0)


def test_a_console_that_was_made_a_relay_stays_one_when_the_register_is_updated(
        lone_console: LiveNode, provision: Cli, cli: Cli, tmp_path: Path) -> None:
    register, roster = tmp_path / "bundles/mesh.json", "id,role\n1,console\n2,relay\n3,{}\n"
    provision(roster.format("console"))
    provision(roster.format("relay"), "--replace", 3)
    backup = register.read_text()
    cli("revoke", 2, "--data", lone_console.data, "--timeout", PATIENCE_S)
    register.write_text(backup)
    cli("revoke", "--update-register", "--data", lone_console.data)
    assert read(register)["nodes"]["console"] == [1]


@pytest.mark.parametrize("damaged", ["names.json", "node.json", "read-token", "api-token"])
@pytest.mark.parametrize("has_list", [True, False])
def test_mending_a_bundle_brings_no_changed_token_back(bundles: Path, cli: Cli, tmp_path: Path, damaged: str,
                                                       has_list: bool) -> None:
    token = tmp_path / "unit/api-token"
    cli("install", "1", "--to", "unit")
    leaked = token.read_text()
    token.write_text("changed\n")
    if not has_list:
        (tmp_path / "unit/past-tokens.json").unlink()
    (tmp_path / "unit" / damaged).write_text("")
    assert "its own tokens" in cli("install", "1", "--to", "unit").stderr
    assert token.read_text() not in ("", leaked)
    assert damaged == "api-token" or token.read_text() == "changed\n"


def test_a_successor_is_not_taken_for_one_with_other_settings(lone_console: LiveNode, cli: Cli, tmp_path: Path) -> None:
    lone_console.send(b"old", wait="delivered")
    (tmp_path / "roster.csv").write_text(ROSTER)
    (tmp_path / "moved.csv").write_text(MOVED)
    words = ("--out", "heirs", "--data", lone_console.data, "--abandon-mesh", lone_console.status()["mesh"])
    made = cli("successor", "roster.csv", *words, "--json")
    for other in (["roster.csv", "--not-founders", 3], ["roster.csv", "--require-proof"], ["moved.csv"]):
        assert "not an empty folder" in cli("successor", *other, *words, code=2).stderr
    assert cli("successor", "roster.csv", *words, "--json") == made
