"""docs/openapi.yaml against a running node: the same routes and options, and no field that only one of them has."""

import contextlib
import json
import re
import shutil
import uuid
from pathlib import Path

import jsonschema
import pytest
import yaml
from concurrent_tries import send_at_once
from crew_site import CrewSite
from live_mesh import PATIENCE_S, LiveMesh, eventually, private_address
from test_slot_plan import planned_field

OPENAPI_SCHEMA = Path("/usr/share/openapi-specification/schemas/v3.0/schema.json")


@pytest.fixture(scope="module")
def written(repository):
    return yaml.safe_load((repository / "docs/openapi.yaml").read_text())


@pytest.fixture(scope="module")
def operations(written):
    """By method and path, with references followed and in plain JSON Schema, which refuses unlisted fields."""
    def plain(part):
        if isinstance(part, list):
            return [plain(each) for each in part]
        if not isinstance(part, dict):
            return part
        if "$ref" in part:
            _, _, kind, name = part["$ref"].split("/")
            return plain(written["components"][kind][name])
        result = {key: plain(value) for key, value in part.items()}
        if part.get("type") == "object":
            result.setdefault("additionalProperties", False)
        if part.get("nullable"):
            result["type"] = [part["type"], "null"]
        return result

    return {(method.upper(), re.sub(r"\{\w+\}", "N", path)): plain(operation)
            for path, methods in written["paths"].items() for method, operation in methods.items()}


def options_of(operation):
    return {parameter["name"] for parameter in operation.get("parameters", []) if parameter["in"] == "query"}


def fields_in_schema(schema, prefix=""):
    schema = schema.get("items", schema)
    return {field for name, inner in schema.get("properties", {}).items()
            for field in (prefix + name, *fields_in_schema(inner, f"{prefix}{name}."))}


def fields_in(value, prefix=""):
    if isinstance(value, list):
        return {field for each in value for field in fields_in(each, prefix)}
    if not isinstance(value, dict):
        return set()
    return {field for name, inner in value.items() for field in (prefix + name, *fields_in(inner, f"{prefix}{name}."))}


class Client:
    """Checks each answer against the file, and remembers which routes and fields it has seen."""

    def __init__(self, operations):
        self.operations = operations
        self.called = set()
        self.promised = {}
        self.seen = {}

    def __call__(self, node, method, path, body=None, **query):
        route = method, re.sub(r"/\d+", "/N", path)
        operation = self.operations[route]
        assert set(query) <= options_of(operation)
        answer = node.call(method, path, body, **query)
        response = operation["responses"].get(str(answer.status), operation["responses"]["default"])
        schema = response["content"][answer.headers.get_content_type()]["schema"]
        self.called.add(route)
        if schema.get("type") != "string":
            self.check(schema, answer.lines)
        return answer

    def check(self, schema, lines):
        for line in lines:
            jsonschema.Draft4Validator(schema).validate(line)
        for each in schema.get("anyOf", [schema]):
            self.promised[json.dumps(each)] = fields_in_schema(each)
            self.seen.setdefault(json.dumps(each), set()).update(fields_in(lines))

    def unseen_fields(self):
        return {field for schema, fields in self.promised.items() for field in fields - self.seen[schema]}


def test_the_file_is_valid_openapi(written):
    jsonschema.validate(written, json.loads(OPENAPI_SCHEMA.read_text()))


def test_the_file_has_every_route_and_option_of_the_node_and_no_other(lone_console, operations):
    served = re.findall(r"\b([A-Z]+) (/[\w/.-]+)", lone_console.call("GET", "/v1").json["message"])
    assert set(served) == set(operations)
    for (method, path), operation in operations.items():
        if path != "/metrics":
            message = lone_console.call(method, path.replace("/N", "/1"), b"x", no_such_option=1).json["message"]
            assert set(message.partition("takes ")[2].split(", ")) - {"none"} == options_of(operation), path


def read_at_a_swapped_unit(call, cli, program, folder):
    folder.mkdir()
    with contextlib.closing(LiveMesh(program, folder, consoles=2, relays=5)) as mesh:
        mesh.start_medium()
        mesh.start()
        sender, unit = mesh.consoles[0], mesh.relays[0]

        def swap():
            unit.kill()
            cli("provision", folder / "nodes.csv", "--out", folder / "bundles", "--replace", unit.id)
            shutil.rmtree(unit.data)
            unit.start()

        swap()  # a first replacement can still check its predecessor's MACs
        sender.log(1)
        sender.outlast_the_founding()
        assert sender.send("open ".ljust(200, "."), targets=unit.id, wait="delivered")["proof"] == "macs"
        mesh.consoles[1].log(sender.status()["delivered"])
        sender.kill()
        swap()
        eventually(lambda: b"awaits_proof" in call(unit, "GET", "/v1/log", stale="true").body)


def do_a_crews_jobs(call, program, folder):
    folder.mkdir()
    with contextlib.closing(CrewSite(program, folder)) as site:
        base, truck = site.begin().consoles
        call(base, "GET", "/v1/plans")
        run = call(base, "POST", "/v1/runs", plan="slow").json
        for step in "finish", "call-off":
            assert call(base, "POST", f"/v1/runs/{step}", id=run["id"]).status == 200
        call(truck, "GET", "/v1/runs")
        assert call(base, "POST", "/v1/sectors", step="take", sector="sector-3").status == 200
        assert call(truck, "POST", "/v1/sectors", step="take", sector="sector-3").refusal == (409, "held")
        call(truck, "GET", "/v1/sectors")
        call(base, "POST", "/v1/commands", b"leave", topic="message", wait="delivered")
        assert call(truck, "GET", "/v1/warnings").lines


