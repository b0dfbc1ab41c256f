"""A console process plans the slots on a thread, and every node's status tells the result."""

import contextlib
import json
import re
import subprocess

from live_mesh import eventually
from small_cluster import Background, write_scenario


@contextlib.contextmanager
def planned_field(emberline, tmp_path):
    """Gives a function that prints a relay's status."""
    scenario = write_scenario(tmp_path / "scenario")
    (scenario / "nodes.csv").write_text("id,role,x_m,y_m\n" + "".join(
        f"{place + 1},{'console' if place < 2 else 'relay'},{300 * (place % 8)},{300 * (place // 8)}\n"
        for place in range(32)))
    with Background(emberline, tmp_path) as start:
        cluster = start("cluster", "up", scenario, "--out", tmp_path / "mesh", "--speed", 5)
        addresses = json.loads(cluster.stdout.readline())["addresses"]

        def status(*options):
            return subprocess.run([emberline, "status", "--cluster", addresses, "--node", "32", *options],
                                  capture_output=True, text=True).stdout

        yield status


def test_a_relay_tells_the_fields_rate_and_narrowest_cut(emberline, tmp_path):
    with planned_field(emberline, tmp_path) as status:
        told = eventually(lambda: re.search(r"(\d+) commands a second; narrowest before node (\d+)", status()))
        plan = json.loads(status("--json"))["radio"]["plan"]
        assert (plan["rate"], plan["narrowest"]) == tuple(map(int, told.groups()))
        # A narrow cut leaves the rate at that of a field with no plan.
        assert plan["rate"] >= 33 and 1 <= plan["narrowest"] <= 32
