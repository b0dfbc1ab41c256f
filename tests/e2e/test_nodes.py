"""`emberline nodes`: what any console knows of each unit."""

from live_mesh import eventually
from test_names import report


def rows_at(console, **query):
    answer = console.call("GET", "/v1/nodes", **query)
    return {row["node"]: row for row in answer.lines} if answer.status == 200 else {}


def test_another_console_sees_each_units_state_and_last_command(named_mesh, cli):
    sender, other = named_mesh.consoles
    gate, siren, dead, _, _ = named_mesh.relays
    sender.send(b"sound", targets="zone:north")
    sender.send(b"close", targets="gate-3")
    report(gate, 2, "done")
    report(siren, 1, "failed", reason="horn iced")
    assert gate.call("POST", "/v1/state", battery=80, state="closed").status == 200
    dead.kill()
    sender.kill()
    other.log(2)

    first = eventually(lambda: rows_at(other))
    assert (first[5]["heard"], first[3]["battery"], first[3]["last_command"]["receipt"]) == (None, None, "unknown")

    rows = {row["node"]: row for row in cli("nodes", "--data", other.data, "--json", code=1)["nodes"]}
    assert [node for node, row in rows.items() if not row["heard"]] == [1, 5]
    assert (rows[3]["name"], rows[3]["zones"], rows[3]["battery"], rows[3]["state"]) == (
        "Gate 3", ["gates", "north"], 80, "closed")
    lasts = [rows[node]["last_command"] for node in (3, 4, 5)]
    assert [(last["index"], last["receipt"], last["reason"]) for last in lasts] == [
        (2, "done", None), (1, "failed", "horn iced"), (1, "unknown", None)]
    assert (rows[7]["last_command"], rows[7]["last_command_known"]) == (None, True)

    table = cli("nodes", "zone:north", "--no-wait", "--data", other.data, code=1).stdout.splitlines()
    assert table[1].endswith('80%      closed  1, delivered: "sound"; then 2, done: "close"')
    assert "FAILED" in table[2] and "SILENT" in table[3]
    assert table[4] == "3 units: 2 heard, 1 silent. 1 in trouble."
    cli("nodes", "gate-3", "--no-wait", "--data", other.data)


def test_what_cannot_be_answered_or_carried_is_refused(named_mesh):
    console, gate = named_mesh.consoles[0], named_mesh.relays[0]
    assert gate.call("GET", "/v1/nodes").refusal == (409, "not_a_console")
    for query in [{"target": "zone:south"}, {"target": "gate-9"}, {"target": "3,4"}]:
        assert console.call("GET", "/v1/nodes", **query).refusal == (400, "invalid")
    for query in [{"battery": 101}, {"battery": 356}, {"battery": "full"}, {"state": "x" * 33}, {"state": "a\nb"}]:
        assert gate.call("POST", "/v1/state", **query).refusal == (400, "invalid")
    assert [row["name"] for row in console.call("GET", "/v1/roster").lines] == [
        "base", None, "Gate 3", "siren-4", "siren-5", "gate-6", None]
    assert gate.call("GET", "/v1/roster").lines == [
        {"node": 3, "name": "Gate 3", "zones": ["gates", "north"], "kind": None, "topics": ["gate", "siren"],
         "any_topic": True, "latitude": None, "longitude": None}]
