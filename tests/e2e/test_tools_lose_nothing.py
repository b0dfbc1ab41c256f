"""The tools take words as they were typed, and end with 0 only if nothing was left out."""

import shutil

import pytest
from test_act import unit  # noqa: F401


def test_the_program_of_act_gets_its_arguments_as_typed(unit):  # noqa: F811
    words = ("[17,27]", "[]", "[x]", "a,b", "--pin=", "--json")
    unit.start("valve", arguments=words)
    assert unit.ask("valve 5") == "done"
    assert unit.moves() == [" ".join((*words, "5"))]


@pytest.mark.parametrize("words", [("--retry-key=", "--urgent"), ("--retry-key", "--urgent"), ("--subject=", "now"),
                                   ("--subject", "--if-quiet-since=0")])
def test_an_option_with_no_value_does_not_take_the_next_word(lone_console, cli, words):
    assert "has no value" in cli("send", "close", *words, "--data", lone_console.data, code=2).stderr


def test_a_new_row_with_a_retired_id_is_refused_and_its_old_row_is_not(lone_console, cli, tmp_path):
    def provision(name, *words, code=0):
        (tmp_path / "site.csv").write_text(f"id,role,name,zone\n1,console,base,\n2,relay,{name},north\n")
        return cli("provision", "site.csv", "--rename", "--data", lone_console.data, *words, code=code)

    provision("burnt")
    provision("burnt", "--retire", 2)
    provision("burnt")
    assert "is retired" in provision("new-gate", code=2).stderr


def test_a_successor_is_not_installed_on_a_unit_with_later_entries_still_undelivered(mesh, cli, tmp_path):
    console, relay = mesh.consoles[0], mesh.relays[0]
    console.send(b"first")
    relay.log(2, console.send(b"second", wait="delivered")["index"] - 1)
    old_mesh = relay.status()["mesh"]
    relay.stop()
    console.send(b"never heard", wait="delivered")
    # An imported copy is not delivered until the mesh has vouched for it, just as entries past a gap are not.
    cli("log", "export", "log.jsonl", "--data", console.data)
    shutil.copytree(console.bundle, tmp_path / "unit/bundle")
    cli("log", "import", "log.jsonl", "--bundle", "unit/bundle", "--data", "unit/data")
    cli("successor", "nodes.csv", "--out", "heirs", "--bundle", relay.bundle, "--data", relay.data,
        "--abandon-mesh", old_mesh)
    refusal = cli("install", f"heirs/{console.id}", "--to", "unit/bundle", code=1).stderr
    assert "ENTRIES 3 TO 3 WOULD BE LOST" in refusal


def test_a_successor_is_not_installed_on_a_unit_whose_longer_log_was_set_aside_for_an_earlier_one(mesh, cli, tmp_path):
    console, relay = mesh.consoles[0], mesh.relays[0]
    relay.log(1, console.send(b"heard", wait="delivered")["index"])
    old_mesh = relay.status()["mesh"]
    relay.stop()
    console.send(b"never heard", wait="delivered")
    console.stop()
    for name, node in (("first", console), ("second", relay)):
        cli("successor", "nodes.csv", "--out", name, "--bundle", node.bundle, "--data", node.data,
            "--abandon-mesh", old_mesh)
    shutil.copytree(console.bundle, tmp_path / "unit/bundle")
    shutil.copytree(console.data, tmp_path / "unit/data")
    cli("install", f"first/{console.id}", "--to", "unit/bundle")
    words = ("install", f"second/{console.id}", "--to", "unit/bundle")
    assert "ENTRIES 2 TO 2 WOULD BE LOST" in cli(*words, code=1).stderr
    (tmp_path / f"unit/data-{old_mesh}-{console.id}").rename(tmp_path / "unit/data-given-up")
    cli(*words)


def test_a_unit_of_the_successor_takes_its_later_bundles_without_the_inherited_log(lone_console, cli, tmp_path):
    lone_console.send(b"heard", wait="delivered")
    old_mesh = lone_console.status()["mesh"]
    lone_console.stop()
    cli("successor", "nodes.csv", "--out", "heirs", "--bundle", lone_console.bundle, "--data", lone_console.data,
        "--abandon-mesh", old_mesh)
    shutil.copytree(lone_console.bundle, tmp_path / "unit/bundle")
    shutil.copytree(lone_console.data, tmp_path / "unit/data")
    cli("install", "heirs/1", "--to", "unit/bundle")
    shutil.copytree(tmp_path / "heirs/1", tmp_path / "stick/1")
    cli("install", "stick/1", "--to", "unit/bundle")
