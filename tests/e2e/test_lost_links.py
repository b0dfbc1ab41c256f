"""A link that goes dead without a word, in a network namespace of the test's own."""

import subprocess

import pytest
from live_mesh import LiveMesh, eventually


@pytest.fixture
def inside():
    """The start of a command line that runs in the namespace."""
    with subprocess.Popen(["unshare", "--map-root-user", "--net", "sh", "-c", "ip link set lo up && echo up && cat"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as holder:
        assert holder.stdout.readline() == "up\n"
        yield ["nsenter", "--target", str(holder.pid), "--user", "--preserve-credentials", "--net"]


def test_a_follower_and_a_udp_radio_outlive_a_dead_link(emberline, inside, tmp_path):
    mesh = LiveMesh(emberline, tmp_path, consoles=1, relays=1, slowdown=2)
    console, relay = mesh.nodes

    def start(*arguments, **options):
        mesh.processes.append(subprocess.Popen([*inside, emberline, *map(str, arguments)], text=True,
                                               stdout=subprocess.PIPE, **options))
        return mesh.processes[-1]

    def send(text):
        assert start("send", text, "--data", console.data, "--expiry", "never", "--timeout", 180).wait() == 0

    try:
        for node in mesh.nodes:
            node.radio = ["--radio", "udp:239.255.76.1:7400", "--interface", "lo"]
            start(*node.arguments()).stdout.readline()
        send("before")
        follower = start("log", "--follow", "--data", relay.data, stderr=subprocess.STDOUT)
        eventually(lambda: "before" in follower.stdout.readline())

        subprocess.run([*inside, "ip", "link", "set", "lo", "down"], check=True)
        assert "waiting for the node to come back" in follower.stdout.readline()
        subprocess.run([*inside, "ip", "link", "set", "lo", "up"], check=True)
        send("after")
        assert "after" in follower.stdout.readline()
    finally:
        mesh.close()
