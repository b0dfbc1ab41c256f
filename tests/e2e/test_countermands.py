"""An older command does not follow an urgent one, wherever it waited, and still reaches its other targets."""

import socket
import time
import uuid
from urllib.parse import urlsplit

import pytest
from live_mesh import PATIENCE_S, eventually
from test_console_page_faults import boot
from test_overtaking_and_names import fate, leave_alone
from test_roster_changes import Field, field  # noqa: F401
from test_shift_change import begin_to_pass, queue, texts


def commands(console):
    return console.call("GET", "/v1/commands").lines


class Pipeline:
    def __init__(self, console):
        self.url = urlsplit(console.url)
        self.token = (console.bundle / "api-token").read_text().strip()
        self.socket = socket.create_connection((self.url.hostname, self.url.port), PATIENCE_S)

    def post(self, *requests):
        self.socket.sendall("".join(
            f"POST /v1/commands?expiry_s=never&{query} HTTP/1.1\r\nHost: {self.url.netloc}\r\n"
            f"Authorization: Bearer {self.token}\r\nContent-Length: {len(text)}\r\n\r\n{text}"
            for text, query in requests).encode())


def states(console, count):
    eventually(lambda: sum(command["state"] != "saving" for command in commands(console)) == count)
    return {command["text"]: command["state"] for command in commands(console)}


def test_a_command_that_waits_in_a_pipeline_is_overtaken(stranded_console):
    pipeline = Pipeline(stranded_console)
    with pipeline.socket:
        pipeline.post(("slow", "timeout_s=3"), ("open", "targets=3&wait=queued"))
        time.sleep(1)
        stranded_console.send("close", targets=3, urgent="true", wait="queued")
        states(stranded_console, 3)
        eventually(lambda: states(stranded_console, 3)["open"] == "cancelled")


def test_one_that_waits_behind_the_urgent_command_is_not(stranded_console):
    pipeline = Pipeline(stranded_console)
    with pipeline.socket:
        pipeline.post(("close", "targets=3&urgent=true&timeout_s=1"), ("open", "targets=3&wait=queued"))
        assert states(stranded_console, 2)["open"] == "queued"


@pytest.mark.parametrize("sound", ["sound", "sound: the fire is close"])
def test_a_zones_urgent_sound_leaves_its_gates_their_close(field: Field, sound):  # noqa: F811
    field.rows[6] = "siren,siren,north"
    field.truck.log(field.change("--rename")["index"])
    others = leave_alone(field)
    close = field.truck.send("close", targets="zone:north", retry_key=uuid.uuid4(), wait="queued")
    field.truck.send(sound, targets="zone:north", urgent="true", wait="queued")
    for node in others:
        node.start()
    assert fate(field.truck, close)["state"] == "accepted"
    eventually(lambda: [(entry["text"], entry["verdict"]) for entry in field.gate.call("GET", "/v1/log", target=4).lines
                        if entry["targets"]] == [(sound, "applies"), ("close", "applies")])


def test_nothing_is_passed_on_after_a_command_that_the_heir_has_given_up(mesh):
    leaver, heir = mesh.consoles
    for console in mesh.consoles:
        boot(console, in_reach=False)
    queue(leaver, "open", 3)
    begin_to_pass(leaver, heir)
    boot(heir)
    eventually(lambda: commands(heir)[0]["state"] == "unsent")
    assert leaver.call("POST", "/v1/sign-on").status == 200
    queue(leaver, "close", 3)
    mesh.spawn("sign-off", "--data", leaver.data, "--pass-to", heir.data, "--timeout", 0).wait()
    assert texts(commands(heir)) == ["open"]
