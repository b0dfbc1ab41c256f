"""A bridge's `--from` is an index of one history."""

import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from broker import Broker
from live_bridge import arguments, end, send, start_bridge
from live_mesh import LiveMesh, LiveNode, eventually
from test_cursors import GIVEN_UP, Split


@pytest.fixture(name="broker")
def started_broker(tmp_path: Path) -> Iterator[Broker]:
    made = Broker(tmp_path)
    made.start()
    yield made
    made.close()


@pytest.mark.parametrize("start, loses_cursor", [(GIVEN_UP, False), (GIVEN_UP, True), (GIVEN_UP + 1, False)])
def test_the_bridges_first_index_is_dropped_with_its_history(
        mesh: LiveMesh, cli: Any, broker: Broker, start: int, loses_cursor: bool) -> None:
    split, client = Split(mesh, cli), broker.client()
    topic = f"emberline/{split.unit.id}"
    split.part("open")
    bridge = start_bridge(split.unit, broker, "--from", start)
    eventually(lambda: [cursor for cursor in client.documents(f"{topic}/cursor") if cursor["index"] == GIVEN_UP])
    end(bridge)
    if loses_cursor:
        client.publish(f"{topic}/cursor", b"", retain=True)
    split.go_on()
    split.grow_to(3)
    split.empty_unit()
    for length in 4, 5:
        bridge = start_bridge(split.unit, broker, "--from", start)
        split.grow_to(length)
        wanted = {entry["hash"] for entry in split.console.log(length)}
        eventually(lambda wanted=wanted: wanted <= {entry["hash"] for entry in client.documents(f"{topic}/log")})
        end(bridge)


def test_the_bridges_first_index_holds_while_its_history_does(lone_console: LiveNode, broker: Broker) -> None:
    send(lone_console, 3)
    client = broker.client()
    bridge = start_bridge(lone_console, broker, "--from", 3)
    eventually(lambda: [cursor for cursor in client.documents("emberline/1/cursor") if cursor["index"] == 3])
    end(bridge)
    client.publish("emberline/1/cursor", b"", retain=True)
    start_bridge(lone_console, broker, "--from", 3)
    send(lone_console, 1)
    eventually(lambda: client.documents("emberline/1/log")[-1]["index"] == 4)
    assert {entry["index"] for entry in client.documents("emberline/1/log")} == {3, 4}


def test_past_a_go_on_it_is_refused_for_good(mesh: LiveMesh, cli: Any, broker: Broker) -> None:
    split = Split(mesh, cli)
    split.part("open")
    split.go_on()
    split.grow_to(5)
    bridge = mesh.spawn(*arguments(split.console, broker, "--from", 5))
    assert bridge.wait(30) == 2


def test_the_bridges_first_index_is_not_needed_at_a_node_that_started_at_the_present_after_a_go_on(
        mesh: LiveMesh, cli: Any, broker: Broker) -> None:
    split, client = Split(mesh, cli), broker.client()
    split.part("open")
    split.go_on()
    split.grow_to(5)
    for node in split.survivors:  # so that the entries are history, and no longer live traffic
        node.log(5)
        node.stop()
        node.start()
    unit = split.unit
    shutil.rmtree(unit.data)
    cli("log", "start-at-present", "--give-up-history", unit.id, "--bundle", unit.bundle, "--data", unit.data)
    unit.start()
    eventually(lambda: unit.status()["caught_up"] and unit.status()["first_index"] == 6)
    mesh.spawn(*arguments(unit, broker))
    split.grow_to(6)
    assert eventually(lambda: client.documents(f"emberline/{unit.id}/log"))[0]["index"] == 6
