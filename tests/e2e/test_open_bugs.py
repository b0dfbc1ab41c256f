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
