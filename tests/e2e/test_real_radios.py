"""Nodes on their own clocks, with no medium. A busy host makes them miss slots, which only costs time."""

import signal
import select
import socket
import subprocess
import termios
import time

import pytest
from fake_modems import Channel, SerialModem, TcpModem
from live_mesh import LiveMesh, eventually

SLOWDOWN = 4
SLOT_S = 0.00885 * SLOWDOWN
BIT_RATE = 200_000  # a full frame and its key-up take 21 of a slot's 35 ms


@pytest.fixture
def trio(emberline, tmp_path):
    """A console and two relays, which wait for their radios."""
    mesh = LiveMesh(emberline, tmp_path, consoles=1, relays=2, slowdown=SLOWDOWN)
    yield mesh
    mesh.close()


@pytest.fixture
def channel():
    made = Channel(BIT_RATE)
    yield made
    made.close()


def use_udp(nodes, address):
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    for node in nodes:
        node.radio = ["--radio", f"udp:{address}:{port}", "--interface", "lo"]


def use_kiss(nodes, modems, *options):
    for node, modem in zip(nodes, modems):
        node.radio = ["--radio", modem.address, "--bit-rate", BIT_RATE, "--key-up", 10, *options]


def assert_one_order(mesh, payloads):
    logs = [node.log(len(payloads)) for node in mesh.nodes]
    assert [entry["text"] for entry in logs[0]] == payloads
    assert len({tuple(entry["hash"] for entry in log) for log in logs}) == 1


def has_alarm(nodes, words):
    return any(words in alarm for node in nodes for alarm in node.status()["alarms"])


def test_a_mesh_over_multicast_keeps_one_order_through_a_kill(trio):
    use_udp(trio.nodes, "239.255.76.1")
    trio.start()
    console, _, relay = trio.nodes
    payloads = ["before", "x" * 1024, "after"]
    console.send(payloads[0])
    relay.kill()
    console.send(payloads[1])
    relay.start()
    console.send(payloads[2])
    assert_one_order(trio, payloads)
    assert console.status()["radio"]["slowdown"] == SLOWDOWN


def test_a_mesh_over_kiss_keeps_one_order_through_a_kill_and_unplugged_modems(trio, channel, tmp_path):
    modems = [channel.add(SerialModem(channel, tmp_path / "modem-1")), channel.add(TcpModem(channel)),
              channel.add(SerialModem(channel, tmp_path / "modem-3", baud=460800))]
    use_kiss(trio.nodes, modems, "--callsign", "N0CALL-7")
    trio.nodes[2].radio += ["--baud", 460800]
    trio.start()
    console, _, relay = trio.nodes
    payloads = ["before", "x" * 500, "after"]
    console.send(payloads[0])
    relay.kill()
    console.send(payloads[1])

    for modem in modems:
        modem.unplug()
    relay.start()
    for node, modem in zip(trio.nodes, modems):
        place = modem.address.removeprefix("kiss:")
        eventually(lambda: node.status()["cut_off"] and place in node.status()["summary"])
    for modem in modems:
        modem.plug_in()
    console.send(payloads[2])
    assert_one_order(trio, payloads)


def test_an_unplugged_modem_expires_no_entry(trio, channel):
    modems = [channel.add(TcpModem(channel)) for _ in trio.nodes]
    use_kiss(trio.nodes, modems)
    trio.start()
    console, _, relay = trio.nodes
    trio.send_until_live_at(relay)
    index = console.send(b"close", targets=relay.id, expiry_s=3600, wait="delivered")["index"]
    modems[2].unplug()
    eventually(lambda: "The radio does not answer" in relay.status()["summary"])
    assert not relay.log(1, start=index)[0]["expired"]
    eventually(lambda: any("The radio does not answer" in alarm for alarm in relay.status()["alarms"]))


def test_a_node_whose_modem_echoes_has_heard_nobody(trio, channel):
    console = trio.nodes[0]
    modem = channel.add(TcpModem(channel))
    modem.echoes = True
    use_kiss([console], [modem])
    console.start()
    eventually(lambda: modem.frames_given >= 3)
    assert console.status()["radio"]["last_heard_s"] is None


