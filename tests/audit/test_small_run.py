"""Sixteen real nodes under load meet every kind of fault. They may miss only the promised catch-up time and cost."""

import subprocess
import sys


def test_no_promise_is_broken(emberline, repository, tmp_path):
    command = [sys.executable, "-m", "tests.audit", "run", "--program", emberline, "--out", tmp_path]
    result = subprocess.run(command, cwd=repository, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "untested" not in result.stdout, result.stdout
    assert ("MISSED" in result.stdout) != ("No promise was broken" in result.stdout), result.stdout
