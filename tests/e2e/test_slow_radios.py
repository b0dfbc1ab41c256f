"""Radio profiles, the bench test, and default waits that follow the slow-down."""

import contextlib
import json
import struct

from fake_modems import TX_DELAY, Channel, TcpModem
from live_mesh import LiveMesh, eventually
from pages import await_text
from test_console_page import open_page

SET_RADIO = b"\x06\x09"
MESHCORE = ["--profile", "meshcore-250", "--frequency", 869.525]


class MeshCoreModem(TcpModem):
    """It is on the channel only once it has been tuned to it."""

    is_tuned = False

    def take(self, data):
        plain = (self.unread + data).replace(b"\xdb\xdc", b"\xc0").replace(b"\xdb\xdd", b"\xdb")
        self.is_tuned |= SET_RADIO + struct.pack("<IIBB", 869_525_000, 250_000, 7, 5) in plain
        super().take(data)

    def give(self, data):
        if self.is_tuned:
            super().give(data)


def test_a_profile_tunes_two_modems_which_pass_the_bench_test(emberline, cli, tmp_path):
    with contextlib.closing(Channel(10_938)) as channel, \
            contextlib.closing(LiveMesh(emberline, tmp_path, 1, 0)) as mesh:
        channel.hidden_delay_s = 0.023  # the preamble
        near, far = (channel.add(MeshCoreModem(channel)) for _ in range(2))
        alone = cli("radio-test", "--radio", near.address, *MESHCORE, "--slowdown", 8, "--frames", 2, code=1).stdout
        assert "FAIL" in alone and "Nothing came back" in alone and "at least 25" in alone
        answerer = mesh.spawn("radio-test", "--radio", far.address, *MESHCORE, "--answer", "--json")
        assert json.loads(answerer.stdout.readline())["answering"]
        result = cli("radio-test", "--radio", near.address, *MESHCORE, "--frames", 10, "--json")
        assert result["passed"] and result["slowdown"] == 32 and far.settings[TX_DELAY] == 0


def test_a_modem_that_restarts_is_tuned_again_though_it_hears_strangers(emberline, tmp_path):
    with contextlib.closing(Channel(10_938)) as channel, \
            contextlib.closing(LiveMesh(emberline, tmp_path, 1, 2, slowdown=32)) as mesh:
        relay, modem = mesh.relays[0], channel.add(MeshCoreModem(channel))
        relay.radio = ["--radio", modem.address, *MESHCORE]

        def hear_a_stranger():
            TcpModem.give(modem, b"\xc0\x00another network's frame\xc0")
            channel.loop.call_later(0.5, hear_a_stranger)

        channel.loop.call_soon_threadsafe(hear_a_stranger)
        relay.start()
        eventually(lambda: modem.is_tuned)
        modem.is_tuned = False
        eventually(lambda: modem.is_tuned)


def test_a_missing_modem_or_option_is_named(cli):
    assert "no-modem" in cli("radio-test", "--radio", "kiss:./no-modem", "--bit-rate", 9600, "--frames", 2,
                             code=1).stdout
    for options, words in [(["--profile", "meshcore-500"], "--frequency"), (["--profile", "lora"], "meshcore-500"),
                           (["--profile", "direwolf-9600"], "--callsign"), (["--frequency", 915], "MeshCore")]:
        assert words in cli("radio-test", "--radio", "kiss:./no-modem", *options, code=2).stderr


def test_a_profile_gives_a_new_mesh_its_slowdown(cli, tmp_path):
    (tmp_path / "nodes.csv").write_text("id,role\n1,console\n")
    cli("provision", "nodes.csv", "--out", "bundles", "--profile", "direwolf-9600")
    assert json.loads((tmp_path / "bundles/1/node.json").read_text())["slowdown"] == 64
    cli("provision", "nodes.csv", "--out", "bundles", "--profile", "meshcore-500", code=2)


def test_the_default_expiry_follows_the_slowdown(emberline, cli, browser, tmp_path):
    with contextlib.closing(Channel(10_938)) as channel, \
            contextlib.closing(LiveMesh(emberline, tmp_path, 1, 2, slowdown=32)) as mesh:
        console, modem = mesh.consoles[0], channel.add(MeshCoreModem(channel))
        console.radio = ["--radio", modem.address, *MESHCORE]
        console.start()
        eventually(lambda: modem.is_tuned)
        assert cli("send", "close", "--to", 2, "--wait", "queued", "--data", console.data, "--json")["expiry_s"] == 960
        assert console.send("close", wait="queued", expiry_s=500)["expiry_s"] == 500
        open_page(browser, console)
        await_text(browser, "#expiry", "16 min, if still unsent")