def test_every_answer_fits_it_and_every_field_of_it_is_answered(named_mesh, operations, cli, tmp_path):
    call = Client(operations)
    (tmp_path / "overtaking").mkdir()
    small = LiveMesh(named_mesh.program, tmp_path / "overtaking", consoles=1, relays=1, labels={2: "gate,north"},
                     samples="open\nclose")
    with contextlib.closing(small):
        small.start_medium()
        small.nodes[0].radio = ["--medium", small.medium_address, "--medium-key", "medium.key",
                                "--peer", "{}:{}".format(*private_address())]
        small.start_with_queued([{"targets": "1,2", "retry_key": "a"}, {"targets": "zone:north", "urgent": "true"}])
        call(small.nodes[0], "GET", "/v1/log", follow="true", limit=2)
        compressed = small.nodes[0].send(b"close " * 9)["index"]
        call(small.nodes[0], "GET", "/v1/log", follow="true", limit=compressed)
        call(small.nodes[0], "GET", "/v1/dictionary")
        (tmp_path / "kinds.csv").write_text("id,kind,zone\n1,console,all\n2,gate,all\n")
        cli("provision", "kinds.csv", "--out", small.folder / "bundles", "--rename", "--data", small.nodes[0].data)
        zoned = call(small.nodes[0], "POST", "/v1/commands", b"close", targets="zone:all", wait="delivered",
                     expiry_s="never", timeout_s=PATIENCE_S).json
        call(small.nodes[0], "GET", f"/v1/commands/{zoned['ticket']}", wait="confirmed", timeout_s=0)
        eventually(lambda: b"stands_by" in call(small.nodes[0], "GET", "/v1/log", record="true").body)
        assert call(small.nodes[0], "GET", "/v1/status").json["links"]
    console, (gate, siren) = named_mesh.consoles[0], named_mesh.relays[:2]
    command = call(console, "POST", "/v1/commands", b"close", targets="zone:north", wait="delivered",
                   retry_key="a").json
    eventually(lambda: call(gate, "POST", "/v1/log/1/done").status == 200)
    eventually(lambda: call(siren, "POST", "/v1/log/1/failed", reason="jammed").status == 200)
    eventually(lambda: b"jammed" in call(console, "GET", f"/v1/commands/{command['ticket']}").body)
    assert call(console, "GET", f"/v1/commands/{command['ticket']}", wait="confirmed", timeout_s=0.1).status == 409
    assert call(console, "POST", "/v1/commands", b"open", targets=gate.id, if_quiet_since=1, expiry_s=60).status == 200
    assert call(console, "POST", "/v1/commands", b"other", retry_key="a").status == 200
    send_at_once(named_mesh, b"shut", targets=call(console, "GET", "/v1/commands").lines[0]["receipts"][0]["name"])
    assert call(console, "POST", "/v1/commands", b"ours", subject="road-3", if_quiet_since=0).status == 200
    late = call(console, "POST", "/v1/commands", b"close", targets=gate.id, waited_s=600, expiry_s="never").json
    assert late["may_still_act"]
    eventually(lambda: b"counts_if_safe" in call(gate, "GET", "/v1/inbox", superseded="true").body)
    call(gate, "GET", "/v1/log")
    assert call(console, "POST", "/v1/orders", b"unsigned").status == 409
    assert call(gate, "GET", "/v1/nodes").status == 409
    assert call(console, "POST", "/v1/events", b"smoke").status == 200
    eventually(lambda: call(gate, "POST", "/v1/events", b"smoke", wait="true", timeout_s=0).status == 504)
    cli("revoke", named_mesh.relays[-1].id, "--data", console.data, "--timeout", PATIENCE_S)
    assert call(console, "GET", "/v1/orders").json["orders"]
    for node, method, path, query in [
            (gate, "POST", "/v1/state", {"battery": 80, "state": "shut", "topic": "gate"}),
            (console, "GET", "/v1/commands", {}),
            (console, "GET", "/v1/log", {"record": True, "stale": True}), (console, "GET", "/v1/roster", {}),
            (console, "GET", "/v1/nodes", {"wait": True, "stale": True}), (console, "GET", "/metrics", {}),
            (console, "GET", "/v1/nodes.geojson", {"stale": True}),
            (console, "GET", "/v1/events", {}), (console, "GET", "/v1/links", {}), (console, "POST", "/v1/links", {}),
            (console, "POST", "/v1/roll-call", {}), (console, "GET", "/v1/roll-call", {}),
            (console, "GET", "/v1/next-history", {}),
            (console, "POST", "/v1/sign-off", {}), (console, "POST", "/v1/sign-on", {}),
            (gate, "POST", "/v1/renew-evidence", {}),
            (gate, "GET", "/v1/inbox", {}), (gate, "POST", "/v1/start-at-present", {})]:
        assert call(node, method, path, **{name: str(value).lower() for name, value in query.items()}).status == 200
    for node in named_mesh.nodes[1:]:
        node.kill()
    eventually(lambda: call(console, "GET", "/v1/status").json["pause"])
    console.send(b"waits", wait="queued", retry_key=uuid.uuid4())
    console.submit(b"late", subject="road", expiry_s=1, waited_s=2)
    assert call(console, "POST", "/v1/held/commands").lines and call(console, "GET", "/v1/notes").lines
    with planned_field(named_mesh.program, tmp_path / "overtaking") as status:
        eventually(lambda: "narrowest before" in status())
        call.check(operations["GET", "/v1/status"]["responses"]["200"]["content"]["application/json"]["schema"],
                   [json.loads(status("--json"))])
    read_at_a_swapped_unit(call, cli, named_mesh.program, tmp_path / "swap")
    do_a_crews_jobs(call, named_mesh.program, tmp_path / "crew")
    assert call.called == set(operations) and call.unseen_fields() == {"overtaken", "passed_by"}  # of old entries
