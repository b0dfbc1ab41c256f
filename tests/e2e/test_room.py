"""Nothing that a reader or a hung node does keeps a command, or a gate's own program, waiting."""

import selectors
import socket
import subprocess
import threading

import pytest
from live_mesh import PATIENCE_S

LOG_READERS_MAX = 384
COMMAND_WAITERS_MAX = 448


def as_reader(node):
    return {"Authorization": "Bearer " + (node.bundle / "read-token").read_text().strip()}


def test_the_read_token_attends_no_topic(lone_console):
    for topic in "abcdefgh":
        answer = lone_console.call("GET", "/v1/inbox", headers=as_reader(lone_console), serves=topic, stale="true")
        assert answer.status == 200
    assert lone_console.call("GET", "/v1/inbox", serves="gate", stale="true").status == 200


@pytest.mark.parametrize("has_full_token", [False, True])
def test_an_actuator_takes_the_place_of_a_follower(lone_console, has_full_token):
    headers = None if has_full_token else as_reader(lone_console)
    readers = [lone_console.open("GET", "/v1/log", headers=headers, follow="true") for _ in range(LOG_READERS_MAX + 1)]
    assert [reader.status for reader in readers[-2:]] == [200, 429]
    assert lone_console.call("GET", "/v1/inbox", serves="gate", stale="true").status == 200
    for reader in readers:
        reader.close()


def test_readers_that_wait_for_a_command_keep_no_other_out(lone_console):
    ticket = lone_console.send("close", targets=lone_console.id, wait="queued")["ticket"]
    request = (f"GET /v1/commands/{ticket}?wait=confirmed&timeout_s=600 HTTP/1.1\r\n"
               f"Authorization: {as_reader(lone_console)['Authorization']}\r\n\r\n").encode()
    readers = [socket.create_connection(lone_console.address, PATIENCE_S) for _ in range(COMMAND_WAITERS_MAX + 1)]
    for reader in readers:
        reader.sendall(request)
    with selectors.DefaultSelector() as answered:
        for reader in readers:
            answered.register(reader, selectors.EVENT_READ)
        assert answered.select(PATIENCE_S)[0][0].fileobj.recv(12) == b"HTTP/1.1 429"
    assert lone_console.submit("routine", wait="delivered").status == 200
    for reader in readers:
        reader.close()


def test_each_request_of_a_long_pipeline_is_answered(lone_console):
    count = 200
    head = f"POST /v1/commands?expiry_s=never&wait=queued HTTP/1.1\r\nAuthorization: Bearer {lone_console.token}\r\n"
    requests = f"{head}Content-Length: 4\r\n\r\nopen" * (count - 1)
    with socket.create_connection(lone_console.address, PATIENCE_S) as raw, raw.makefile("rb") as answers:
        raw.sendall(f"{requests}{head}Connection: close\r\nContent-Length: 5\r\n\r\nclose".encode())
        assert answers.read().count(b"HTTP/1.1 200") == count


def test_a_client_gives_up_on_a_node_that_hangs_within_its_answer(emberline, tmp_path):
    def begin_an_answer():
        connection = server.accept()[0]
        held.append(connection)
        connection.recv(4096)
        connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 99\r\n\r\n{")

    held = []
    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=begin_an_answer, daemon=True).start()
        (tmp_path / "token").write_text("0" * 32)
        result = subprocess.run([emberline, "status", "--url", f"http://127.0.0.1:{server.getsockname()[1]}",
                                 "--token-file", tmp_path / "token"], capture_output=True, text=True, timeout=120)
    assert result.returncode == 3 and "timed out" in result.stderr, result.stderr
    held[0].close()
