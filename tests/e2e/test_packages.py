"""The Debian packages, unpacked far from the checkout."""

import json
import re
import subprocess

import pytest


def run(*command, **options):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture
def unpack(emberline, tmp_path):
    """Builds the packages, and returns the root under which the named one's files now lie."""

    def unpack_package(name):
        run("cpack", "--config", emberline.parent / "CPackConfig.cmake", "-B", tmp_path)
        [package] = tmp_path.glob(f"{name}_*.deb")
        run("dpkg-deb", "--raw-extract", package, tmp_path / "root")
        return tmp_path / "root"

    return unpack_package


def test_the_installed_program_runs_a_mesh_of_processes(unpack, tmp_path):
    root = unpack("emberline")
    program = root / "usr/bin/emberline"
    assert re.search(r"^Depends: .*libssl3", (root / "DEBIAN/control").read_text(), re.MULTILINE)

    unit = (root / "lib/systemd/system/emberline.service").read_text()
    node_help = run(program, "node", "--help")
    assert [option for option in re.findall(r"--[a-z-]+", unit) if option not in node_help] == []

    scenario = root / "usr/share/emberline/scenarios/small"
    run(program, "cluster", "run", scenario, "--out", "run", "--speed", 10, cwd=tmp_path)
    report = json.loads(run(program, "check", "run", "--json", cwd=tmp_path))
    assert report["safe"] and report["complete"]


def test_an_integrator_links_the_installed_core(unpack, emberline, repository, tmp_path):
    root = unpack("libemberline-dev")
    # A core built with sanitizers links only into a program that has them too.
    [flags] = re.findall(r"^CMAKE_CXX_FLAGS:STRING=(.*)", (emberline.parent / "CMakeCache.txt").read_text(), re.M)
    build = tmp_path / "build"
    run("cmake", "-S", repository / "examples/embed", "-B", build, "-G", "Ninja",
        f"-DCMAKE_PREFIX_PATH={root / 'usr'}", f"-DCMAKE_CXX_FLAGS={flags}")
    run("cmake", "--build", build)

    assert sorted(run(build / "two_nodes").splitlines()) == [
        "node 1 delivers 1: close gate 7",
        "node 2 delivers 1: close gate 7",
    ]
