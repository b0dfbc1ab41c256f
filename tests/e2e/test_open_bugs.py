"""The README's known issues of security. Each test states what should hold, and is expected to fail.

Only an assertion counts as the expected failure, so a scene that cannot be set raises something else.
"""

import shutil
import socket
import ssl
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from live_mesh import PATIENCE_S, LiveMesh, LiveNode
from test_proofs import edit_document


def open_bug(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@contextmanager
def setting_the_scene() -> Iterator[None]:
    try:
        yield
    except AssertionError as failure:
        raise RuntimeError("the test failed before it came to its bug") from failure


@open_bug("nodes believe whatever is sealed with the mesh's key")
def test_a_stolen_relay_cannot_give_the_receipt_of_a_gate_that_is_off(mesh: LiveMesh) -> None:
    console, gate, stolen = mesh.consoles[0], mesh.relays[0], mesh.relays[-1]
    with setting_the_scene():
        gate.stop()
        stolen.stop()
        shutil.rmtree(stolen.data)
        edit_document(stolen.bundle / "node.json", lambda bundle: bundle.update(node=gate.id))
        stolen.start()
        answer = console.submit(b"close", targets=gate.id, wait="delivered")
    assert answer.status != 200


@open_bug("units store their keys and logs in the clear")
def test_a_stolen_card_does_not_give_the_log_away(lone_console: LiveNode) -> None:
    secret = b"the crew leaves by the north gate"
    with setting_the_scene():
        lone_console.send(secret, wait="delivered")
        lone_console.stop()
    assert not [path for path in lone_console.data.rglob("*") if path.is_file() and secret in path.read_bytes()]


@open_bug("the API has no TLS")
def test_a_client_can_keep_its_token_from_the_network(lone_console: LiveNode) -> None:
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with socket.create_connection(lone_console.address, timeout=PATIENCE_S) as plain:
        try:
            context.wrap_socket(plain).close()
            refusal = None
        except (ssl.SSLError, ConnectionError) as error:
            refusal = error
    assert refusal is None
