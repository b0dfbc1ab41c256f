"""The Debian packages, unpacked far from the checkout."""

import contextlib
import json
import re
import shlex
import signal
import socket
import subprocess

import pytest
from broker import Broker
from live_mesh import eventually


def run(*command, **options):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture(scope="module")
def packages(emberline, tmp_path_factory):
    folder = tmp_path_factory.mktemp("packages")
    run("cpack", "--config", emberline.parent / "CPackConfig.cmake", "-B", folder)
    return {package.name.partition("_")[0]: package for package in folder.glob("*.deb")}


@pytest.fixture
def unpack(packages, tmp_path):
    """Returns the root under which the named package's files now lie, beside any earlier one's."""

    def unpack_package(name):
        run("dpkg-deb", "--extract", packages[name], tmp_path / "root")
        return tmp_path / "root"

    return unpack_package


def test_lintian_finds_no_error(packages):
    assert sorted(packages) == ["emberline", "emberline-tools", "libemberline-dev"]
    run("lintian", "--allow-root", "--fail-on", "error", *packages.values())


def test_the_tools_take_over_the_files_that_the_first_release_had_in_one_package(packages):
    for field in ("Replaces", "Breaks"):
        assert run("dpkg-deb", "--field", packages["emberline-tools"], field) == "emberline (<< 2.0.0)\n"


def test_the_field_package_has_no_simulator_and_names_the_package_that_does(packages, unpack, emberline):
    program = unpack("emberline") / "usr/bin/emberline"
    depends = run("dpkg-deb", "--field", packages["emberline"], "Depends")
    assert "libssl3" in depends and "libmosquitto1" in depends
    assert "toml" not in depends and "geographic" not in depends

    def subcommands(of):
        return set(re.findall(r"^  ([a-z][a-z-]+)  ", run(of, "--help").partition("Subcommands:")[2], re.M))

    assert subcommands(program) == {"install", "node", "send", "status", "log", "nodes", "sign-off", "act", "bridge",
                                    "timeline", "radio-test", "run", "sector", "warn", "test"}
    tools = subcommands(emberline) - subcommands(program)
    assert "sim" in tools
    for tool in tools:
        refusal = subprocess.run([program, tool], capture_output=True, text=True)
        assert refusal.returncode == 2 and "needs the package emberline-tools" in refusal.stderr


def test_the_manual_is_installed_with_all_that_it_links_to(unpack):
    manual = unpack("emberline") / "usr/share/doc/emberline/docs"
    pages = manual.glob("*/*.md")
    links = {page.parent / to for page in pages for to in re.findall(r"]\(([./]*/examples[^)#]*)", page.read_text())}
    assert links and [link for link in links if not link.exists()] == []


def test_the_installed_program_runs_a_mesh_of_processes(unpack, tmp_path):
    unpack("emberline")
    root = unpack("emberline-tools")
    program = root / "usr/bin/emberline"
    scenario = root / "usr/share/emberline/scenarios/small"
    run(program, "cluster", "run", scenario, "--out", "run", "--speed", 10, cwd=tmp_path)
    report = json.loads(run(program, "check", "run", "--json", cwd=tmp_path))
    assert report["safe"] and report["complete"]


@pytest.mark.parametrize("radio", ["", "kiss:./absent"])
def test_the_service_starts_its_node_which_feeds_the_watchdog(unpack, cli, tmp_path, radio):
    root = unpack("emberline")
    (tmp_path / "roster.csv").write_text("id,role\n1,console\n")
    cli("provision", "roster.csv", "--out", "bundles")
    cli("install", "bundles/1", "--to", "bundle")
    (tmp_path / "medium.key").write_text("0" * 32)
    unit = (root / "lib/systemd/system/emberline.service").read_text().replace("\\\n", "")
    assert "Type=notify" in unit and "WatchdogSec=" in unit
    start = re.search(r"^ExecStart=(.*)", unit, re.M)[1].replace("/var/lib/emberline", str(tmp_path))

    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager, socket.socket(type=socket.SOCK_DGRAM) as medium:
        manager.bind(str(tmp_path / "notify"))
        medium.bind(("127.0.0.1", 0))
        for name, value in {"${EMBERLINE_RADIO}": shlex.quote(radio),
                            "${EMBERLINE_MEDIUM}": f"127.0.0.1:{medium.getsockname()[1]}",
                            "$EMBERLINE_OPTIONS": "--listen 127.0.0.1:0" + " --bit-rate 9600" * bool(radio)}.items():
            start = start.replace(name, value)
        manager.settimeout(60)
        with subprocess.Popen(shlex.split(f"{root}{start}"), cwd=tmp_path,
                              env={"NOTIFY_SOCKET": str(tmp_path / "notify"), "WATCHDOG_USEC": "4000000"}) as node:
            try:
                assert [manager.recv(64) for _ in range(3)] == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]
            finally:
                node.send_signal(signal.SIGTERM)


