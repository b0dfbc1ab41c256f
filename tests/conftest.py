"""Fixtures that all of the Python tests share."""

import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parent.parent
FAILED = pytest.StashKey()
FOLDER = pytest.StashKey()


def pytest_addoption(parser):
    parser.addoption("--program-only", action="store_true", help="leave out the tests that never run the program")


def pytest_configure():
    """A run in the background ignores Ctrl-C, and so would the programs that tests interrupt."""
    signal.signal(signal.SIGINT, signal.default_int_handler)


def pytest_collection_modifyitems(config, items):
    """Slow tests start first."""
    if config.getoption("--program-only"):
        config.hook.pytest_deselected(items=[item for item in items if "emberline" not in item.fixturenames])
        items[:] = [item for item in items if "emberline" in item.fixturenames]
    slow = [line for line in (REPOSITORY / "tests/slow.txt").read_text().splitlines() if line.startswith("tests/")]
    items.sort(key=lambda item: next((rank for rank, name in enumerate(slow) if item.nodeid.startswith(name)),
                                     len(slow)))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Only a failed test's folder is kept, since all of them together take 20 GB."""
    report = (yield).get_result()
    item.stash[FAILED] = item.stash.get(FAILED, False) or report.failed
    if report.when != "teardown" or not (folder := item.stash.get(FOLDER, None)):
        return
    if not item.stash[FAILED]:
        shutil.rmtree(folder, ignore_errors=True)
    elif keep := os.environ.get("KEEP_FAILURES_IN"):
        kept = Path(keep) / re.sub(r"[^\w.-]+", "_", item.nodeid.rpartition("/")[2])[:200]
        kept.parent.mkdir(parents=True, exist_ok=True)
        subprocess.run(["mv", "--no-target-directory", folder, kept])  # unlike shutil, it can move pipes and sockets


@pytest.fixture
def tmp_path(tmp_path, request):
    request.node.stash[FOLDER] = tmp_path
    return tmp_path


@pytest.fixture(autouse=True)
def patient_medium(request, monkeypatch):
    """A medium gives up only a node that the test has stopped or killed, and not one that the host holds up."""
    if request.node.get_closest_marker("hasty_medium"):
        monkeypatch.delenv("EMBERLINE_PATIENT_MEDIUM", raising=False)
    else:
        monkeypatch.setenv("EMBERLINE_PATIENT_MEDIUM", "1")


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
