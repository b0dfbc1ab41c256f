"""The order and the verdict of .ci/run, with stand-ins for its slow programs."""

import os
import subprocess

import pytest

STEPS = ["rules", "fuzz", "armhf", "lint", "build-release", "ctest-release", "build-sanitize", "ctest-sanitize",
         "pytest-release", "pytest-sanitize"]
STAND_INS = {"scripts/install-packages": "true", "tools/remove_rules.py": "play rules", "scripts/fuzz": "play fuzz",
             "scripts/check-armhf": "play armhf", "scripts/lint": "sleep 1; play lint",
             "scripts/build": "play build-$1", "bin/ctest": "play ctest-$2",
             "bin/play": 'echo $1 >>played; echo "output of $1"; [ $1 != "$FAILING" ]'}
TESTS = """
import signal, subprocess
def test_with(emberline, tmp_path):
    (tmp_path / "record").touch()
    assert signal.getsignal(signal.SIGINT) != signal.SIG_IGN
    assert subprocess.run(["play", "pytest-" + emberline.parent.name]).returncode == 0, "the cause"
def test_without():
    subprocess.run(["play", "without"])
"""


@pytest.fixture(params=[2, 8])
def run_ci(request, repository, tmp_path):
    files = {name: f"#!/bin/sh\n{text}\n" for name, text in STAND_INS.items()}
    files |= {"tests/test_it.py": TESTS, "tests/slow.txt": "", "build/release/emberline": "",
              "build/sanitize/emberline": ""}
    for name in [".ci/run", "scripts/test", "scripts/steps.sh", "scripts/job-count", "tests/conftest.py", "setup.cfg"]:
        files[name] = (repository / name).read_text()
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
        (tmp_path / name).chmod(0o755)

    def run(failing):
        environment = {"PATH": f"{tmp_path / 'bin'}:{os.environ['PATH']}", "FAILING": failing, "TMPDIR": tmp_path,
                       "CMAKE_BUILD_PARALLEL_LEVEL": str(request.param)}
        result = subprocess.run([".ci/run"], cwd=tmp_path, env=environment, text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        return result, (tmp_path / "played").read_text().split()

    return run


def test_every_step_runs_once_and_the_python_tests_come_last(run_ci):
    result, played = run_ci(failing="")
    assert result.returncode == 0, result.stdout
    assert sorted(played) == sorted([*STEPS, "without"])
    assert set(played[-3:]) == {"pytest-release", "pytest-sanitize", "without"}


@pytest.mark.parametrize("failing", ["fuzz", "ctest-release"])
def test_a_failed_step_hides_no_other_and_is_named_last(run_ci, tmp_path, failing):
    result, played = run_ci(failing)
    assert (result.returncode, result.stdout.splitlines()[-1]) == (1, f"FAILED: {failing}"), result.stdout
    assert sorted(played) == sorted([*STEPS, "without"])
    assert (tmp_path / f"build/steps/{failing}.log").read_text() == f"output of {failing}\n"


def test_a_failed_test_is_named_last_with_its_cause_and_its_folder_is_kept(run_ci, tmp_path):
    result, _ = run_ci(failing="pytest-sanitize")
    assert result.returncode == 1, result.stdout
    assert result.stdout.splitlines()[-1].startswith("FAILED tests/test_it.py::test_with")
    assert "AssertionError: the cause" in result.stdout.partition("== Why pytest-sanitize failed")[2]
    assert (tmp_path / "build/steps/pytest-sanitize/test_it.py_test_with/record").exists()
