"""The later command holds, on real processes with real gates: whichever way each came, and however late."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from live_bridge import COMMANDS, await_answer, dated, end, start_bridge
from live_mesh import PATIENCE_S, SPEED, LiveMesh, eventually
from test_bridge_faults import Proxy, broker  # noqa: F401
from test_console_page_faults import boot
from test_roster_changes import Field
from tokens import given_now, now_ms, span

GATE = 4


class Site(Field):
    """Two consoles, and a zone of two gates, a siren and a relay. Each gate and siren has its `act`."""

    def found(self):
        self.rows |= {6: "siren,horn-6,north", 7: "relay,,north;hill"}
        super().found()
        for unit in self.gate, self.other, self.siren:
            self.mesh.send_until_live_at(unit)
            self.start_act(unit)

    def start_act(self, unit):
        topic = ["siren", "--actions", "sound,stop", "--safe", "stop", "--once"] if unit is self.siren else [
            "gate", "--actions", "open,close", "--safe", "close"]
        (self.mesh.folder / f"moves-{unit.id}").touch()
        unit.act = self.mesh.spawn("act", *topic, "--within", 3600, "--data", unit.data, "--",
                                   "sh", "-c", f'echo "$0" >> moves-{unit.id}')

    def moves(self, unit=None):
        return (self.mesh.folder / f"moves-{(unit or self.gate).id}").read_text().split()

    def fate(self, console, sent):
        """The answer to its sender, once nothing more can come of it."""
        return console.call("GET", f"/v1/commands/{sent['ticket']}", wait="confirmed", timeout_s=PATIENCE_S)

    def await_rest(self, unit=None):
        """Gives its moves once it has answered all that the log has for it. Nothing takes the probe's topic."""
        probe = self.base.submit("probe", targets=(unit or self.gate).id, wait="confirmed")
        assert probe.refusal == (409, "failed")
        return self.moves(unit)

    def send(self, console, *words, code=0):
        return self.cli("send", *words, "--data", console.data, "--timeout", PATIENCE_S, "--json", code=code)


@pytest.fixture
def site(make_mesh, cli):
    made = Site(make_mesh(consoles=3, relays=6), cli)
    made.found()
    return made


@contextlib.contextmanager
def frozen(process):
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


def curl(console, text, query):
    return subprocess.Popen(["curl", "-sS", "--oauth2-bearer", console.token, "-d", text,
                             f"{console.url}/v1/commands?expiry_s=never&wait=queued&{query}"], stdout=subprocess.PIPE)


def answer_of(process):
    return json.loads(process.stdout.read())


def has_unread_request(console):
    listing = subprocess.run(["ss", "-Htn", f"sport = :{console.address[1]}"], capture_output=True, text=True)
    return sum(int(line.split()[1]) > 0 for line in listing.stdout.splitlines())


@pytest.mark.parametrize("frozen_s", [0, 1, 5])
def test_an_urgent_close_at_another_console_undoes_an_open_from_a_moment_before(site, frozen_s):
    with frozen(site.truck.process) if frozen_s else contextlib.nullcontext():
        opening = curl(site.truck, "open", f"targets={GATE}")
        eventually(lambda: has_unread_request(site.truck) if frozen_s else opening.poll() is not None)
        time.sleep(0.1)
        closing = curl(site.base, "close", f"targets={GATE}&urgent=true")
        time.sleep(frozen_s)
    assert site.fate(site.base, answer_of(closing)).status == 200
    opened = site.fate(site.truck, answer_of(opening))
    assert site.await_rest()[-1] == "close"
    assert opened.status == 409 or site.moves() == ["open", "close"]


def test_tokens_keep_their_order_through_a_freeze(site):
    def begin(text):
        return site.mesh.spawn("send", text, "--to", GATE, "--expiry", "never", "--wait", "queued", "--json",
                               "--data", site.truck.data)

    with frozen(site.truck.process):
        senders = []
        for text in "close", "open", "close":
            senders.append(begin(text))
            eventually(lambda: has_unread_request(site.truck) >= len(senders))
        time.sleep(3)
        with frozen(senders[1]):
            site.truck.process.send_signal(signal.SIGCONT)
            assert site.fate(site.truck, answer_of(senders[2])).status == 200
    assert site.fate(site.truck, answer_of(senders[1])).refusal == (409, "overtaken")
    assert "open" not in site.await_rest()