@pytest.mark.parametrize("change", ["9600", "icanon", "cstopb", "ixon", "opost", "crtscts"])
def test_a_serial_line_gets_its_settings_back_after_another_program_changed_them(trio, channel, tmp_path, change):
    modem = channel.add(SerialModem(channel, tmp_path / "modem"))
    use_kiss(trio.nodes[:1], [modem])
    trio.nodes[0].start()
    eventually(lambda: modem.settings)
    chosen = termios.tcgetattr(modem.ends[1])
    subprocess.run(["stty", "-F", modem.path, change])
    eventually(lambda: termios.tcgetattr(modem.ends[1]) == chosen)


def test_a_serial_line_sends_again_after_another_program_stopped_its_output(trio, channel, tmp_path):
    modem = channel.add(SerialModem(channel, tmp_path / "modem"))
    use_kiss(trio.nodes[:1], [modem])
    trio.nodes[0].start()
    eventually(lambda: modem.settings)
    termios.tcflow(modem.ends[1], termios.TCOOFF)
    eventually(lambda: select.select([], [modem.ends[1]], [], 0)[1])


OVERLAY = "mkdir lower layers/upper layers/work && mount -t overlay overlay data " \
          "-o lowerdir=lower,upperdir=$PWD/layers/upper,workdir=$PWD/layers/work"


@pytest.mark.parametrize("mounts, is_refused", [
    pytest.param("mount -t tmpfs tmpfs data", True, id="tmpfs"),
    pytest.param("mount -t ramfs ramfs data", True, id="ramfs"),
    pytest.param(f"mount -t tmpfs tmpfs layers && {OVERLAY}", True, id="overlay"),
    pytest.param(f"mount -t tmpfs tmpfs layers && {OVERLAY} && umount -l layers", True, id="hidden overlay"),
    pytest.param(f"{OVERLAY},volatile", True, id="overlay that never syncs"),
    pytest.param(OVERLAY, False, id="overlay on a disk"),
])
def test_a_data_folder_that_a_power_cut_would_erase_is_refused(trio, emberline, tmp_path, mounts, is_refused):
    """The wrong --listen ends a node whose folder has passed."""
    (tmp_path / "card").mkdir()
    node = trio.nodes[0]
    result = subprocess.run(
        ["unshare", "--map-root-user", "--mount", "sh", "-c", f'mkdir data layers && {mounts} && exec "$@"', "sh",
         emberline, "node", "--bundle", node.bundle, "--data", "data/1", "--radio", "udp:127.0.0.1:7400",
         "--listen", "nowhere:nothing"], cwd=tmp_path / "card", capture_output=True, text=True)
    assert result.returncode == 2, result.stderr
    assert ("power cut would erase" if is_refused else "nowhere:nothing") in result.stderr
    assert (node.bundle / "founder-entry").exists()


@pytest.mark.parametrize("folder", ["bundle", "register", "act", "cursor"])
def test_each_folder_whose_writes_must_last_is_checked(trio, emberline, tmp_path, folder):
    node = trio.nodes[0]
    source, arguments = {
        "bundle": (node.bundle, ["node", "--bundle", "data", "--data", "on-card", "--radio", "udp:127.0.0.1:7400",
                                 "--listen", "nowhere:nothing"]),
        "register": (node.bundle.parent, ["provision", trio.folder / "nodes.csv", "--replace", str(node.id),
                                          "--out", "data"]),
        "act": (node.bundle, ["act", "gate", "--data", ".", "--state", "data/new", "--", "true"]),
        "cursor": (node.bundle, ["bridge", "127.0.0.1:1", "--data", ".", "--cursor", "data/cursor.json"]),
    }[folder]
    (tmp_path / "card").mkdir()
    script = f'mkdir data layers && mount -t tmpfs tmpfs layers && {OVERLAY} && cp -a "$0"/. data && exec "$@"'
    result = subprocess.run(["unshare", "--map-root-user", "--mount", "sh", "-c", script, source, emberline,
                             *arguments], cwd=tmp_path / "card", capture_output=True, text=True, timeout=60)
    assert result.returncode == 2 and "power cut would erase" in result.stderr, result.stderr


