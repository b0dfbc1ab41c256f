"""`sign-off`, the table of units and the length of a pause tell what is so."""

from fake_modems import TcpModem
from live_mesh import eventually
from test_nodes import rows_at
from test_real_radios import channel, trio, use_kiss  # noqa: F401


def test_a_second_sign_off_names_the_command_that_was_dropped_since_the_first(stranded_console, cli) -> None:
    console = stranded_console
    close = console.send(b"close", expiry_s=20, wait="queued")
    console.call("POST", "/v1/sign-off")
    eventually(lambda: console.command(close)["state"] == "expired")
    assert f"command {close['ticket']}, expired" in cli("sign-off", "--data", console.data, code=1).stdout


def test_sign_off_on_a_full_card_does_not_end_while_a_commands_end_is_unsaved(stranded_console, cli) -> None:
    console = stranded_console
    close = console.send(b"close", expiry_s=20, wait="queued")
    console.set_disk_full(True)
    console.call("POST", "/v1/sign-off")
    eventually(lambda: console.status()["disk_failing"])
    assert f"command {close['ticket']}, " in cli("sign-off", "--data", console.data, "--timeout", 0, code=4).stdout
    console.set_disk_full(False)
    assert f"command {close['ticket']}, expired" in cli("sign-off", "--data", console.data, code=1).stdout


def test_a_sign_off_that_is_undone_meanwhile_says_so(stranded_console) -> None:
    console = stranded_console
    console.send(b"keeps it waiting", wait="queued")
    leaving = console.mesh.spawn("sign-off", "--data", console.data, "--timeout", 180)
    eventually(lambda: console.status()["signing_off"])
    console.call("POST", "/v1/sign-on")
    assert "Not signed off" in leaving.stdout.read()
    assert leaving.wait() == 1


def test_a_mistyped_id_is_no_unit(lone_console) -> None:
    assert lone_console.submit(b"close", targets=77).refusal == (400, "invalid")
    assert lone_console.send(b"close", targets=1, wait="delivered")["index"] == 1
    assert list(eventually(lambda: rows_at(lone_console))) == [1]


def test_a_state_leaves_the_battery_level_and_an_empty_value_clears_one(make_mesh) -> None:
    mesh = make_mesh(consoles=1, relays=2)
    mesh.start()
    for relay, last in zip(mesh.relays, [{"state": "closed"}, {"battery": ""}]):
        for query in [{"battery": 80, "state": "open"}, last]:
            assert relay.call("POST", "/v1/state", **query).status == 200

    def states() -> list[tuple[int | None, str | None]]:
        return [(row["battery"], row["state"]) for row in rows_at(mesh.consoles[0]).values()]

    eventually(lambda: states() == [(None, None), (80, "closed"), (None, "open")])


def test_a_pause_for_an_unplugged_modem_has_a_length(trio, channel) -> None:  # noqa: F811
    modems = [channel.add(TcpModem(channel)) for _ in trio.nodes]
    use_kiss(trio.nodes, modems)
    trio.start()
    relay = trio.nodes[2]
    eventually(lambda: not relay.status()["pause"])
    modems[2].unplug()
    eventually(lambda: "The radio does not answer" in relay.status()["summary"])
    eventually(lambda: relay.status()["pause"]["for_s"] > 0)
    assert "The radio does not answer" in relay.status()["pause"]["reason"]