@pytest.mark.parametrize("has_clock", [False, True])
@pytest.mark.parametrize("is_stopped", [False, True])
def test_one_publishers_last_word_holds_though_the_bridge_is_behind(site, broker, has_clock, is_stopped):  # noqa: F811
    client, bridge = broker.client(), start_bridge(site.base, broker, "--commands")
    date = dated(client) if has_clock else {}
    with frozen(bridge):
        for text in "open", "close":
            client.publish(COMMANDS, {"retry_key": text, "text": text, "targets": [GATE], "expiry_s": "never", **date})
        time.sleep(10)
        if is_stopped:
            end(bridge)
            start_bridge(site.base, broker, "--commands")
    assert await_answer(client, "close", confirmed=True)["superseded_at"] == []
    assert site.await_rest()[-1] == "close"


def test_a_message_that_was_held_up_before_the_broker_undoes_no_later_one(site, broker):  # noqa: F811
    client = broker.client()
    start_bridge(site.base, broker, "--commands")
    order = {"targets": [GATE], "expiry_s": "never"}
    stale = dated(client)
    time.sleep(4)
    client.publish(COMMANDS, {"retry_key": "close", "text": "close", **order, **dated(client)})
    client.publish(COMMANDS, {"retry_key": "open", "text": "open", **order, **stale})
    await_answer(client, "open", superseded_at=[GATE])
    assert site.await_rest() == ["close"]


def test_urgent_messages_that_cross_both_show(site):
    later_texts = {site.base: "message: leave by the east road", site.truck: "Message: the east road is on fire"}
    options = {console: given_now(text, "base,truck", urgent=True, giver=console.id)
               for console, text in later_texts.items()}
    for console in site.truck, site.base:
        last = console.send(later_texts[console], wait="delivered", **options[console])
        assert (last["topic"], last["superseded_at"]) == ("message", [])
    for console in later_texts:
        console.log(last["index"])
        assert {line.get("text") for line in console.call("GET", "/v1/inbox").lines} >= set(later_texts.values())


def test_stop_to_gates_and_sirens_is_confirmed_and_a_typo_or_a_sentence_moves_nothing(site):
    stopped = site.send(site.base, "stop", "--to", "zone:north", "--wait", "confirmed")
    assert [receipt["target"] for receipt in stopped["receipts"] if "stands_by" not in receipt] == [site.siren.id]
    typo = site.send(site.base, "clsoe", "--to", GATE, "--wait", "confirmed", code=1)
    assert typo["receipts"][0]["reason"] == "not understood"
    refusal = site.base.submit("Open only for engines, keep the public out", targets="zone:north")
    assert refusal.refusal == (400, "invalid") and "only" in refusal.json["message"]
    site.send(site.base, "Open only for engines", "--to", "zone:north", "--topic", "none", "--wait", "delivered")
    assert site.await_rest() == site.await_rest(site.other) == []


def test_a_command_that_no_target_could_carry_out_is_refused(site):
    site.change("--retire", 5)
    for text, targets, cause in [
            ("close", 5, "retired"), ("close", "west-gate", "retired"), ("hello", 99, "no unit 99"),
            ("close", "horn-6", "kind"), ("stop", f"zone:north,{GATE}", "kind"), ("close", "zone:hill", "no unit"),
            ("open canyon=600", "zone:north", "none of its targets"), ("open east-gate=soon", "zone:north", "seconds"),
            (f"open east-gate=5 {GATE}=6", GATE, "two start times"), ("close, and sound", "zone:north", "and"),
            ('{"topic": "valve"}', GATE, "kind")]:
        refusal = site.base.submit(text, targets=targets)
        assert refusal.refusal == (400, "invalid") and cause in refusal.json["message"], text
    assert site.base.submit("close", topic="gate").refusal == (400, "invalid")
    assert not [line for line in site.base.call("GET", "/v1/commands").lines if line["receipts"]]


