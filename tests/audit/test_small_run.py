"""Sixteen real nodes under load meet every kind of fault. They may miss only the promised catch-up time and cost."""

from .launch import cause_first, launch


def test_no_promise_is_broken(emberline, repository, tmp_path):
    result = launch(repository, "tests.audit", "run", "--program", emberline, "--out", tmp_path)
    assert result.returncode == 0, cause_first(result)
    assert "untested" not in result.stdout, cause_first(result)
    assert ("MISSED" in result.stdout) != ("No promise was broken" in result.stdout), result.stdout
