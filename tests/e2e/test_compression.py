"""A mesh that was provisioned with samples: its commands, exports, added units and successor."""

import base64
import json
import random
import shutil
import subprocess

import pytest
from test_proofs import edit_document


def command(number):
    """About 200 bytes."""
    draw = random.Random(number)
    return json.dumps({"action": "close", "gate": f"gate-{draw.randrange(80)}", "reason": "evacuation order",
                       "by": f"Division {draw.randrange(9)}", "lat": round(draw.uniform(38, 39), 6),
                       "lon": round(draw.uniform(-123, -122), 6), "issued": f"2027-08-14T16:{number % 60:02}:07Z",
                       "request": f"{draw.getrandbits(64):016x}"})


SAMPLES = "\n".join(command(number) for number in range(100, 130))


@pytest.fixture
def sampled_mesh(make_mesh, cli):
    """It is not started."""
    mesh = make_mesh(consoles=1, relays=2, labels={2: "gate,north"})
    (mesh.folder / "samples.txt").write_text(SAMPLES)
    shutil.rmtree(mesh.folder / "bundles")
    cli("provision", "nodes.csv", "--out", "bundles", "--samples", "samples.txt")
    return mesh


def dictionary_in(bundle):
    return json.loads((bundle / "node.json").read_text())["dictionary"]


def test_a_command_means_the_same_at_each_unit_in_a_retry_an_export_and_a_successor(sampled_mesh, cli):
    mesh = sampled_mesh
    console, gate, _ = mesh.nodes
    mesh.start()
    noise = random.Random(1).randbytes(200)
    keyed = {"targets": "zone:north", "retry_key": "first", "wait": "delivered"}
    first = console.send(command(1), **keyed)
    console.send(noise)
    for node in mesh.nodes:
        compressed, plain = node.log(2)
        assert (compressed["text"], compressed["verdict"], compressed["authenticated"]) == (command(1), "applies", True)
        assert len(base64.b64decode(compressed["compressed_base64"])) < 70
        assert "compressed_base64" not in plain and base64.b64decode(plain["payload_base64"]) == noise
    assert gate.call("POST", "/v1/log/1/done").status == 200
    assert console.send(command(1), **{**keyed, "wait": "confirmed"})["index"] == first["index"]

    cli("log", "export", "log.jsonl", "--data", gate.data)
    heir = cli("successor", "nodes.csv", "--out", "heirs", "--data", gate.data,
               "--abandon-mesh", gate.status()["mesh"], "--json")
    for node in mesh.nodes:
        node.stop()
    lines = (mesh.folder / "log.jsonl").read_text()
    edited = lines.replace(*(base64.b64encode(command(number).encode()).decode() for number in (1, 2)))
    (mesh.folder / "edited.jsonl").write_text(edited)
    into = ("--bundle", gate.bundle, "--data", "imported")
    assert "does not unpack to its payload" in cli("log", "import", "edited.jsonl", *into, code=2).stderr
    cli("log", "import", "log.jsonl", *into)

    for node in mesh.nodes:
        node.bundle, node.data = mesh.folder / "heirs" / str(node.id), mesh.folder / "new-data" / str(node.id)
        cli("log", "import", heir["log"], "--bundle", node.bundle, "--data", node.data)
    mesh.start()
    console.send(command(3))
    assert all(node.texts(3)[::2] == [command(1), command(3)] for node in mesh.nodes)


def test_a_unit_with_another_dictionary_is_of_another_mesh(sampled_mesh, cli):
    console = sampled_mesh.consoles[0]
    console.start()
    console.stop()

    def change_a_word(document):
        document["dictionary"] = document["dictionary"].replace(b"close".hex(), b"open ".hex())

    edit_document(console.bundle / "node.json", change_a_word)
    assert "belongs to mesh" in cli(*console.arguments(), code=2).stderr
    edit_document(console.bundle / "node.json", lambda document: document.pop("dictionary"))
    assert "node.json" in cli(*console.arguments(), code=2).stderr


def test_later_bundles_get_the_dictionary_and_it_never_changes(sampled_mesh, cli):
    folder = sampled_mesh.folder
    with (folder / "nodes.csv").open("a") as roster:
        roster.write("4,relay,60,0,,\n")
    cli("provision", "nodes.csv", "--out", "bundles")
    assert dictionary_in(folder / "bundles" / "4") == dictionary_in(folder / "bundles" / "1")
    again = ("provision", "nodes.csv", "--out", "bundles", "--samples", "samples.txt")
    (folder / "samples.txt").write_bytes(("\ufeff" + SAMPLES + "\n\n").replace("\n", "\r\n").encode())
    cli(*again)
    (folder / "samples.txt").write_text(SAMPLES + "\nopen")
    assert "never changes" in cli(*again, code=2).stderr


def test_no_machine_s_own_libzstd_makes_the_blocks(emberline):
    imported = subprocess.check_output(["nm", "--dynamic", "--undefined-only", emberline], text=True)
    assert "sqlite3_" in imported
    assert "ZSTD_compress" not in imported


def test_unfit_samples_are_refused_before_anything_is_written(cli, tmp_path):
    (tmp_path / "nodes.csv").write_text("id,role\n1,console\n")
    provision = ("provision", "nodes.csv", "--out", "bundles", "--samples", "samples.txt")
    assert "cannot read samples.txt" in cli(*provision, code=2).stderr
    for content, cause in [(b"\n", "is empty"), (b"open\nopen", "two different"), (b"x" * 1025, "1024 at most"),
                           (SAMPLES.encode("utf-16"), "not UTF-8"), (b"open\n" * 2_000_000, "over 8 MiB")]:
        (tmp_path / "samples.txt").write_bytes(content)
        assert cause in cli(*provision, code=2).stderr
    assert not (tmp_path / "bundles").exists()