def test_a_request_is_refused_if_its_targets_are_no_longer_those_that_were_shown(site):
    by_zone = {"targets": "zone:north", "expect_targets": "4,5", "retry_key": uuid.uuid4()}
    first = site.base.send("close", **by_zone)
    site.rows |= {4: "gate,west-gate,north", 5: "gate,east-gate,north", 7: "gate,,north"}
    site.truck.log(site.change("--rename")["index"])
    for stale in {"targets": "zone:north", "expect_targets": "4,5"}, {"targets": "east-gate", "expect_targets": 4}:
        assert "roster has changed" in site.base.submit("open", **stale).json["message"]
    assert site.truck.send("close", **by_zone)["index"] == first["index"]
    assert site.base.send("close", targets="zone:north", expect_targets="7,5,4")


def test_a_zone_that_grows_while_a_command_waits_opens_no_gate_that_was_not_shown(site, cli, tmp_path):
    site.rows |= {5: "gate,west-gate,south"}
    site.truck.log(site.change("--rename")["index"])
    boot(site.truck, in_reach=False)
    sent = site.truck.send("open", targets="zone:north", expect_targets=GATE, expiry_s="never", wait="queued")
    site.rows |= {5: "gate,west-gate,north", 7: "gate,,north;hill"}
    site.change("--rename")
    boot(site.truck)
    answer = site.fate(site.truck, sent).json
    assert [receipt["target"] for receipt in answer["receipts"] if "stands_by" not in receipt] == [GATE]
    assert [unit.log(1, answer["index"])[0]["targets"] for unit in (site.gate, site.other, site.relay)] == [
        [GATE], [], []]
    cli("log", "export", "log.jsonl", "--data", site.truck.data)
    cli("log", "import", "log.jsonl", "--data", tmp_path / "imported", "--bundle", site.gate.bundle)


@pytest.mark.parametrize("urgent", [False, True])
@pytest.mark.parametrize("later_giver", [7, 8])
def test_an_old_command_that_is_retried_at_another_console_loses_only_where_a_later_one_stands(site, urgent,
                                                                                               later_giver):
    opening = given_now("open", "zone:north", urgent)
    time.sleep(1)
    closed = site.base.send("close", wait="confirmed", **given_now("close", GATE, giver=later_giver))
    retry = site.truck.submit("open", wait="confirmed", **opening)
    assert retry.refusal == (409, "overtaken")
    assert (retry.json["state"], retry.json["superseded_at"], retry.json["superseded_by"]) == (
        "accepted", [GATE], [closed["index"]])
    assert (site.await_rest(), site.await_rest(site.other)) == (["close"], ["open"])
    [entry] = site.gate.log(1, retry.json["index"])
    assert (entry["targets"], entry["superseded_at"], entry["action"]) == ([], [GATE], "open")
    assert entry["index"] not in [line.get("index") for line in site.gate.call("GET", "/v1/inbox").lines]
    for reader, unit, verdict in (site.gate, GATE, "superseded"), (site.truck, GATE, "superseded"), (
            site.truck, site.other.id, "applies"):
        lines = reader.call("GET", "/v1/log", target=unit).lines
        assert [line["verdict"] for line in lines if line["index"] == entry["index"]] == [verdict]


def test_an_export_with_a_superseded_entry_imports(site, cli, tmp_path):
    openings = [given_now("open", targets, count=count) for count, targets in enumerate(["4,5", "zone:north"])]
    time.sleep(0.1)
    site.base.send("close", **given_now("close", GATE))
    last = [site.base.submit("open", wait="delivered", **opening).json for opening in openings][-1]
    site.truck.log(last["index"])
    cli("log", "export", "log.jsonl", "--data", site.truck.data)
    lines = [json.loads(line) for line in (tmp_path / "log.jsonl").read_text().splitlines()]
    assert [(line["targets"], line["superseded_at"]) for line in lines if line.get("action") == "open"] == [
        ([5], [GATE]), ([], [GATE])]

    end(site.gate.act)
    site.gate.stop()
    site.gate.data = tmp_path / "imported"
    cli("log", "import", "log.jsonl", "--data", site.gate.data, "--bundle", site.gate.bundle)
    site.gate.start()
    assert [entry["superseded_at"] for entry in site.gate.log(2, last["index"] - 1)] == [[GATE], [GATE]]


