"""An older command does not follow a later one, wherever it waited, and a newer one is not lost to it in silence."""

import socket
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from live_mesh import PATIENCE_S, eventually
from test_console_page_faults import boot
from test_overtaking_and_names import fate, leave_alone
from test_roster_changes import Field, field  # noqa: F401
from test_shift_change import begin_to_pass, queue
from tokens import given_now


def commands(console):
    return console.call("GET", "/v1/commands").lines


def standing(console, unit):
    """The texts in that unit's inbox, once it has all that the console had to send."""
    unit.log(console.send("end", wait="delivered")["index"])
    eventually(lambda: unit.status()["caught_up"])
    return [line["text"] for line in unit.call("GET", "/v1/inbox").lines if "text" in line]


def switch_relays_on(console):
    for relay in console.mesh.relays:
        relay.start()
    return console.mesh.nodes[2]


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


def await_saved(console, count):
    eventually(lambda: sum(command["state"] != "saving" for command in commands(console)) == count)


def test_a_command_that_waits_in_a_pipeline_follows_no_later_one(stranded_console):
    pipeline = Pipeline(stranded_console)
    with pipeline.socket:
        pipeline.post(("slow", "timeout_s=3"), ("open", "targets=3&wait=queued"))
        time.sleep(1)
        stranded_console.send("close", targets=3, urgent="true", wait="queued")
        await_saved(stranded_console, 3)
    assert standing(stranded_console, switch_relays_on(stranded_console)) == ["close"]


def test_a_command_behind_an_urgent_one_in_a_pipeline_stands(stranded_console):
    pipeline = Pipeline(stranded_console)
    with pipeline.socket:
        pipeline.post(("close", "targets=3&urgent=true&timeout_s=1"), ("open", "targets=3&wait=queued"))
        await_saved(stranded_console, 2)
    assert standing(stranded_console, switch_relays_on(stranded_console)) == ["close", "open"]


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
    assert standing(field.truck, field.gate) == [sound, "close"]


@pytest.mark.parametrize("first, second", [("open", "close"), ("close", "open"), ("raise", "lower")])
def test_a_command_whose_wait_is_overstated_loses_to_an_urgent_one_and_is_told(stranded_console, first, second):
    stranded_console.send(first, targets=3, urgent="true", wait="queued")
    doubtful = stranded_console.send(second, targets=3, waited_s=3600, wait="queued")
    assert standing(stranded_console, switch_relays_on(stranded_console)) == [first]
    assert stranded_console.call("GET", f"/v1/commands/{doubtful['ticket']}", wait="accepted").refusal == (
        409, "overtaken")


@pytest.mark.parametrize("old, new", [("open", "close"), ("raise", "lower")])
def test_the_retry_of_an_old_command_spares_one_from_before_a_restart(mesh, old, new):
    base, truck = mesh.consoles
    urgent = {"targets": 3, "urgent": "true", "expiry_s": "never"}
    key = uuid.uuid4()
    boot(truck, in_reach=False)
    base.send(old, retry_key=key, **urgent)
    close = truck.send(new, retry_key=uuid.uuid4(), first_try="true", wait="queued", **urgent)
    truck.send(old, retry_key=key, wait="queued", **urgent)
    boot(truck)
    assert fate(truck, close)["state"] == "accepted"
    assert standing(truck, mesh.nodes[2]) == [old, new]


@pytest.mark.parametrize("old, new", [("sound", "stop"), ("close", "open")])
def test_a_logged_retry_spares_a_newer_command_at_a_console_that_restarted_cut_off(mesh, old, new):
    truck = mesh.consoles[1]
    urgent = {"targets": 3, "urgent": "true", "expiry_s": "never"}
    key = uuid.uuid4()
    truck.log(mesh.consoles[0].send(old, retry_key=key, wait="delivered", **urgent)["index"])
    boot(truck, in_reach=False)
    newer = truck.send(new, wait="queued", **urgent)
    assert truck.send(old, retry_key=key, wait="queued", **urgent)["repeat"]
    assert truck.command(newer)["state"] == "queued"


@pytest.mark.parametrize("older, later, stands", [("close", "sound: the fire is close", True),
                                                  ("close", "open: and stop the sirens", False),
                                                  ("sound: the fire is close", "stop", False),
                                                  ("raise", "lower", False)])
