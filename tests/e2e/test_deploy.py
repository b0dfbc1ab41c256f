"""Planning and provisioning from the command line, and what all subcommands share."""

import re
from xml.etree import ElementTree

import pytest

SPREADSHEET = """\ufeffRidge fire, day 2;;;\r
;;;\r
Node ID;Role;Latitude;Longitude\r
1;Console;45,000;-122,0\r
2;Relay;45,004;-122,0\r
3;Relay;45,008;-122,0\r
4;Relay;45,012;-122,0\r
"""


def test_a_spreadsheet_is_planned_provisioned_and_installed(cli, tmp_path):
    (tmp_path / "site.csv").write_text(SPREADSHEET)

    plan = cli("plan", "site.csv", "--map", "site.svg", "--json")
    assert (plan["connected"], plan["hops_wide"]) == (True, 3)
    assert [point["node"] for point in plan["weak_points"]] == [2, 3]
    titles = ElementTree.parse(tmp_path / "site.svg").iterfind(".//{*}title")
    assert [title.text for title in titles] == ["console 1", "relay 2", "relay 3", "relay 4"]

    mesh = cli("provision", "site.csv", "--json")
    assert mesh["added"] == [1, 2, 3, 4]
    first = cli("install", "bundles/2", "--to", "unit", "--json")
    assert (first["mesh"], first["founder_entry"]) == (mesh["mesh"], True)
    assert not cli("install", "bundles/2", "--to", "another", "--json")["founder_entry"]
    assert "was node 2 of mesh" in cli("install", "bundles/3", "--to", "another").stderr
    assert cli("provision", "site.csv", "--replace", "3,4", "--json")["replaced"] == [3, 4]


def test_a_mesh_works_from_its_first_wave_and_later_units_join(make_mesh, cli):
    mesh = make_mesh(consoles=1, relays=59)
    rows = [f"{unit},relay,{1 if unit <= 4 else 2 if unit <= 10 else ''}" for unit in range(2, 61)]
    (mesh.folder / "waves.csv").write_text("\n".join(["id,role,Wave", "1,console,", *rows]))
    assert sorted(cli("provision", "waves.csv", "--out", "waves", "--json")["founders"]) == [*range(2, 11)]
    for node in mesh.nodes:
        node.bundle = mesh.folder / "waves" / str(node.id)
    for node in mesh.nodes[:10]:
        node.start()
    sent = mesh.consoles[0].send(b"close")
    mesh.nodes[10].start()
    assert mesh.nodes[10].log(1)[0]["index"] == sent["index"]


def test_a_second_roster_is_told_which_of_its_ids_were_taken(cli, tmp_path):
    (tmp_path / "north.csv").write_text("id,role\n1,console\n2,relay\n3,relay\n")
    (tmp_path / "south.csv").write_text("id,role\n2,relay\n3,relay\n4,relay\n")
    cli("provision", "north.csv")
    assert "has these ids already: 2, 3." in cli("provision", "south.csv").stdout
    assert cli("provision", "south.csv", "--replace", 3, "--json")["skipped"] == [2, 4]


@pytest.mark.parametrize("columns, first, second, cause", [
    ("X,Y", "-121.5,41.2", "-121.492359,41.204324", "degrees"),
    ("x_m,y_m", "-121.5,41.2", "-121.492359,41.204324", "degrees"),
    ("x,y", "0,0", "6.4,2.5", "kilometres"),
    ("X,Y", "-13525318,5041887", "-13524468,5042527", "Web Mercator"),
    ("easting,northing", "6415000,2140000", "6417000,2141000", "feet"),
    ("latitude,longitude", "0,0", "0,0", "no fix"),
    ("latitude,longitude", "41.2,-121.5", "41.2,-121.5", "same place"),
])
def test_a_plan_refuses_places_that_may_not_be_what_they_seem(cli, tmp_path, columns, first, second, cause):
    (tmp_path / "site.csv").write_text(f"id,role,{columns}\n1,console,{first}\n2,relay,{second}\n")
    assert cause in cli("plan", "site.csv", code=2).stderr
    assert cli("provision", "site.csv", "--json")["added"] == [1, 2]


def test_a_split_plan_fails_and_names_who_is_cut_off(cli, tmp_path):
    (tmp_path / "site.csv").write_text(SPREADSHEET + "9;Relay;45,1;-122\r\n")
    assert "Cut off: 9." in cli("plan", "site.csv", code=1).stdout


def test_generating_repeats_by_seed_and_never_overwrites(cli, tmp_path):
    for name, seed in (("one.csv", 5), ("same.csv", 5), ("other.csv", 6)):
        assert cli("plan", name, "--generate", "hex", "--seed", seed, "--json")["nodes"] == 600
    assert "exists already" in cli("plan", "one.csv", "--generate", "lines", code=2).stderr
    one, same, other = ((tmp_path / name).read_text() for name in ("one.csv", "same.csv", "other.csv"))
    assert one == same != other


@pytest.mark.parametrize("extra_row, options, words", [
    ("2;Relay;45;-122\r\n", [], "line 8: node 2 is already on line 5"),
    ("", ["--replace", "2"], "needs the mesh's own folder"),
    ("", ["--not-founders", "77"], "node 77 is not in site.csv"),
    ("", ["--not-founders", "-1"], "is not a node id"),
    ("", ["--colour"], "--colour"),
])
def test_a_refused_provisioning_names_the_cause_and_writes_nothing(cli, tmp_path, extra_row, options, words):
    (tmp_path / "site.csv").write_text(SPREADSHEET + extra_row)
    assert words in cli("provision", "site.csv", *options, "--json", code=2)["error"]
    assert not (tmp_path / "bundles").exists()


def test_every_subcommand_has_an_example_and_json(cli):
    def check(*words):
        page = cli(*words, "--help").stdout
        assert re.search(r"Example:\n.*emberline " + " ".join(words), page, re.DOTALL), words
        listing = page.partition("Subcommands:\n")[2].partition("\n\n")[0]
        subcommands = re.findall(r"^  (\S+)", listing, re.MULTILINE)
        assert subcommands or "--json" in page, words
        return 1 + sum(check(*words, name) for name in subcommands)

    assert check() > 3


def test_the_version_names_both_formats(cli):
    assert re.fullmatch(r"emberline [\d.]+ \(wire format \d+, disk format \d+\)\n", cli("--version").stdout)