def test_a_passed_command_keeps_its_giver_count_and_span(site):
    boot(site.truck, in_reach=False)
    site.truck.send("open", wait="queued", first_try="true", **given_now("open", "zone:north"))
    site.truck.send("close", wait="queued", first_try="true", **given_now("close", 5))
    time.sleep(1)
    site.base.send("close", wait="confirmed", **given_now("close", GATE, giver=8))
    passed = site.cli("sign-off", "--data", site.truck.data, "--pass-to", site.base.data, "--keep", "--json",
                      "--timeout", PATIENCE_S)["passed_on"]
    assert [command["text"] for command in passed] == ["open", "close"]
    assert f"superseded at {site.base.call('GET', '/v1/roster').lines[2]['name']}" in passed[0]["passing_on"]
    assert (site.await_rest(), site.await_rest(site.other)[-1]) == (["close"], "close")


class Stall(Proxy):
    """It holds back each command for a time, and lets all other requests through."""

    def copy(self, source, sink, *_):
        with contextlib.suppress(OSError):
            while piece := source.recv(65536):
                time.sleep(self.delay_s if piece.startswith(b"POST") else 0)
                sink.sendall(piece)


PYTHON_CLIENT = """
import sys, emberline
try:
    emberline.Node(url=sys.argv[1], token=sys.argv[2]).send("open", to=1, expiry_s=2)
except emberline.Refused as refusal:
    print(refusal.error)
"""


def test_a_stall_between_our_clients_and_the_console_counts_towards_the_expiry(lone_console, cli, repository):
    with Stall(lone_console.address, delay_s=3) as proxy, ThreadPoolExecutor() as pool:
        url = f"http://{proxy.address}"
        python = pool.submit(subprocess.run, [sys.executable, "-c", PYTHON_CLIENT, url, lone_console.token],
                             cwd=repository / "python", capture_output=True, text=True)
        sent = cli("send", "open", "--to", 1, "--expiry", 2, "--url", url,
                   "--token-file", lone_console.bundle / "api-token", "--json", code=1)
        assert (sent["state"], python.result().stdout) == ("expired", "expired\n")


def test_all_tries_of_a_token_have_one_deadline(site):
    boot(site.truck, in_reach=False)
    words = ["open", "--to", GATE, "--expiry", 2 * SPEED]
    key = site.send(site.truck, *words, "--wait", "queued")["retry_key"]
    time.sleep(2.5)
    assert site.base.status()["caught_up"]
    result = subprocess.run([site.mesh.program, "send", *map(str, words), "--retry-key", key, "--json",
                             "--data", site.base.data], capture_output=True)
    assert json.loads(result.stdout)["state"] in ("unsent", "in_doubt")
    # Nor can the token of another machine or boot be dated, by `send` or without `given`.
    foreign = given_now("open", GATE)
    del foreign["given"]
    assert site.base.submit("open", expiry_s=3600, **foreign).json["state"] in ("unsent", "in_doubt")
    foreign = given_now("open", GATE)
    assert site.send(site.base, "open", "--to", GATE, "--retry-key", foreign["retry_key"], code=4)["index"] is None
    assert site.await_rest() == []


def test_no_wrong_clock_or_count_bars_a_new_command(site):
    year_ms = 365 * 86400 * 1000
    for start_ms, status in (year_ms, 409), (0, 200):  # a start in the future is none, so that one is not sent
        wrong = {"given": span(now_ms() + start_ms, now_ms() + year_ms)}
        opening = given_now("open", GATE, True, count=now_ms() + 10**9) | wrong
        assert site.base.submit("open", wait="confirmed", **opening).status == status
        time.sleep(1)
        site.truck.send("close", wait="confirmed", **given_now("close", GATE, count=5))
        time.sleep(1)
    assert site.moves() == ["close", "open", "close"]


