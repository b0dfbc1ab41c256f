"""A test of an open bug must fail, and only at the promise that the bug breaks."""

import pytest


class BrokenPromise(AssertionError):
    pass


open_bug = pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="an open bug: see known-issues.md")


def promise(holds):
    if not holds:
        raise BrokenPromise
