"""The processes' timing is real, so a seed does not show its bug in every run."""

import subprocess
import sys

import pytest

OPEN = pytest.mark.xfail(strict=False, raises=AssertionError, reason="see journal/outside-check.md")


@pytest.mark.parametrize("seed, rule", [
    (910010, "waiting_command_passes_for_new"),
    pytest.param(940002, "unknown_without_cause", marks=OPEN),
])
def test_the_rule_holds(emberline, repository, seed, rule):
    command = [sys.executable, "-m", "tests.soak", emberline, "--seed", str(seed)]
    result = subprocess.run(command, cwd=repository, capture_output=True, text=True)
    if "HELD:" not in result.stdout and "BROKEN:" not in result.stdout:
        pytest.fail(result.stdout + result.stderr)
    assert rule not in result.stdout, result.stdout