def test_a_retry_at_another_console_tells_the_first_trys_time(site):
    options = given_now("close", GATE) | {"expiry_s": "never"}
    first = site.base.send("close", wait="confirmed", **options)
    site.truck.log(first["index"])
    time.sleep(5)
    before = site.truck.send("close", targets=GATE, wait="queued")
    assert site.truck.send("close", **options)["time"] < before["time"]


def test_readings_that_are_not_this_consoles_submit_nothing(lone_console):
    assert lone_console.submit("open", targets=1, given="another.5..another.6").refusal == (409, "other_clock")
    for wrong in "", "5", "..", span(6, 5), span(5, 6) + "x", "another.5" + span(None, 6), span(0, 10**30):
        assert lone_console.submit("open", targets=1, given=wrong).refusal == (400, "invalid"), wrong
    assert lone_console.submit("open", targets=1, giver="7").refusal == (400, "invalid")
    assert lone_console.call("GET", "/v1/commands").lines == []


def test_plain_requests_through_one_console_keep_their_order_however_quickly_they_come(site):
    texts = ["open", "close"] * 20
    sent = [site.truck.send(text, targets=GATE, wait="queued") for text in texts]
    site.fate(site.truck, sent[-1])
    assert [site.truck.command(each)["superseded_at"] for each in sent] == [[]] * len(texts)
    assert site.await_rest()[-1] == "close"


def test_our_clients_keep_their_order_under_keys_that_are_no_tokens(site, repository):
    script = ("import sys, emberline\nfor number, text in enumerate(['open', 'close'] * 3):\n"
              f"    emberline.Node(sys.argv[1]).send(text, to={GATE}, retry_key=str(number), wait='queued')")
    subprocess.run([sys.executable, "-c", script, site.truck.data], cwd=repository / "python", check=True)
    for number, text in enumerate(["open", "close"] * 3):
        last = site.send(site.truck, text, "--to", GATE, "--retry-key", f"send-{number}", "--wait", "queued")
    site.fate(site.truck, last)
    assert [line["superseded_at"] for line in site.truck.call("GET", "/v1/commands").lines[-12:]] == [[]] * 12


def test_a_retry_that_spells_its_target_another_way_undoes_no_later_close(site):
    boot(site.truck, in_reach=False)
    key = site.send(site.truck, "open", "--to", "east-gate", "--expiry", "never", "--wait", "queued")["retry_key"]
    time.sleep(1)
    site.send(site.base, "close", "--urgent", "--to", GATE, "--wait", "confirmed")
    for spelling in "East_Gate", GATE:
        retry = site.send(site.base, "open", "--to", spelling, "--expiry", "never", "--retry-key", key, code=1)
        assert retry["error"] == "overtaken"
    assert site.await_rest() == ["close"]


def test_a_passed_urgent_close_outlasts_the_older_open_that_is_passed_after_it(site):
    with contextlib.ExitStack() as stopped:
        for unit in site.gate, site.other, site.siren, site.relay:
            stopped.enter_context(frozen(unit.process))
        boot(site.base)
        boot(site.truck, in_reach=False)
        site.send(site.truck, "open", "--to", GATE, "--expiry", "never", "--wait", "queued")
        site.send(site.truck, "close", "--to", GATE, "--urgent", "--expiry", 6 * SPEED, "--wait", "queued")
        leaving = site.mesh.spawn("sign-off", "--data", site.truck.data, "--pass-to", site.base.data, "--keep",
                                  "--timeout", 300)
        time.sleep(8)
    [opening] = [one for one in site.base.call("GET", "/v1/commands").lines if one["text"] == "open"]
    assert site.fate(site.base, opening).refusal == (409, "overtaken")
    end(leaving)
    assert "open" not in site.await_rest()


