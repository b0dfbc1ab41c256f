"""Fixtures that all of the Python tests share."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parent.parent


def pytest_collection_modifyitems(items):
    """Slow tests start first."""
    slow = [line for line in (REPOSITORY / "tests/slow.txt").read_text().splitlines() if line.startswith("tests/")]
    items.sort(key=lambda item: next((rank for rank, name in enumerate(slow) if item.nodeid.startswith(name)),
                                     len(slow)))


@pytest.fixture
def tmp_path(tmp_path, request):
    """Only a failed test's folder is kept, since all of them together take 20 GB."""
    failures = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failures:
        shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture(scope="session")
def repository():
    return REPOSITORY


@pytest.fixture(scope="session")
def emberline():
    """The path of the program under test."""
    program = Path(os.environ.get("EMBERLINE", REPOSITORY / "build/release/emberline")).resolve()
    assert program.is_file(), f"{program} is not built; run scripts/build"
    os.environ["EMBERLINE"] = str(program)  # for the examples
    return program


@pytest.fixture
def cli(emberline, tmp_path):
    """Runs the program in the test's folder, and checks its exit code. With --json, returns the document."""

    def run(*arguments, code=0):
        result = subprocess.run([emberline, *map(str, arguments)], cwd=tmp_path, capture_output=True, text=True)
        assert result.returncode == code, result.stdout + result.stderr
        return json.loads(result.stdout) if "--json" in arguments else result

    return run
