"""The README's known issues of security. Each test states what should hold, and is expected to fail.

Only an assertion counts as the expected failure, so a scene that cannot be set raises something else.
"""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from live_mesh import LiveNode


def open_bug(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@contextmanager
def setting_the_scene() -> Iterator[None]:
    try:
        yield
    except AssertionError as failure:
        raise RuntimeError("the test failed before it came to its bug") from failure


@open_bug("units store their keys and logs in the clear")
def test_a_stolen_card_does_not_give_the_log_away(lone_console: LiveNode) -> None:
    secret = b"the crew leaves by the north gate"
    with setting_the_scene():
        lone_console.send(secret, wait="delivered")
        lone_console.stop()
    assert not [path for path in lone_console.data.rglob("*") if path.is_file() and secret in path.read_bytes()]
