"""Nodes on their own clocks, joined by IP links over real sockets."""

import random
import socket
import subprocess
import time
from pathlib import Path

import pytest
from live_mesh import LiveMesh, eventually, private_address
from wide_area import WideArea


@pytest.fixture
def wide_area():
    made = []

    def make(target, delay_s):
        made.append(WideArea(target, delay_s))
        return made[-1]

    yield make
    for one in made:
        one.close()


@pytest.fixture
def provision(emberline, tmp_path):
    made = []

    def make(consoles, relays, **options):
        folder = tmp_path / str(len(made))
        folder.mkdir()
        made.append(LiveMesh(emberline, folder, consoles, relays, **options))
        for node in made[-1].nodes:
            node.radio = ["--radio", "none"]
        return made[-1]

    yield make
    for mesh in made:
        mesh.close()


def share_a_radio(nodes):
    _, port = private_address()
    for node in nodes:
        node.radio = ["--radio", f"udp:127.255.255.255:{port}", "--interface", "lo"]


def listen(node):
    address = "{}:{}".format(*private_address())
    node.radio += ["--peer-listen", address]
    return address


def dial(node, address):
    node.radio += ["--peer", address]


def star(mesh):
    """Every other node dials the last one."""
    address = listen(mesh.nodes[-1])
    for node in mesh.nodes[:-1]:
        dial(node, address)
    return address


def peers(node):
    return sorted(link["peer"] for link in node.status()["links"] if link["fault"] is None)


def faults(node):
    return " ".join(link["fault"] or "" for link in node.status()["links"])


def metric(node, name):
    lines = node.call("GET", "/metrics").body.decode().splitlines()
    return float(next(line for line in lines if line.startswith(f"emberline_{name} ")).split()[1])


def flipped(data, place):
    return data[:place] + bytes([data[place] ^ 0x40]) + data[place + 1:]


def assert_one_order(nodes, payloads):
    logs = [node.log(len(payloads)) for node in nodes]
    assert [entry["text"] for entry in logs[0]] == payloads
    assert len({tuple(entry["hash"] for entry in log) for log in logs}) == 1


def test_two_valleys_are_one_mesh_through_an_outage_and_a_forgetful_nat(provision, wide_area):
    mesh = provision(consoles=2, relays=3, slowdown=2)
    west, east = mesh.consoles
    share_a_radio([west, *mesh.relays[:2]])
    share_a_radio([east, mesh.relays[2]])
    between = wide_area(listen(west), delay_s=0.1)
    dial(east, between.address)
    mesh.start()
    payloads = ["from the west", "from the east" * 70, "during the outage", "past the NAT"]
    west.send(payloads[0])
    east.send(payloads[1])

    between.is_out = True
    waiting = east.submit(payloads[2], wait="queued").json
    eventually(lambda: not peers(east))
    assert east.command(waiting)["state"] != "accepted"
    between.is_out = False
    eventually(lambda: east.command(waiting)["state"] == "accepted")

    between.forget_connections()
    east.send(payloads[3])
    assert_one_order(mesh.nodes, payloads)
    assert not any(payload.encode() in between.carried for payload in payloads)


def test_a_console_with_no_radio_gets_receipts_and_a_census_and_true_ages_at_600_ms(provision, wide_area):
    mesh = provision(consoles=1, relays=3)
    console, gateway, _, gate = mesh.nodes
    share_a_radio(mesh.relays)
    dial(console, wide_area(listen(gateway), delay_s=0.6).address)
    mesh.start()
    mesh.send_until_live_at(gate)

    command = console.send("close", targets=gate.id, wait="queued")
    queued = time.monotonic()
    index = eventually(lambda: console.command(command).get("index"))
    gate.log(1, start=index)
    asked = time.monotonic()
    assert gate.log(1, start=index)[0]["age_max_s"] >= asked - queued
    assert gate.call("POST", f"/v1/log/{index}/done").status == 200
    eventually(lambda: console.command(command)["confirmed"])
    eventually(lambda: [unit["heard"] for unit in console.call("GET", "/v1/nodes").lines] == [True] * 4)

    [link] = eventually(lambda: [link for link in console.status()["links"] if link["round_trip_s"]])
    assert link["peer"] == gateway.id and link["dials"] and link["round_trip_s"] >= 1.19
    shown = subprocess.run([mesh.program, "status", "--data", console.data], capture_output=True, text=True)
    assert f"node {gateway.id}, round trip" in shown.stdout
    assert metric(console, "link_bytes_sent_total") > 0 and metric(gateway, "link_bytes_received_total") > 0


def test_a_console_with_a_dead_modem_takes_a_census_by_its_link(provision):
    mesh = provision(consoles=1, relays=2)
    console = mesh.nodes[0]
    console.radio = ["--radio", "udp:239.255.76.1:7400", "--interface", "absent0"]
    star(mesh)
    mesh.start()
    eventually(lambda: [unit["heard"] for unit in console.call("GET", "/v1/nodes").lines] == [True] * 3)
    eventually(lambda: console.status()["mesh_time"] is not None)


