"""Clients on a machine that has other networks than loopback."""

import json
import shutil
import subprocess
import sys

import pytest
from live_mesh import PATIENCE_S
from test_lost_links import inside  # noqa: F401

LISTENER = """
import socket, struct
group = socket.socket(type=socket.SOCK_DGRAM)
group.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"phones")
group.bind(("239.2.3.1", 6969))
group.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP,
                 socket.inet_aton("239.2.3.1") + struct.pack("4xi", socket.if_nametoindex("phones")))
print(group.recv(4096))
"""


@pytest.fixture
def console(make_mesh, inside, cli):  # noqa: F811
    mesh = make_mesh(consoles=1, relays=0)
    (mesh.folder / "placed.csv").write_text("id,role,latitude,longitude\n1,console,38.5,-122.5\n")
    shutil.rmtree(mesh.folder / "bundles")
    cli("provision", "placed.csv", "--out", "bundles")
    console = mesh.consoles[0]
    subprocess.run([*inside, "ip", "address", "add", "192.0.2.22/32", "dev", "lo"], check=True)
    console.listen, mesh.medium_address = "192.0.2.22:7600", "127.0.0.1:7700"
    medium = ["medium", "scenario.toml", "--key", "medium.key", "--listen", mesh.medium_address]
    for words in medium, console.arguments():
        assert mesh.spawn(*inside[1:], mesh.program, *words, "--json", program=inside[0]).stdout.readline()
    return console


def test_python_uses_the_folder_of_a_node_that_listens_on_a_lan_address(console, inside, repository):  # noqa: F811
    script = "import emberline, sys; emberline.Node(sys.argv[1]).status()"
    asked = subprocess.run([*inside, sys.executable, "-Bc", script, console.data],
                           cwd=repository / "python", capture_output=True, text=True)
    assert asked.returncode == 0, asked.stderr


def test_the_clients_take_a_second_address_in_a_subnet_for_this_machine(console, inside, repository):  # noqa: F811
    def is_this_machine(host):
        script = f"import emberline; print(emberline._is_this_machine({host!r}))"
        return subprocess.check_output([*inside, sys.executable, "-Bc", script], cwd=repository / "python").strip()

    for words in ("link add lan up type veth peer name far", "address del 192.0.2.22/32 dev lo",
                  "address add 192.0.2.21/24 dev lan", "address add 192.0.2.22/24 dev lan"):
        subprocess.run([*inside, "ip", *words.split()], check=True)
    (console.mesh.folder / "token").write_text(console.token)
    status = subprocess.run([*inside, console.mesh.program, "status", "--url", f"http://{console.listen}", "--json",
                             "--token-file", console.mesh.folder / "token"], capture_output=True)
    assert "delivered" in json.loads(status.stdout)
    subprocess.run([*inside, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_nonlocal_bind"], check=True)
    assert (is_this_machine("192.0.2.22"), is_this_machine("192.0.2.23")) == (b"True", b"False")


def test_events_for_tak_leave_only_by_the_network_that_was_named(console, inside):  # noqa: F811
    for words in ("link add phones type veth peer name uplink", "link set phones up", "link set uplink up",
                  "address add 192.0.2.65/28 dev phones", "address add 192.0.2.129/28 dev uplink",
                  "route add default via 192.0.2.130"):
        subprocess.run([*inside, "ip", *words.split()], check=True)
    bridge = [*inside, console.mesh.program, "bridge", "--cot", "udp:239.2.3.1:6969", "--data", console.data]
    unnamed = subprocess.run(bridge, capture_output=True, text=True, timeout=PATIENCE_S)
    assert unnamed.returncode == 2 and "phones, uplink" in unnamed.stderr
    console.mesh.spawn(*bridge[1:], "--interface", "phones", "--cot-interval", 1, program=bridge[0])
    assert "<event" in subprocess.check_output([*inside, sys.executable, "-c", LISTENER], text=True, timeout=PATIENCE_S)
