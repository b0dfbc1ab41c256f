"""Fixtures that all of the Python tests share."""

import json
import os
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parent.parent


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
