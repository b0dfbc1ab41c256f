"""The processes' timing is real, so a seed does not show its bug in every run."""

import subprocess
import sys

import pytest


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="see journal/outside-check.md")
def test_no_expiry_is_unknown_once_a_split_field_has_resumed(emberline, repository):
    command = [sys.executable, "-m", "tests.soak", emberline, "--seed", "940002"]
    result = subprocess.run(command, cwd=repository, capture_output=True, text=True)
    if result.returncode and not result.stdout.endswith("BROKEN: unknown_without_cause\n"):
        pytest.fail(result.stdout + result.stderr)
    assert result.returncode == 0, result.stdout
