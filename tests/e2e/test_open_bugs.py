"""Known issues, on real processes. Each test states what should hold, and is expected to fail.

Only an assertion counts as the expected failure, so a scene that cannot be set raises something else.
"""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


def open_bug(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@contextmanager
def setting_the_scene() -> Iterator[None]:
    try:
        yield
    except AssertionError as failure:
        raise RuntimeError("the test failed before it came to its bug") from failure


@open_bug("that many units could not answer within one census")
def test_a_console_checks_the_links_of_801_units(make_mesh) -> None:
    with setting_the_scene():
        [console] = make_mesh(consoles=1, relays=800).consoles
        console.start()
    assert console.call("POST", "/v1/links").status == 200
