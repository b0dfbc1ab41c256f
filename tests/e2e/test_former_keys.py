"""A retry key from before an upgrade holds at a console that has yet to fetch the log."""

import contextlib
import json
import shutil
from pathlib import Path

import pytest
from test_upgrades import EARLIER, KEPT, make_mesh, run_until_power_cut


# The first release's entries have no tags.
@pytest.mark.parametrize("kept", [None] if EARLIER else sorted(path.name for path in KEPT.glob("format-[23].*")))
def test_a_key_from_before_the_upgrade_holds_on_a_new_disk(emberline, cli, tmp_path, kept):
    earlier = tmp_path / "earlier"
    earlier.mkdir()
    if kept:
        shutil.unpack_archive(KEPT / kept, earlier)
    else:
        run_until_power_cut(Path(str(EARLIER)), earlier)
    record = json.loads((earlier / "record.json").read_text())
    with contextlib.closing(make_mesh(emberline, tmp_path)) as mesh:
        shutil.rmtree(tmp_path / "bundles")
        shutil.copytree(earlier / "bundles", tmp_path / "bundles")
        listed = cli("provision", "nodes.csv", "--json")["to_install_again"]
        for node in mesh.nodes:
            node.bundle, node.data = earlier / f"bundles/{node.id}", earlier / f"data/{node.id}"
            if node.id in listed:
                cli("install", f"bundles/{node.id}", "--to", node.bundle)
        console, *others = mesh.nodes
        sent = {text: index for text, index in record[f"client-{console.id}-0"][-4:] if index}
        assert sent

        def retry(text, wait):
            return console.send(text, retry_key=text.rstrip("."), targets=3, expiry_s=3600, wait=wait)

        mesh.start_medium()
        mesh.start()
        for _ in range(60):  # so that the refill outlasts the admission
            console.send(bytes(1000), expiry_s=3600, wait="queued")
        console.send(b"last", expiry_s=3600)
        console.kill()
        shutil.rmtree(console.data)
        console.start()
        for text in sent:
            retry(text, "queued")
        assert {text: retry(text, "delivered")["index"] for text in sent} == sent
        log = mesh.relays[0].log(retry("new", "delivered")["index"])
        assert [entry["text"] for entry in log if entry.get("text") in sent] == list(sent)