def test_a_link_stays_up_while_one_packet_takes_longer_than_a_peer_may_be_silent(provision, wide_area):
    mesh = provision(consoles=1, relays=3)
    console, far = mesh.nodes[0], mesh.nodes[-1]
    address = listen(console)
    between = wide_area(address, delay_s=0)
    for relay in mesh.relays:
        dial(relay, between.address if relay is far else address)
    mesh.start()
    far.kill()
    for number in range(6):
        index = console.send(random.Random(number).randbytes(1000))["index"]
    between.bytes_per_s = 600
    far.start()
    eventually(lambda: far.status()["delivered"] >= index)
    assert metric(far, "links_opened_total") == 1


def test_a_name_that_gets_no_answer_holds_up_no_other_peer(provision, monkeypatch, tmp_path):
    shim = tmp_path / "shim.so"
    subprocess.run(["c++", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("lookup_shim.cpp")], check=True)
    mesh = provision(consoles=1, relays=2)
    console, by_number, by_name = mesh.nodes
    dial(console, "silent.invalid:7700")
    dial(console, listen(by_number))
    dial(console, "at-" + listen(by_name))
    monkeypatch.setenv("LD_PRELOAD", str(shim))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0")
    for node in mesh.nodes:
        node.start()
    eventually(lambda: len(peers(console)) == 2)


def test_a_revoked_peer_is_shut_out_and_one_that_missed_the_change_gets_back(provision, cli):
    mesh = provision(consoles=3, relays=3)
    console, stolen, absent = mesh.consoles
    server = mesh.nodes[-1]
    star(mesh)
    mesh.start()
    console.send("before")
    absent.kill()
    cli("revoke", stolen.id, "--register", mesh.folder / "bundles", "--data", console.data)
    eventually(lambda: "revoked" in faults(stolen))
    index = console.send("after", wait="delivered")["index"]

    absent.start()
    assert absent.log(1, start=index)[0]["text"] == "after"
    assert stolen.id not in peers(server)
    assert stolen.status()["delivered"] < index


def test_garbled_bytes_and_strangers_end_only_their_own_connections(provision, wide_area):
    mesh, other = provision(consoles=1, relays=2), provision(consoles=1, relays=2)
    console, relay, server = mesh.nodes
    address = listen(server)
    between = wide_area(address, delay_s=0.01)
    dial(console, between.address)
    dial(relay, address)
    mesh.start()

    dial(other.nodes[0], address)
    other.nodes[0].start()
    eventually(lambda: "another mesh" in faults(other.nodes[0]))
    for junk in (b"GET / HTTP/1.1\r\n\r\n", b"\x05\0\0\0hello"):
        with socket.create_connection(between.target) as caller:
            caller.sendall(junk)
            try:
                assert caller.recv(1) == b""
            except ConnectionResetError:
                pass
    assert metric(server, "links_refused_total") >= 2

    eventually(lambda: peers(console))
    opened = metric(console, "links_opened_total")
    between.rewrite = lambda data: flipped(data, len(data) - 1)
    eventually(lambda: not peers(console))
    between.rewrite = None
    eventually(lambda: metric(console, "links_opened_total") > opened)
    console.send("still here")
    assert_one_order(mesh.nodes, ["still here"])


def test_a_greeting_that_was_changed_on_the_way_gives_another_key_and_no_link(provision, wide_area):
    node_id_at = 17
    mesh = provision(consoles=1, relays=1)
    console, server = mesh.nodes
    between = wide_area(listen(server), delay_s=0)
    between.rewrite = lambda data: flipped(data, node_id_at) if data[4:8] == b"EMBL" else data
    dial(console, between.address)
    for node in mesh.nodes:
        node.start()
    eventually(lambda: "TLS failed" in faults(console))
    assert metric(server, "links_opened_total") == 0


@pytest.mark.parametrize("options, complaint", [
    (["--peer", "127.0.0.1:7700"], "say --radio none"),
    (["--radio", "none"], "needs --peer or --peer-listen"),
    (["--radio", "none", "--peer", "127.0.0.1"], "--peer takes HOST:PORT"),
    (["--radio", "none", "--peer", "127.0.0.1:0"], "needs the port"),
    (["--radio", "none", "--peer-listen", "7700"], "--peer-listen takes HOST:PORT"),
])
def test_a_wrong_link_is_refused_before_a_founder_is_spent(provision, cli, options, complaint):
    node = provision(consoles=1, relays=2).nodes[0]
    refusal = cli("node", "--bundle", node.bundle, "--data", node.data, "--listen", "127.0.0.1:0", *options, code=2)
    assert complaint in refusal.stderr
    assert (node.bundle / "founder-entry").exists()
