"""A node goes on through faults of its host: full cards and pipes, adapters that reset, and crowds of clients."""

import contextlib
import fcntl
import os
import resource
import select
import signal
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from live_mesh import PATIENCE_S, LiveMesh, LiveNode, eventually
from test_lost_links import inside  # noqa: F401

CONNECTIONS_MAX = 960


def launch(node: LiveNode, *before: str, **options: Any) -> subprocess.Popen:
    node.process = subprocess.Popen([*before, node.mesh.program, *map(str, node.arguments())], **options)
    node.mesh.processes.append(node.process)
    return node.process


def answers(node: LiveNode) -> bool:
    assert node.process.poll() is None, "it has ended"
    status = [node.mesh.program, "status", "--data", node.data]
    return subprocess.run(status, capture_output=True).returncode in (0, 1)


@contextlib.contextmanager
def full_pipe() -> Iterator[int]:
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    yield writer
    os.close(reader)
    os.close(writer)


def fill_disk() -> None:
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, -1))


def test_a_founder_starts_on_a_full_card_and_is_found_once_there_is_room(make_mesh: Any, cli: Any) -> None:
    [console] = make_mesh(consoles=1, relays=0).nodes
    greeting = launch(console, stdout=subprocess.PIPE, text=True, preexec_fn=fill_disk).stdout.readline()
    assert "answers at" in greeting
    console.url = greeting.split()[-1]
    eventually(lambda: console.status()["disk_failing"])
    assert (console.bundle / "founder-entry").exists()

    console.set_disk_full(False)
    eventually(lambda: answers(console) and console.status()["source"])
    assert not (console.bundle / "founder-entry").exists()
    cli("send", "close gate 7", "--data", console.data, "--expiry", "never", "--timeout", PATIENCE_S)


def test_an_order_to_start_at_the_present_is_not_confirmed_on_a_full_card(make_mesh: Any) -> None:
    [relay] = make_mesh(consoles=1, relays=1).relays
    relay.url = launch(relay, stdout=subprocess.PIPE, text=True, preexec_fn=fill_disk).stdout.readline().split()[-1]
    eventually(lambda: relay.status()["disk_failing"])
    assert relay.call("POST", "/v1/start-at-present").refusal == (503, "disk_failing")


def test_a_console_that_has_not_heard_the_mesh_does_not_start_at_the_present(make_mesh: Any, cli: Any) -> None:
    [console] = make_mesh(consoles=1, relays=1).consoles
    order = ("log", "start-at-present", "--data", console.data, "--give-up-history", console.id)
    console.start()
    assert console.call("POST", "/v1/start-at-present").refusal == (409, "order_refused")
    console.stop()
    assert "must be running" in cli(*order, "--bundle", console.bundle, code=1).stderr


def test_a_node_runs_with_its_output_on_a_full_disk(make_mesh: Any) -> None:
    [console] = make_mesh(consoles=1, relays=0).nodes
    with open("/dev/full", "w") as full:
        launch(console, stdout=full, stderr=full)
    eventually(lambda: answers(console))


def test_a_node_runs_and_stops_though_nobody_reads_its_output(lone_console: LiveNode) -> None:
    lone_console.stop()
    (lone_console.data / "node.db").write_bytes(b"damage, which it logs")
    with full_pipe() as pipe:
        launch(lone_console, stdout=pipe, stderr=pipe)
        eventually(lambda: answers(lone_console))
        lone_console.stop()


def test_connections_without_a_token_keep_no_client_out(lone_console: LiveNode) -> None:
    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(socket.create_connection(lone_console.address)) for _ in range(CONNECTIONS_MAX)]
        client = stack.enter_context(socket.create_connection(lone_console.address))
        client.sendall(f"GET /v1/status HTTP/1.1\r\nAuthorization: Bearer {lone_console.token}\r\n\r\n".encode())
        waiting = select.poll()
        waiting.register(client, select.POLLIN)

        def is_answered() -> bool:
            for link in crowd:  # so that none of them idles
                with contextlib.suppress(OSError):
                    link.sendall(b"GET /v1/status HTTP/1.1\r\n\r\n")
                    link.recv(1 << 16)
            return bool(waiting.poll(1000))

        eventually(is_answered)
        assert client.recv(100).startswith(b"HTTP/1.1 200")


