"""The manual's walk-through, run as it is written, but for where the examples lie and the medium's address."""

import json
import os
import re
import signal
import subprocess

from live_mesh import private_address


def test_the_walkthroughs_commands_close_the_gates_and_print_what_it_shows(emberline, repository, tmp_path):
    page = (repository / "docs/operators/walkthrough.md").read_text()
    blocks = re.findall(r"^```(\w+)\n(.*?)^```", page, re.M | re.S)
    script = "".join(text + "echo ====\n" for kind, text in blocks if kind == "sh")
    script = script.replace("/usr/share/doc/emberline", str(repository))
    script = script.replace("127.0.0.1:7700", "{}:{}".format(*private_address()))
    with subprocess.Popen(["bash", "-e", "-c", script], cwd=tmp_path, stdout=subprocess.PIPE, text=True,
                          env={**os.environ, "PATH": f"{emberline.parent}:{os.environ['PATH']}"},
                          start_new_session=True) as shell:
        try:
            printed = shell.stdout.read()
        finally:
            os.killpg(shell.pid, signal.SIGKILL)
    outputs = printed.split("====\n")
    assert len(outputs) == script.count("echo ====") + 1, printed

    for kind, text in blocks:
        if kind == "sh":
            output = outputs.pop(0)
        else:
            assert all(line in output for line in text.splitlines()), output
    *features, change, moved = json.loads((tmp_path / "incident.geojson").read_text())["features"]
    assert (change["geometry"], moved["properties"]["target_name"]) == (None, "gate-3")
    assert [(feature["geometry"], feature["properties"]["target_name"], feature["properties"]["receipt"])
            for feature in features] == [({"type": "Point", "coordinates": [-122.478, 38.513]}, "gate-2", "done"),
                                         ({"type": "Point", "coordinates": [-122.4755, 38.5125]}, "gate-3", "done")]
