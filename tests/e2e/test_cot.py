"""`emberline bridge --cot`: the units as Cursor-on-Target events."""

import re
import shutil
import socket
from datetime import datetime
from xml.etree import ElementTree

from live_mesh import PATIENCE_S, eventually

NAME = "Gate <2> & Ö"
ROSTER = f"""id,role,latitude,longitude,name
1,console,38.5,-122.5,
2,relay,38.5001,-122.5,{NAME}
3,relay,38.5002,-122.5,
"""


def checked(text):
    """What MITRE's base schema 2.0 demands of an event."""
    event = ElementTree.fromstring(text)
    assert (event.tag, event.get("version"), [part.tag for part in event]) == ("event", "2.0", ["point", "detail"])
    assert set(event.attrib) == {"version", "uid", "type", "how", "time", "start", "stale"}
    assert re.fullmatch(r"\w+(-\w+)*", event.get("type")) and re.fullmatch(r"\w(-\w+)*", event.get("how"))
    time, start, stale = (datetime.strptime(event.get(name), "%Y-%m-%dT%H:%M:%SZ")
                          for name in ("time", "start", "stale"))
    assert time <= start < stale
    assert set(event[0].attrib) == {"lat", "lon", "hae", "ce", "le"}
    assert all(re.fullmatch(r"-?\d+(\.\d+)?", number) for number in event[0].attrib.values())
    return event


def test_a_map_shows_a_gates_state_then_its_failure_and_its_silence(make_mesh, cli):
    mesh = make_mesh(consoles=1, relays=2)
    console, gate, _ = mesh.nodes
    (mesh.folder / "placed.csv").write_text(ROSTER, "utf-8")
    shutil.rmtree(mesh.folder / "bundles")
    cli("provision", "placed.csv", "--out", "bundles")
    with socket.socket(type=socket.SOCK_DGRAM) as tak:
        tak.bind(("127.0.0.1", 0))
        tak.settimeout(PATIENCE_S)

        def gate_shown_as(label):
            def probe():
                event = checked(tak.recv(65536))
                return event.find("detail/contact").get("callsign") == f"{NAME}: {label}" and [event]

            return eventually(probe)[0]

        mesh.start()
        gate.call("POST", "/v1/state", state='"</remarks>', battery=80)
        mesh.spawn("bridge", "--cot", f"udp:127.0.0.1:{tak.getsockname()[1]}", "--cot-interval", 1,
                   "--data", console.data)
        event = gate_shown_as('"</remarks>')
        assert event.get("uid") == f"emberline.{console.status()['mesh']}.2"
        assert (float(event[0].get("lat")), float(event[0].get("lon"))) == (38.5001, -122.5)
        assert event.find("detail/status").get("battery") == "80"

        index = console.send("close\uffff".encode() + b"\x00\xff", targets=2, wait="delivered")["index"]
        gate.call("POST", f"/v1/log/{index}/failed", reason="jammed")
        assert 'failed "jammed"' in gate_shown_as("FAILED").findtext("detail/remarks")
        gate.kill()
        assert gate_shown_as("SILENT").find("detail/status") is None

    piped = mesh.spawn("bridge", "--cot", "-", "--data", console.data)
    one_read = "".join(piped.stdout.readline() for _ in mesh.nodes)
    # Servers either cut a read after each event, or put it whole into an element of their own.
    assert [checked(piece + "</event>").get("uid")[-1] for piece in one_read.split("</event>")[:-1]] == list("123")
    assert len(ElementTree.fromstring(f"<all>{one_read}</all>")) == 3


def test_what_cannot_be_shown_is_refused(lone_console, cli):
    bridge = ("bridge", "--data", lone_console.data)
    assert "no unit has a place" in cli(*bridge, "--cot", "-", code=2).stderr
    assert "udp:HOST:PORT" in cli(*bridge, "--cot", "127.0.0.1:6969", code=2).stderr
    assert "--commands" in cli(*bridge, "--cot", "-", "--commands", code=2).stderr
    assert "BROKER or --cot" in cli(*bridge, code=2).stderr