def test_a_request_that_comes_as_its_time_runs_out_gives_its_place_back(lone_console: LiveNode) -> None:
    head = f"GET /v1/nodes HTTP/1.1\r\nAuthorization: Bearer {lone_console.token}\r\nCookie: {'x' * 600}\r\n\r\n"
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(socket.create_connection(lone_console.address)) for _ in range(32)]
        lone_console.status()  # it has accepted them all
        lone_console.process.send_signal(signal.SIGSTOP)
        os.waitpid(lone_console.process.pid, os.WUNTRACED)
        for link in links:
            link.sendall(head.encode())
        select.select([], [], [], 10.5)  # a request has 10 s
        lone_console.process.send_signal(signal.SIGCONT)
        lone_console.status()
    eventually(lambda: lone_console.call("GET", "/v1/nodes").status == 200)


@pytest.fixture
def pair(emberline: Path, tmp_path: Path) -> Iterator[LiveMesh]:
    """A console and a relay, which wait for their radios."""
    mesh = LiveMesh(emberline, tmp_path, consoles=1, relays=1, slowdown=2)
    yield mesh
    mesh.close()


def plug_in(namespace: list[str]) -> None:
    """An adapter on which no other host answers."""
    subprocess.run([*namespace, "ip", "-batch", "-"], check=True, text=True, input=(
        "link add wlan0 type veth peer name air\nlink set air up\naddr add 10.76.0.1/24 dev wlan0\n"
        "link set wlan0 up\nroute add default dev wlan0\n"))


def start_inside(namespace: list[str], mesh: LiveMesh, radio: str) -> None:
    for node in mesh.nodes:
        node.radio = ["--radio", radio]
        launch(node, *namespace, stdout=subprocess.PIPE).stdout.readline()


def send_inside(namespace: list[str], mesh: LiveMesh, text: str) -> None:
    subprocess.run([*namespace, mesh.program, "send", text, "--data", mesh.consoles[0].data, "--expiry", "never",
                    "--timeout", str(PATIENCE_S)], check=True)


def test_multicast_is_heard_again_after_its_adapter_is_reset(pair: LiveMesh, inside: list[str]) -> None:  # noqa: F811
    plug_in(inside)
    start_inside(inside, pair, "udp:239.255.76.1:7400")
    send_inside(inside, pair, "before")
    for node in pair.nodes:  # a send that failed meanwhile would show the reset
        node.process.send_signal(signal.SIGSTOP)
        os.waitpid(node.process.pid, os.WUNTRACED)
    subprocess.run([*inside, "ip", "link", "del", "wlan0"], check=True)
    plug_in(inside)
    for node in pair.nodes:
        node.process.send_signal(signal.SIGCONT)
    send_inside(inside, pair, "after")


def test_a_broadcast_socket_follows_its_adapter_though_no_send_fails(
        emberline: Path, tmp_path: Path, inside: list[str]) -> None:  # noqa: F811
    def is_bound() -> bool:
        return "%wlan0:7400" in subprocess.check_output([*inside, "ss", "-uan"], text=True)

    plug_in(inside)
    with contextlib.closing(LiveMesh(emberline, tmp_path, 1, 0)) as mesh:
        mesh.processes.append(subprocess.Popen(  # it only ever answers
            [*inside, emberline, "radio-test", "--answer", "--radio", "udp:10.76.0.255:7400", "--interface", "wlan0"]))
        eventually(is_bound)
        subprocess.run([*inside, "ip", "link", "del", "wlan0"], check=True)
        plug_in(inside)
        eventually(is_bound)


def test_hosts_that_are_off_silence_no_others_in_a_list(pair: LiveMesh, inside: list[str]) -> None:  # noqa: F811
    plug_in(inside)
    # The kernel then never gives up its search for them, nor frees what waits for them.
    subprocess.run([*inside, "ip", "ntable", "change", "name", "arp_cache", "dev", "wlan0", "retrans", "1000000"],
                   check=True)
    absent = [f"10.76.0.{host}" for host in range(2, 250)]
    start_inside(inside, pair, f"udp:{','.join(absent)},127.255.255.255:7400")
    send_inside(inside, pair, "close gate 7")
