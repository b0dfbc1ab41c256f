"""A few real node processes and their medium, started as an operator would start them."""

import http.client
import json
import os
import resource
import signal
import socket
import subprocess
import time
import urllib.parse
from dataclasses import dataclass

from patience import Patience, time_run_s

# Only so that a hang ends with a message.
PATIENCE_S = 180
# Mesh time may run this much faster than the wall's, and runs slower on a busy host.
SPEED = 5
# Below those that the kernel hands out, since a server on all addresses could be given one of those.
CHOSEN_PORTS = iter(range(21000, 32768))
port_claims: list[socket.socket] = []  # against other processes, while this one runs
open_meshes: list["LiveMesh"] = []


def eventually(probe):
    """Waits until `probe` gives something true, and returns it."""
    patience = Patience(PATIENCE_S, lambda: sum(mesh.time_run_s() for mesh in list(open_meshes)))
    while not (result := probe()):
        assert not patience.is_over(), "it never happened"
        time.sleep(0.05)
    return result


def private_address():
    """A loopback host and port for a server that must be told its port, which no other test can take meanwhile."""
    host = f"127.77.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
    for port in CHOSEN_PORTS:
        claim = socket.socket(socket.AF_UNIX)
        try:
            claim.bind(f"\0emberline-test-port-{port}")
            socket.create_server((host, port)).close()
        except OSError:
            claim.close()
        else:
            port_claims.append(claim)
            return host, port
    raise RuntimeError("no port is free")


@dataclass
class Answer:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def lines(self):
        return [json.loads(line) for line in self.body.splitlines()]

    @property
    def json(self):
        return json.loads(self.body)

    @property
    def refusal(self):
        return self.status, self.json["error"]


class LiveNode:
    def __init__(self, mesh, node_id):
        self.mesh = mesh
        self.id = node_id
        self.bundle = mesh.folder / "bundles" / str(node_id)
        self.data = mesh.folder / "data" / str(node_id)
        self.process = None
        self.url = None
        self.listen = "127.0.0.1:0"
        self.radio = None  # the options of a real one, in place of the medium
        self.options = []

    @property
    def token(self):
        return (self.bundle / "api-token").read_text().strip()

    @property
    def address(self):
        parts = urllib.parse.urlsplit(self.url)
        return parts.hostname, parts.port

    def arguments(self):
        radio = self.radio or ["--medium", self.mesh.medium_address, "--medium-key", self.mesh.folder / "medium.key"]
        return ["node", "--bundle", self.bundle, "--data", self.data, *radio, "--listen", self.listen, *self.options]

    def start(self):
        self.process = self.mesh.spawn(*self.arguments(), "--json")
        greeting = json.loads(self.process.stdout.readline())
        assert "url" in greeting, greeting
        self.url = greeting["url"]

    def kill(self):
        self.process.kill()
        self.process.wait()

    def stop(self):
        self.process.terminate()
        assert self.process.wait() == 0

    def set_disk_full(self, full):
        resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, (0 if full else -1, -1))

    def open(self, method, path, body=None, headers=None, **query):
        """Gives the answer with its body unread."""
        connection = http.client.HTTPConnection(*self.address, timeout=PATIENCE_S)
        all_headers = {"Authorization": f"Bearer {self.token}", "Connection": "close", **(headers or {})}
        connection.request(method, f"{path}?{urllib.parse.urlencode(query)}", body,
                           {name: value for name, value in all_headers.items() if value})
        return connection.getresponse()

    def call(self, method, path, body=None, headers=None, **query):
        with self.open(method, path, body, headers, **query) as response:
            return Answer(response.status, response.headers, response.read())

    def submit(self, payload, **query):
        return self.call("POST", "/v1/commands", payload, **{"expiry_s": "never", "timeout_s": PATIENCE_S, **query})

    def send(self, payload, **query):
        answer = self.submit(payload, **query)
        assert answer.status == 200, answer.body
        return answer.json

    def command(self, command):
        return self.call("GET", f"/v1/commands/{command['ticket']}").json

    def status(self):
        return self.call("GET", "/v1/status").json

    def attend(self):
        """Follows its inbox until it stops, as a gate's program does, so that the unit is ready."""
        self.mesh.followers.append(self.open("GET", "/v1/inbox", follow="true"))

    def await_radio(self):
        """A new medium starts time after most of a second. Until then, a node dates by the machine's clock."""
        eventually(lambda: "radio does not answer" not in self.status()["summary"])

    def is_seated(self):
        """False of a voter that has restarted or missed the founding, until a view names this boot."""
        status = self.status()
        return status["voter"] or self.id not in status["voters"]

    def await_pause_for(self, voters):
        """Voters can show as missing before anything waits for them, and `go-on` needs a pause."""
        eventually(lambda: (status := self.status())["pause"] and sorted(status["voters_missing"]) == sorted(voters))

    def outlast(self, seconds):
        """By the mesh's time, which a busy machine slows."""
        end = eventually(lambda: self.status()["mesh_time"]) + seconds / self.status()["stamp_s"]
        eventually(lambda: (self.status()["mesh_time"] or 0) > end)

    def outlast_the_founding(self):
        """For 12 s after it, a command that waits for its stamp names more clocks, and 200 bytes take two frames."""
        self.outlast(15)

    def log(self, count, start=1):
        """Waits for that many entries."""
        return self.call("GET", "/v1/log", follow="true", limit=count, **{"from": start}).lines

    def texts(self, count):
        return [entry["text"] for entry in self.log(count)]


