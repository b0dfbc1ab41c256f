"""TLS on the API. Other machines are network namespaces of the test's own."""

import contextlib
import http.client
import json
import shutil
import signal
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from live_mesh import PATIENCE_S, LiveMesh, eventually, private_address
from pages import await_text
from test_console_page import send

UNIT, PORT = "10.9.0.1", 7600


def trusting(node):
    context = ssl.create_default_context(cafile=node.bundle / "api-cert.pem")
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    return context


def connect(node):
    return contextlib.closing(http.client.HTTPSConnection(*node.address, context=trusting(node), timeout=PATIENCE_S))


def ask(link, node, method, target, body=None):
    link.request(method, target, body, {"Authorization": f"Bearer {node.token}"})
    return link.getresponse()


def test_a_client_can_keep_its_token_from_the_network(lone_console):
    with connect(lone_console) as link, connect(lone_console) as second:
        for _ in range(2):
            assert json.load(ask(link, lone_console, "GET", "/v1/status"))["node"] == 1
        follower = ask(second, lone_console, "GET", "/v1/log?follow=true")
        for _ in range(40):
            assert json.load(ask(link, lone_console, "POST", "/v1/commands?wait=queued", "x" * 100))["ticket"]
        assert [json.loads(follower.readline())["index"] for _ in range(40)] == list(range(1, 41))
        assert len(ask(link, lone_console, "GET", "/v1/log?from=1&stale").read().splitlines()) == 40


def test_a_follower_that_leaves_gives_up_its_place(lone_console):
    for _ in range(70):  # there are 64
        with connect(lone_console) as link, ask(link, lone_console, "GET", "/v1/commands?follow=true") as answer:
            assert answer.status == 200


def test_a_handshake_that_waits_for_a_frozen_node_counts_towards_the_expiry(lone_console):
    lone_console.process.send_signal(signal.SIGSTOP)
    with connect(lone_console) as link, ThreadPoolExecutor() as pool:
        answer = pool.submit(ask, link, lone_console, "POST", "/v1/commands?expiry_s=3", "open")
        eventually(lambda: link.sock)
        time.sleep(5)
        lone_console.process.send_signal(signal.SIGCONT)
        assert json.load(answer.result())["state"] == "expired"


def test_a_node_is_trusted_for_private_names_only_and_outlives_a_broken_handshake(lone_console):
    lone_console.stop()
    greeting = lone_console.mesh.spawn(*lone_console.arguments(), "--host-name", "base.local", "--host-name",
                                       "base.example", "--host-name", "192.0.2.9", "--json").stdout.readline()
    lone_console.url = json.loads(greeting)["url"]

    def greet(name):
        with socket.create_connection(lone_console.address, timeout=PATIENCE_S) as plain:
            trusting(lone_console).wrap_socket(plain, server_hostname=name).close()

    with socket.create_connection(lone_console.address) as plain:
        plain.sendall(b"\x16 is all that this has of TLS")
    with pytest.raises(ssl.SSLCertVerificationError):
        greet("base.example")
    greet("base.local")
    greet("192.0.2.9")  # as through a port forward
    text = subprocess.check_output(["openssl", "x509", "-text", "-in", lone_console.bundle / "api-cert.pem"], text=True)
    assert "Name Constraints: critical" in text and "DNS:local\n" in text


@pytest.fixture
def trusting_browser(lone_console, tmp_path, monkeypatch, request):
    """Its user has imported the console's certificate."""
    store = tmp_path / ".pki/nssdb"
    store.mkdir(parents=True)
    certificate = lone_console.bundle / "api-cert.pem"
    for words in ["-N", "--empty-password"], ["-A", "-n", "console", "-t", "C,,", "-i", certificate]:
        subprocess.run(["certutil", "-d", f"sql:{store}", *words], check=True)
    monkeypatch.setenv("HOME", str(tmp_path))
    return request.getfixturevalue("browser")