@pytest.fixture
def true_site(emberline, tmp_path, cli):
    """Mesh time runs as the wall's does, so spans are as narrow as on a real radio."""
    mesh = LiveMesh(emberline, tmp_path, 3, 6)
    mesh.start_medium(speed=1)
    made = Site(mesh, cli)
    made.found()
    yield made
    mesh.close()


def test_a_plain_request_counts_from_before_its_waits(true_site):
    site, console = true_site, true_site.truck
    with frozen(console.process):
        opening = subprocess.Popen(
            ["curl", "-sS", "--cacert", console.bundle / "api-cert.pem", "--oauth2-bearer", console.token, "-d", "open",
             f"{console.url.replace('http', 'https')}/v1/commands?wait=queued&targets={GATE}"], stdout=subprocess.PIPE)
        eventually(lambda: has_unread_request(console))
        time.sleep(0.3)
        closing = site.mesh.spawn("send", "close", "--urgent", "--to", GATE, "--json", "--data", console.data)
        eventually(lambda: has_unread_request(console) > 1)
    for sender in opening, closing:
        site.fate(console, answer_of(sender))
    assert site.await_rest()[-1] == "close"

    site.send(site.base, "close", "--urgent", "--to", GATE, "--wait", "queued")
    assert site.base.submit("open", targets=GATE, waited_s=1.5).refusal == (409, "overtaken")


def test_an_urgent_close_from_before_an_emptied_consoles_boot_undoes_an_older_open(true_site):
    site = true_site
    site.send(site.base, "open", "--to", GATE, "--wait", "confirmed")
    site.truck.kill()
    time.sleep(3)  # The medium stands until it has given the node up, which the next boot cannot know.
    options = given_now("close", GATE, urgent=True)
    time.sleep(1)
    boot(site.truck, emptied=True)
    site.truck.send("close", wait="confirmed", **options)
    assert site.await_rest() == ["open", "close"]


def test_the_brokers_order_holds_across_a_restart_of_the_bridge(true_site, broker):  # noqa: F811
    site = true_site
    client, bridge = broker.client(), start_bridge(site.base, broker, "--commands")
    order = {"targets": [GATE], "expiry_s": "never", **dated(client)}
    client.publish(COMMANDS, {"retry_key": "open", "text": "open", **order})
    await_answer(client, "open")
    end(bridge)
    client.publish(COMMANDS, {"retry_key": "close", "text": "close", **order, **dated(client)})
    start_bridge(site.base, broker, "--commands")
    assert await_answer(client, "close", state="accepted")["superseded_at"] == []
    assert site.await_rest()[-1] == "close"


def test_an_undated_close_follows_a_dated_open_in_the_brokers_queue(site, broker):  # noqa: F811
    client, bridge = broker.client(), start_bridge(site.base, broker, "--commands")
    order, date = {"targets": [GATE], "expiry_s": "never"}, dated(client)
    with frozen(bridge):
        time.sleep(5)
        client.publish(COMMANDS, {"retry_key": "open", "text": "open", "after_clock_s": 5, **order, **date})
        client.publish(COMMANDS, {"retry_key": "close", "text": "close", **order})
    assert await_answer(client, "close", state="accepted")["superseded_at"] == []
    assert site.await_rest()[-1] == "close"


def test_an_open_that_is_published_again_undoes_no_close_from_just_after_its_clock(site, broker):  # noqa: F811
    client = broker.client()
    start_bridge(site.base, broker, "--commands")
    order = {"targets": [GATE], "expiry_s": "never", **dated(client)}
    client.publish(COMMANDS, {"retry_key": "close", "text": "close", **order})
    await_answer(client, "close", confirmed=True)
    time.sleep(6)
    client.publish(COMMANDS, {"retry_key": "open", "text": "open", **order})
    assert await_answer(client, "open", state="accepted")["superseded_at"] == [GATE]