def test_the_bridge_service_publishes_its_nodes_log(unpack, lone_console, tmp_path):
    root = unpack("emberline")
    unit = (root / "lib/systemd/system/emberline-bridge.service").read_text().replace("\\\n", "")
    assert "ProtectSystem=strict" in unit and "StateDirectory=emberline" in unit
    start = re.search(r"^ExecStart=(.*)", unit, re.M)[1].replace("/var/lib/emberline/data", str(lone_console.data))
    with contextlib.closing(Broker(tmp_path)) as broker:
        broker.start()
        client = broker.client()
        start = start.replace("/var/lib/emberline", str(tmp_path)).replace("$EMBERLINE_BRIDGE", broker.address)
        program, *arguments = shlex.split(f"{root}{start}")
        lone_console.mesh.spawn(*arguments, program=program)
        lone_console.send(b"close")
        assert eventually(lambda: client.documents("emberline/1/log"))[0]["text"] == "close"


def test_the_act_service_runs_the_manuals_first_actuator(unpack, lone_console, tmp_path):
    root = unpack("emberline")
    unit = (root / "lib/systemd/system/emberline-act@.service").read_text().replace("%i", "gate")
    page = (root / "usr/share/doc/emberline/docs/operators/first-actuator.md").read_text()
    page = page.replace("/usr/local/bin", str(tmp_path)).replace("gpioset", f">> {tmp_path}/pins echo")
    files = dict(re.findall(r"^cat > (\S+) <<'END'\n(.*?)^END", page, re.M | re.S))
    (tmp_path / "move-gate").write_text(files[f"{tmp_path}/move-gate"])
    (tmp_path / "move-gate").chmod(0o700)
    [setting] = shlex.split(files[re.search(r"^EnvironmentFile=(.*)", unit, re.M)[1]])
    name, _, value = setting.partition("=")
    start = re.search(r"^ExecStart=(.*)", unit, re.M)[1].replace("/var/lib/emberline/data", str(lone_console.data))
    program, *arguments = shlex.split(f"{root}{start}".replace(f"${name}", value))
    lone_console.mesh.spawn(*arguments, program=program)
    lone_console.send(b"close", targets=lone_console.id, wait="confirmed")
    assert re.findall("gpiochip0 (.*)", (tmp_path / "pins").read_text()) == ["17=0 27=0", "27=1", "17=0 27=0"]


def test_an_integrator_links_the_installed_libraries(unpack, emberline, cli, repository, tmp_path):
    root = unpack("libemberline-dev")
    assert not (root / "usr/include/emberline/core/node_parts.h").exists()
    # The example again, as a shared object, by a vendor who has a core/base/types.h too.
    (tmp_path / "core/base").mkdir(parents=True)
    (tmp_path / "core/base/types.h").write_text("#error this is the vendor's own\n")
    (tmp_path / "old_program.cpp").write_text("#include <core/node.h>\n")
    (tmp_path / "CMakeLists.txt").write_text(f"""
        cmake_minimum_required(VERSION 3.25)
        project(vendor CXX)
        find_package(Emberline 1.0 REQUIRED)
        add_subdirectory({repository}/examples/embed example)
        add_library(vendor SHARED {repository}/examples/embed/two_nodes.cpp old_program.cpp)
        target_include_directories(vendor PRIVATE .)
        target_link_libraries(vendor PRIVATE Emberline::bundle)""")
    # A core built with sanitizers links only into a program that has them too.
    [flags] = re.findall(r"^CMAKE_CXX_FLAGS:STRING=(.*)", (emberline.parent / "CMakeCache.txt").read_text(), re.M)
    build = tmp_path / "build"
    run("cmake", "-S", tmp_path, "-B", build, "-G", "Ninja",
        f"-DCMAKE_PREFIX_PATH={root / 'usr'}", f"-DCMAKE_CXX_FLAGS={flags}")
    run("cmake", "--build", build)

    (tmp_path / "roster.csv").write_text("id,role\n1,console\n2,relay\n")
    cli("provision", "roster.csv", "--out", "bundles")
    assert set(run(build / "example/two_nodes", "bundles", "data", cwd=tmp_path).splitlines()) == {
        f"node {node} delivers {entry}" for node in (1, 2) for entry in ("1: close gate 7", "2: open gate 7")}
