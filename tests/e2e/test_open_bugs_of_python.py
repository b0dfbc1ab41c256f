"""Open bugs of the Python client."""

import subprocess
import sys

from open_bug import open_bug, promise
from test_lost_links import inside  # noqa: F401


@open_bug
def test_it_uses_the_folder_of_a_node_that_listens_on_a_lan_address(make_mesh, inside, repository):  # noqa: F811
    mesh = make_mesh(consoles=1, relays=0)
    console = mesh.consoles[0]
    subprocess.run([*inside, "ip", "address", "add", "192.0.2.22/32", "dev", "lo"], check=True)
    console.listen, mesh.medium_address = "192.0.2.22:7600", "127.0.0.1:7700"
    medium = ["medium", "scenario.toml", "--key", "medium.key", "--listen", mesh.medium_address]
    for words in medium, console.arguments():
        assert mesh.spawn(*inside[1:], mesh.program, *words, "--json", program=inside[0]).stdout.readline()
    script = "import emberline, sys; emberline.Node(sys.argv[1]).status()"
    asked = subprocess.run([*inside, sys.executable, "-Bc", script, console.data],
                           cwd=repository / "python", capture_output=True, text=True)
    promise("must begin with https://" not in asked.stderr)
    assert asked.returncode == 0, asked.stderr