def test_ages_and_expiries_are_in_real_seconds(trio):
    use_udp(trio.nodes, "127.255.255.255")
    console, *relays = trio.nodes
    console.start()
    # Alone, it can only let a command expire. Read as slowed seconds, this one would outlast the wait.
    began = time.monotonic()
    assert console.submit("lost", expiry_s=2, timeout_s=2 * SLOWDOWN - 1).json["state"] == "expired"
    assert time.monotonic() - began >= 2
    assert console.status()["pause"]["for_s"] >= 2

    for relay in relays:
        relay.start()
    trio.send_until_live_at(relays[0])
    began = time.monotonic()
    index = console.send("close", targets=relays[0].id, expiry_s=100, wait="accepted")["index"]
    accepted = time.monotonic()
    # A stopped process wakes to a clock that has run on.
    relays[0].process.send_signal(signal.SIGSTOP)
    time.sleep(2 * SLOWDOWN)
    relays[0].process.send_signal(signal.SIGCONT)
    asked = time.monotonic()
    [entry] = relays[0].log(1, start=index)
    assert entry["age_s"] >= asked - accepted
    assert 100 - (accepted - began) - 1 <= entry["expires_after_s"] <= 100


def test_the_status_says_when_the_radio_is_too_late_and_when_it_no_longer_is(trio, channel, tmp_path):
    use_kiss(trio.nodes, [channel.add(SerialModem(channel, tmp_path / f"modem-{node.id}")) for node in trio.nodes])
    channel.hidden_delay_s = SLOT_S
    for node in trio.nodes:
        node.start()
    eventually(lambda: has_alarm(trio.nodes, "radio is too late"))
    # A follower may raise the alarm first. Only the node whose clock leads sees the whole delay.
    eventually(lambda: max(node.status()["radio"]["late_ms"] or 0 for node in trio.nodes) >= 1000 * SLOT_S)

    channel.hidden_delay_s = 0
    trio.consoles[0].send("on time")
    eventually(lambda: not has_alarm(trio.nodes, "radio is too late"))


def test_the_status_names_the_slowdown_that_a_slow_radio_needs(trio, tmp_path):
    console = trio.consoles[0]
    console.radio = ["--radio", f"kiss:{tmp_path}/absent", "--bit-rate", 9600]
    console.start()
    assert has_alarm([console], f"a slow-down of at least 28, and the mesh has {SLOWDOWN}")


@pytest.mark.parametrize("options, complaint", [
    ([], "--radio or --medium"),
    (["--radio", "lora:/dev/null"], "is not a radio"),
    (["--radio", "udp:127.0.0.1"], "is not an address"),
    (["--radio", "udp:127.0.0.1,127.0.0.256:7400"], "needs IPv4 addresses"),
    (["--radio", "udp:[::1]:7400"], "needs IPv4 addresses"),
    (["--radio", "udp:127.0.0.1:7400", "--baud", 9600], "for KISS"),
    (["--radio", "kiss:./modem"], "needs --bit-rate"),
    (["--radio", "kiss:ttyUSB0", "--bit-rate", 9600], "neither a device"),
    (["--radio", "kiss:./modem", "--bit-rate", 9600, "--baud", 12345], "no speed"),
    (["--radio", "kiss:./modem", "--bit-rate", 9600, "--callsign", "TOOLONG"], "is not a callsign"),
])
def test_a_wrong_radio_is_refused_before_a_founder_is_spent(trio, cli, options, complaint):
    node = trio.nodes[0]
    refusal = cli("node", "--bundle", node.bundle, "--data", node.data, "--listen", "127.0.0.1:0", *options, code=2)
    assert complaint in refusal.stderr
    assert (node.bundle / "founder-entry").exists()