@pytest.mark.parametrize("has_proxy", [False, True])
def test_the_page_works_over_tls(lone_console, trusting_browser, tmp_path, has_proxy):
    browser = trusting_browser
    host, port = private_address() if has_proxy else lone_console.address
    if has_proxy:
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", "key.pem",
                        "-out", "proxy.pem", "-subj", "/CN=proxy"], cwd=tmp_path, check=True)
        (tmp_path / "nginx.conf").write_text(
            f"daemon off; master_process off; pid {tmp_path}/nginx.pid; events {{}} http {{ access_log off; "
            + "".join(f"{use}_temp_path {tmp_path}; " for use in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
            + f"server {{ listen {host}:{port} ssl; ssl_certificate proxy.pem; ssl_certificate_key key.pem; "
            f"location / {{ proxy_pass {lone_console.url}; }} }} }}")
        lone_console.mesh.spawn("-e", tmp_path / "nginx.err", "-c", tmp_path / "nginx.conf",
                                program=shutil.which("nginx") or "/usr/sbin/nginx")
        eventually((tmp_path / "nginx.pid").exists)
        browser.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
    browser.get(f"https://{host}:{port}/#token={lone_console.token}&details")
    await_text(browser, "#title", "1")
    send(browser, "close gate 7")
    await_text(browser, "#log", "close gate 7")


class TwoMachines:
    """A unit, whose console listens on all its addresses, and a laptop at the other end of a cable."""

    def __init__(self, mesh):
        self.mesh, self.console = mesh, mesh.consoles[0]
        self.unit = self.hold("unshare", "--map-root-user", "--net")
        self.laptop = self.hold(*self.unit, "unshare", "--net")
        self.run(self.unit, "ip", "link", "add", "cable", "type", "veth", "peer", "cable", "netns", self.laptop[2])
        for machine, address in (self.unit, UNIT), (self.laptop, "10.9.0.2"):
            self.run(machine, "sh", "-ec",
                     f"ip address add {address}/24 dev cable; ip link set cable up; ip link set lo up")

    def hold(self, program, *arguments):
        holder = self.mesh.spawn(*arguments, "sh", "-c", "echo up && exec sleep infinity", program=program)
        assert holder.stdout.readline() == "up\n"
        return ["nsenter", "--target", str(holder.pid), "--user", "--preserve-credentials", "--net"]

    def start(self, machine, *arguments):
        return self.mesh.spawn(*machine[1:], *arguments, program=machine[0])

    def start_console(self):
        self.console.radio = ["--radio", "udp:239.255.76.1:7400", "--interface", "lo"]
        self.console.listen = f"0.0.0.0:{PORT}"
        assert self.start(self.unit, self.mesh.program, *self.console.arguments()).stdout.readline()

    def run(self, machine, *arguments, code=0):
        result = subprocess.run([*machine, *map(str, arguments)], cwd=self.mesh.folder, capture_output=True, text=True,
                                timeout=PATIENCE_S)
        assert result.returncode == code, result.stdout + result.stderr
        return result.stdout + result.stderr

    def curl(self, machine, url, *more):
        return self.run(machine, "curl", "-sSi", "--noproxy", "*", "--oauth2-bearer", self.console.token, url, *more)


@pytest.fixture
def site(emberline, tmp_path):
    with contextlib.closing(LiveMesh(emberline, tmp_path, consoles=1, relays=1)) as mesh:
        yield TwoMachines(mesh)


def test_another_machine_is_served_only_over_tls(site):
    certificate = site.console.bundle / "api-cert.pem"
    provisioned = shutil.move(certificate, site.mesh.folder)  # as in a bundle of an earlier release
    site.start_console()
    assert "tls_required" in site.curl(site.laptop, f"http://{UNIT}:{PORT}/v1/commands?wait=queued", "-d", "open")
    assert f"Location: https://{UNIT}:{PORT}/\n" in site.curl(site.laptop, f"http://{UNIT}:{PORT}/")
    for trusted in provisioned, certificate:
        answer = site.curl(site.laptop, f"https://{UNIT}:{PORT}/v1/commands", "--cacert", trusted)
        assert "200 OK" in answer and "open" not in answer
    assert "200 OK" in site.curl(site.unit, f"http://{UNIT}:{PORT}/v1/status")


def test_our_clients_use_tls_for_another_machine_and_trust_only_that_node(site, emberline):
    site.start_console()
    token = site.console.bundle / "api-token"
    words = [emberline, "send", "close", "--wait", "queued", "--url", f"http://{UNIT}:{PORT}", "--token-file"]
    assert "queued" in site.run(site.laptop, *words, token)
    anothers = site.mesh.relays[0].bundle / "api-cert.pem"
    for wrong in [shutil.copy(token, site.mesh.folder)], [token, "--cert-file", anothers]:
        assert "the token was not sent" in site.run(site.laptop, *words, *wrong, code=3)
    assert "as PEM" in site.run(site.laptop, *words, token, "--cert-file", token, code=2)
    assert site.curl(site.unit, f"http://{UNIT}:{PORT}/v1/commands").count('"ticket"') == 1


def test_the_bridge_says_nothing_to_a_broker_on_another_machine_without_tls(site, emberline):
    site.start_console()
    broker = site.start(site.laptop, "python3", "-uc", "import socket; server = socket.create_server(('', 1883)); "
                        "print('up'); print(server.accept()[0].recv(99))")
    assert broker.stdout.readline() == "up\n"
    assert "needs TLS" in site.run(site.unit, emberline, "bridge", "10.9.0.2", "--cursor", "cursor.json",
                                   "--data", site.console.data, code=2)
    assert broker.stdout.readline() == "b''\n"


def test_the_certificate_covers_an_ipv4_address_of_an_ipv6_socket(lone_console):
    lone_console.stop()
    lone_console.listen = "[::ffff:127.77.0.9]:0"
    lone_console.start()
    context = ssl.create_default_context(cafile=lone_console.bundle / "api-cert.pem")
    with socket.create_connection(("127.77.0.9", lone_console.address[1])) as connection:
        with context.wrap_socket(connection, server_hostname="127.77.0.9") as secure:
            assert ("IP Address", "127.77.0.9") in secure.getpeercert()["subjectAltName"]
