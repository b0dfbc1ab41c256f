"""Nodes on UDP, each in a network namespace of its own, behind a switch with the habits of real ones."""

import json
import subprocess
import sys
import time
from pathlib import Path

import pytest
from live_mesh import PATIENCE_S, LiveMesh, eventually

GROUP = "239.255.76.1"


class Network:
    """Node n is 10.76.0.n, and no other host can be reached."""

    def __init__(self, mesh):
        self.mesh = mesh
        self.hosts = mesh.folder / "hosts"
        self.hosts.touch()
        (mesh.folder / "nsswitch.conf").write_text("hosts: files\n")
        middle = self.namespace("unshare", "--map-root-user", "--net", "--mount")
        for name in ("hosts", "nsswitch.conf"):
            subprocess.run([*middle, "mount", "--bind", mesh.folder / name, f"/etc/{name}"], check=True)
        self.homes = {node.id: self.namespace(*middle, "unshare", "--net") for node in mesh.nodes}
        for unit, home in self.homes.items():
            self.ip(middle, f"link add port{unit} type veth peer name wlan0 netns {home[2]}", f"link set port{unit} up")
            self.ip(home, "link set lo up", f"addr add 10.76.0.{unit}/24 brd + dev wlan0", "link set wlan0 up")
        self.switch = self.spawn(*middle, sys.executable, Path(__file__).with_name("switch.py"), *self.homes)
        self.set_habits()

    def spawn(self, *words):
        self.mesh.processes.append(subprocess.Popen(list(map(str, words)), stdin=subprocess.PIPE,
                                                    stdout=subprocess.PIPE, text=True))
        return self.mesh.processes[-1]

    def namespace(self, *maker):
        holder = self.spawn(*maker, "sh", "-c", "echo up && exec cat")
        assert holder.stdout.readline() == "up\n"
        return ["nsenter", "--target", str(holder.pid), "--user", "--preserve-credentials", "--net", "--mount"]

    @staticmethod
    def ip(namespace, *commands):
        subprocess.run([*namespace, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def set_habits(self, **habits):
        print(json.dumps(habits), file=self.switch.stdin, flush=True)
        assert self.switch.stdout.readline() == "set\n"

    def start(self, nodes, hosts=GROUP):
        for node in nodes:
            node.radio = ["--radio", f"udp:{hosts}:7400", "--interface", "wlan0"]
            node.process = self.spawn(*self.homes[node.id], self.mesh.program, *node.arguments())
            assert node.process.stdout.readline()

    def ask(self, node, *words):
        return subprocess.run([*self.homes[node.id], self.mesh.program, *map(str, words), "--data", node.data],
                              capture_output=True, text=True)

    def status(self, node):
        return json.loads(self.ask(node, "status", "--json").stdout)

    def send(self, within_s=PATIENCE_S):
        done = self.ask(self.mesh.consoles[0], "send", "tick", "--expiry", "never", "--timeout", within_s)
        assert done.returncode == 0, done.stdout + done.stderr


@pytest.fixture
def network(emberline, tmp_path):
    mesh = LiveMesh(emberline, tmp_path, consoles=1, relays=4, slowdown=2)
    try:
        yield Network(mesh)
    finally:
        mesh.close()


@pytest.mark.parametrize("on_one_hub", [[], [1, 2]])
def test_a_switch_that_forgets_the_group_cuts_nobody_off(network, on_one_hub):
    network.set_habits(forgets_members_after_s=40, on_one_hub=on_one_hub)
    network.start(network.mesh.nodes)
    network.send()
    end = time.monotonic() + 50
    while time.monotonic() < end:
        network.send(within_s=30)


@pytest.mark.parametrize(("hosts", "from_the_start"), [(GROUP, False), (GROUP, True), ("10.76.0.255", False)])
def test_a_mesh_works_while_its_access_point_holds_multicast(network, hosts, from_the_start):
    network.set_habits(holds_multicast_for_s=0.2048 * from_the_start)
    network.start(network.mesh.nodes, hosts)
    network.send()
    network.set_habits(holds_multicast_for_s=0.2048)
    began = time.monotonic()
    for _ in range(20):
        network.send(within_s=30)
    assert time.monotonic() - began < 60


def test_a_unit_behind_a_slow_link_is_named_in_an_alarm(network):
    *near, far = network.mesh.nodes
    network.start(network.mesh.nodes)
    network.send()
    far.kill()
    network.set_habits(far_units=[far.id])
    network.start([far])
    eventually(lambda: any("Node 5's frames all miss" in alarm for alarm in network.status(near[0])["alarms"]))
    network.send()


def test_nodes_start_before_their_names_are_known_and_one_name_never_is(network):
    console = network.mesh.consoles[0]
    network.start(network.mesh.nodes, ",".join(f"unit{unit}" for unit in range(1, 7)))
    eventually(lambda: "no host's name has been found" in network.status(console)["summary"])
    network.hosts.write_text("".join(f"10.76.0.{unit} unit{unit}\n" for unit in range(1, 6)))
    network.send()
    console.stop()