def test_an_urgent_retry_gives_way_by_its_topic_and_not_by_other_words(mesh, older, later, stands):
    base, truck = mesh.consoles
    retry = given_now(older, 3, urgent=True)
    time.sleep(0.01)
    base.send(later, wait="delivered", **given_now(later, 3, urgent=True))
    assert truck.submit(older, **retry).status == (200 if stands else 409)
    assert standing(truck, mesh.nodes[2]) == [later, older][:1 + stands]


def test_an_open_to_a_name_keeps_its_date_when_it_is_passed_to_a_wiped_console(named_mesh):
    heir, leaver = named_mesh.consoles
    boot(leaver, in_reach=False)
    leaver.send("open", wait="queued", first_try="true", **given_now("open", "gate-6"))
    heir.send("close", wait="delivered", first_try="true", **given_now("close", "gate-6", urgent=True))
    boot(heir, emptied=True)  # so that only the log knows of it
    eventually(lambda: heir.status()["caught_up"])
    begin_to_pass(leaver, heir)
    assert "open" in [command["text"] for command in commands(heir)]
    assert standing(heir, named_mesh.nodes[5]) == ["close"]


def test_a_later_command_is_passed_on_though_the_heir_has_given_an_older_one_up(mesh):
    leaver, heir = mesh.consoles
    for console in mesh.consoles:
        boot(console, in_reach=False)
    queue(leaver, "open", 3, expiry_s=3600)
    begin_to_pass(leaver, heir)
    boot(heir)
    eventually(lambda: commands(heir)[0]["state"] == "unsent")
    assert leaver.call("POST", "/v1/sign-on").status == 200
    queue(leaver, "close", 3)
    mesh.spawn("sign-off", "--data", leaver.data, "--pass-to", heir.data, "--timeout", 0).wait()
    assert standing(heir, mesh.nodes[2]) == ["close"]


def test_no_try_of_an_open_follows_its_close_whichever_console_logs_that(mesh):
    base, truck = mesh.consoles
    opening = given_now("open", 3)
    boot(truck, in_reach=False)
    truck.send("open", first_try="true", wait="queued", **opening)
    closing = given_now("close", 3, urgent=True)
    truck.send("close", first_try="true", wait="queued", **closing)
    base.send("close", **closing)
    boot(truck)
    truck.call("POST", "/v1/sign-off")
    assert base.submit("open", **opening).refusal == (409, "overtaken")
    assert standing(base, mesh.nodes[2]) == ["close"]


def test_no_retry_of_hundreds_that_were_superseded_stands_and_every_new_key_does(mesh):
    console, gate = mesh.consoles[0], mesh.relays[0]
    console.send(b"hello", wait="delivered")
    for node in mesh.nodes:
        node.kill()
    console.start()
    lasting = {"targets": gate.id, "expiry_s": 900, "wait": "queued"}
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: console.send(b"open", retry_key=f"old-{n}", first_try="true", **lasting), range(600)))
    console.send(b"close", urgent="true", **lasting)
    for node in mesh.nodes[1:]:
        node.start()
    assert standing(console, gate) == ["close"]

    console.kill()
    console.data = console.data.with_name("emptied")
    console.start()
    console.log(gate.status()["delivered"])
    for number in range(20):
        assert console.submit(b"open", retry_key=f"old-{number}", targets=gate.id).refusal == (409, "overtaken")
        assert console.send(b"open", retry_key=f"new-{number}", targets=gate.id)["state"] == "accepted"
    assert standing(console, gate) == ["close"] + ["open"] * 20 and gate.status()["alarms"] == []


def test_a_command_that_is_superseded_while_its_console_signs_off_is_listed_and_counted(stranded_console):
    console = stranded_console
    older = console.send("open", targets=3, wait="queued")
    console.send("close", targets=3, urgent="true", wait="queued")
    leaving = console.mesh.spawn("sign-off", "--data", console.data, "--keep", "--timeout", PATIENCE_S)
    eventually(lambda: console.status()["signing_off"])
    switch_relays_on(console)
    assert f"command {older['ticket']}, accepted at index 2; node 3: superseded" in leaving.stdout.read()
    assert b"emberline_commands_overridden_total 1\n" in console.call("GET", "/metrics").body