def test_no_open_is_passed_on_without_the_routine_close_after_it(site):
    boot(site.truck, in_reach=False)
    site.send(site.truck, "open", "--to", GATE, "--expiry", "never", "--wait", "queued")
    site.truck.send("close", targets=GATE, expiry_s="never", wait="queued")  # With no key, it has to stay.
    left = site.cli("sign-off", "--data", site.truck.data, "--pass-to", site.base.data, "--keep", "--json",
                    "--timeout", 5, code=4)
    assert left["passed_on"] == [] and site.await_rest() == []


def test_a_command_from_before_a_successor_undoes_nothing_there(site):
    stale = given_now("open", GATE) | {"expiry_s": "never"}
    site.send(site.base, "close", "--to", GATE, "--wait", "confirmed")
    nodes, former = [site.base, site.truck, site.gate, site.other, site.siren, site.relay], site.base.status()["mesh"]
    for unit in site.gate, site.other, site.siren:
        end(unit.act)
    for node in nodes:
        node.stop()
    heirs = site.cli("successor", "roster.csv", "--out", "heirs", "--bundle", site.base.bundle,
                     "--data", site.base.data, "--abandon-mesh", former, "--json")
    for node in nodes:
        node.bundle = site.mesh.folder / "heirs" / str(node.id)
        node.data.rename(node.data.with_name("former"))
        site.cli("log", "import", heirs["log"], "--bundle", node.bundle, "--data", node.data)
        node.start()
    site.mesh.send_until_live_at(site.gate)
    assert site.truck.submit("open", **stale).refusal == (409, "overtaken")
    site.truck.send("close", **given_now("close", GATE))


def test_givers_keep_their_order_while_the_order_resumes_and_their_entries_import(true_site, cli, tmp_path):
    site = true_site
    nodes = site.base, site.truck, site.gate, site.other, site.siren, site.relay
    for node in nodes:
        node.kill()
    for node in nodes:
        node.start()
    site.base.send("open", wait="queued", first_try="true", **given_now("open", GATE, True, giver=7))
    time.sleep(1)
    close = site.base.send("close", wait="queued", first_try="true", **given_now("close", GATE, giver=8))
    closed = site.fate(site.base, close)
    assert closed.status == 200 and site.await_rest()[-1] == "close"

    [entry] = site.truck.log(1, closed.json["index"])
    assert len(entry["span"]["on_clocks"]) == 2
    cli("log", "export", "log.jsonl", "--data", site.truck.data)
    cli("log", "import", "log.jsonl", "--data", tmp_path / "imported", "--bundle", site.other.bundle)


def test_a_try_that_has_expired_names_its_retry_in_the_log(site):
    boot(site.truck, in_reach=False)
    close = given_now("close", GATE) | {"expiry_s": 5 * SPEED}
    first = site.truck.send("close", wait="queued", first_try="true", **close)
    retry = site.base.send("close", **close)
    assert (site.fate(site.truck, first).json["state"], site.truck.command(first)["other_try"]) == ("expired", None)
    boot(site.truck)
    assert eventually(lambda: site.truck.command(first)["other_try"]) == retry["index"]
    assert f"another is entry {retry['index']}" in site.truck.command(first)["summary"]


def test_a_close_that_waited_for_a_go_on_undoes_the_open_that_its_console_had_delivered(mesh, cli):
    base, gate = mesh.consoles[0], mesh.relays[0]
    mesh.send_until_live_at(gate)
    base.send("open", targets=gate.id, wait="delivered", giver="111.1")
    base.outlast(60)  # until a pulse has moved the order on, with no entry
    mesh.swap(mesh.nodes, [base, gate])
    close = base.send("close", targets=gate.id, wait="queued", giver="222.1")
    gone = [node.id for node in mesh.nodes if node not in (base, gate)]
    eventually(lambda: (status := base.status())["pause"] and set(status["voters_missing"]) >= set(gone))
    cli("go-on", "--data", base.data, "--view", base.status()["view"], "--gone", ",".join(map(str, gone)))
    [entry] = base.log(1, start=eventually(lambda: base.command(close)["index"]))
    assert entry["superseded_at"] == []