class LiveMesh:
    """Consoles have the first ids. Every node hears every other, and a tenth of the frames are lost."""

    def __init__(self, program, folder, consoles, relays, slowdown=None, labels=None, samples=None, kinds=None):
        """`labels` has the name and the zones of some ids, as a roster's two cells."""
        self.program = program
        self.folder = folder
        self.processes = []
        self.followers = []
        roles = ["console"] * consoles + ["relay"] * relays
        rows = "".join(f"{place + 1},{role},{20 * place},0,{(labels or {}).get(place + 1, ',')}"
                       f"{',' + kinds.get(place + 1, '') if kinds else ''}\n" for place, role in enumerate(roles))
        (folder / "nodes.csv").write_text(f"id,role,x_m,y_m,name,zone{',kind' if kinds else ''}\n{rows}")
        (folder / "commands.csv").write_text("t_s,console,bytes\n")
        (folder / "scenario.toml").write_text(
            'seed = 1\nwarmup_s = 10\nduration_s = 3600\n[radio]\nmodel = "disc"\nrange_m = 500\nloss = 0.1\n'
            '[field]\nnodes = "nodes.csv"\n[load]\ncommands = "commands.csv"\n')
        options = ["--slowdown", str(slowdown)] if slowdown else []
        if samples:
            (folder / "samples.txt").write_text(samples)
            options += ["--samples", "samples.txt"]
        subprocess.run([program, "provision", "nodes.csv", "--out", "bundles", *options], cwd=folder, check=True)
        self.nodes = [LiveNode(self, place + 1) for place in range(len(roles))]
        self.consoles, self.relays = self.nodes[:consoles], self.nodes[consoles:]
        self.medium_address = "127.0.0.1:0"
        self.medium = None
        open_meshes.append(self)

    def time_run_s(self):
        return time_run_s(self.folder)

    def outlast(self, seconds):
        """By the medium's time, which stands for a while when a node is stopped, and is slow on a busy machine."""
        end = self.time_run_s() + seconds
        eventually(lambda: self.time_run_s() > end)

    def spawn(self, *arguments, program=None):
        process = subprocess.Popen([program or self.program, *map(str, arguments)], cwd=self.folder, text=True,
                                   stdout=subprocess.PIPE)
        self.processes.append(process)
        return process

    def start_medium(self, speed=SPEED):
        self.medium = self.spawn("medium", "scenario.toml", "--key", "medium.key", "--listen", self.medium_address,
                                 "--speed", speed, "--json")
        self.medium_address = json.loads(self.medium.stdout.readline())["listening"]

    def start(self):
        for node in self.nodes:
            node.start()
        eventually(lambda: all(console.status()["source"] for console in self.consoles))
        eventually(lambda: all(node.is_seated() for node in self.nodes))

    def swap(self, lost, survivors):
        """The survivors hear nothing of the lost. The old medium would still send their last frames."""
        for node in lost:
            node.kill()
        self.medium.kill()
        self.medium.wait()
        self.start_medium()
        for node in survivors:
            node.start()

    def start_with_queued(self, queries):
        """The first console takes a command with each of these queries before the mesh can begin."""
        self.nodes[0].start()
        for query in queries:
            self.nodes[0].send(b"move", wait="queued", expiry_s="never", **query)
        for node in self.nodes[1:]:
            node.start()

    def send_until_live_at(self, node):
        """A node knows no entry's age in its first moments. Gives the first entry that it calls live."""
        def probe():
            [entry] = node.log(1, start=self.consoles[0].send(b"tick", wait="delivered")["index"])
            return not entry["catch_up"] and entry

        return eventually(probe)

    def close(self):
        """Ends every process, and fails if one had died of a fault of its own."""
        running = [process for process in self.processes if process.returncode is None]
        ended = [process for process in running if process.poll()]
        crashed = [process.args for process in self.processes
                   if process.returncode in (5, -signal.SIGABRT, -signal.SIGSEGV)]
        for process in self.processes:
            process.kill()
            output, _ = process.communicate()
            if process in ended:  # with --json, its last words are in its output
                print(f"{' '.join(map(str, process.args))} had ended with {process.returncode}: {output}")
        open_meshes[:] = [mesh for mesh in open_meshes if mesh is not self]
        for follower in self.followers:
            follower.close()
        assert not crashed
