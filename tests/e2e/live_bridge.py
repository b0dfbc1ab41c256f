"""Runs `emberline bridge`, and waits for what it publishes."""

import json
import subprocess

from live_mesh import eventually

LOG, COMMANDS, ANSWERS, CLOCK = (f"emberline/1/{name}" for name in ("log", "commands", "answers", "clock"))


def arguments(node, broker, *more):
    return ["bridge", broker.address, "--cursor", "cursor.json", "--data", node.data, *more]


def start_bridge(node, broker, *more):
    bridge = node.mesh.spawn(*arguments(node, broker, *more), "--json")
    bridge.first_index = next_session(bridge)
    return bridge


def next_session(bridge):
    return json.loads(bridge.stdout.readline())["from"]


def end(process):
    process.kill()
    process.wait()


def saved_index(node):
    return json.loads((node.mesh.folder / "cursor.json").read_text())["index"]


def send(node, count):
    for _ in range(count - 1):
        node.send(b"x", wait="queued")
    return node.send(b"x", wait="delivered")["index"]


def await_log(client, last):
    """Entries may come twice, but none may come before all earlier ones have."""
    eventually(lambda: any(entry["index"] == last for entry in client.documents(LOG)))
    assert list(dict.fromkeys(entry["index"] for entry in client.documents(LOG))) == list(range(1, last + 1))


def await_answer(client, key, **fields):
    return eventually(lambda: next((answer for answer in client.documents(ANSWERS)
                                    if answer.get("retry_key") == key and fields.items() <= answer.items()), None))


def dated(client):
    """What a message needs to have an age."""
    return {"clock": eventually(lambda: client.texts(CLOCK))[-1]}


def whole_log(node):
    return node.texts(node.send(b"end", wait="delivered")["index"])[:-1]


def has_unread_command(node):
    """The bridge's other request, for the status, is little more than its token."""
    listing = subprocess.run(["ss", "-Htn", f"sport = :{node.address[1]}"], capture_output=True, text=True, check=True)
    return any(int(line.split()[1]) > len(node.token) + 150 for line in listing.stdout.splitlines())
