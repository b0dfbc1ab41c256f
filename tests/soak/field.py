"""A medium or modems on loopback, node processes, and the faults that can strike them."""

import heapq
import http.client
import json
import math
import random
import resource
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import namedtuple
from pathlib import Path
from urllib.parse import urlencode

from ..audit.patience import Patience, time_run_s

NET_ERRORS = (OSError, http.client.HTTPException, ValueError)
CLOCK = 999  # a lone unit of another mesh, out of everyone's range: its time since boot is the medium's true time
Boot = namedtuple("Boot", "node boot disk url token")
now = time.monotonic


class Inconclusive(Exception):
    """The run could not be set up, so nothing was judged."""


def fault(kind, nodes, at_s=-10, for_s=None, **more):
    """A fault for the medium's scenario, whose time begins at -10 s."""
    fields = {"kind": kind, "nodes": list(nodes), "at_s": at_s, **({"for_s": for_s} if for_s else {}), **more}
    return "[[fault]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items())


def send(at, method, path, body=None, timeout=10, **query):
    """Sends a request, and gives the connection on which its answer will come."""
    link = http.client.HTTPConnection(at.url.removeprefix("http://"), timeout=timeout)
    link.request(
        method, path + ("?" + urlencode(query) if query else ""), body, {"Authorization": f"Bearer {at.token}"}
    )
    return link


def receive(link):
    """Gives (status, [documents]); the status is 0 if the connection broke."""
    try:
        answer = link.getresponse()
        return answer.status, [json.loads(line) for line in answer.read().splitlines()]
    except NET_ERRORS:
        return 0, []
    finally:
        link.close()


def ask(at, method, path, body=None, timeout=10, **query):
    try:
        return receive(send(at, method, path, body, timeout, **query)) if at else (0, [])
    except NET_ERRORS:
        return 0, []


def until(condition, seconds):
    end = now() + seconds
    while not (result := condition()) and now() < end:
        time.sleep(0.1)
    return result


class Field:
    """Nodes 1..consoles are consoles. Node N is named unit-N. `faults` is text for the medium's scenario.
    Entering it starts every node, and waits until the mesh is founded."""

    slowdown = 1

    def __init__(self, binary, nodes=9, consoles=2, seed=1, loss=0.1, zones=None, faults="", spacing=250, moves=()):
        self.binary, self.seed, self.loss, self.faults = str(Path(binary).resolve()), seed, loss, faults
        self.ids, self.zones, self.moves = list(range(1, nodes + 1)), zones or {}, moves
        self.consoles, self.relays = self.ids[:consoles], self.ids[consoles:]
        rng, side = random.Random(seed), math.ceil(math.sqrt(nodes))
        self.places = {n: (i % side * spacing + rng.uniform(-30, 30), i // side * spacing + rng.uniform(-30, 30))
                       for i, n in enumerate(rng.sample(self.ids, nodes))}
        self.processes, self.at, self.boots, self.disks, self.extras = {}, {}, {}, {}, []
        self.medium, self.died, self.closed, self.lock = "127.0.0.1:0", [], False, threading.RLock()

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        self.root = Path(tempfile.mkdtemp(prefix="field-"))
        try:
            self.start()
            if not self.until(self.is_whole, 70 + 10 * (self.slowdown - 1)):
                raise Inconclusive("the mesh was not founded in time")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        with self.lock:
            self.closed = True
            for process in [*self.processes.values(), *self.extras]:
                process.kill()
                process.wait()
        shutil.rmtree(self.root, ignore_errors=True)

    def start(self):
        head = "id,role,x_m,y_m,name,zones\n"
        rows = "".join(f"{n},{'console' if n in self.consoles else 'relay'},{x:.0f},{y:.0f},unit-{n},"
                       f"{';'.join(z for z, members in self.zones.items() if n in members)}\n"
                       for n, (x, y) in self.places.items())
        lone = f"{CLOCK},console,50000,0,clock,\n"
        for name, text in {"nodes": rows + lone, "roster": rows, "lone": lone}.items():
            (self.root / f"{name}.csv").write_text(head + text)
        (self.root / "moves.csv").write_text(
            "t_s,id,x_m,y_m\n" + "".join("%.1f,%d,%.0f,%.0f\n" % m for m in self.moves)
        )
        for name in "roster", "lone":
            self.cli(
                "provision", self.root / f"{name}.csv", "--out", self.root / name, "--slowdown", self.slowdown,
                check=True
            )
        self.start_medium()
        for node in self.ids:
            self.boot(node)

    def until(self, condition, seconds):
        """For work that takes mesh time."""
        patience = Patience(seconds, lambda: time_run_s(self.root))
        while not (result := condition()) and not patience.is_over():
            time.sleep(0.1)
        return result

    def is_whole(self):
        views = [self.status(n) for n in self.ids if self.at.get(n)]
        return all(s.get("caught_up") and not s["pause"] and (s["source"] or s["role"] == "relay") for s in views)

    def cli(self, *words, check=False, timeout=60):
        return subprocess.run(
            [self.binary, *map(str, words)], capture_output=True, text=True, check=check, timeout=timeout
        )

    def spawn(self, name, words):
        with self.lock, open(self.root / f"{name}.err", "a") as errors:
            if self.closed:
                raise Inconclusive("the field is closed")
            self.processes[name] = process = subprocess.Popen(
                [self.binary, *map(str, words), "--json"], stdout=subprocess.PIPE, stderr=errors
            )
        return json.loads(process.stdout.readline() or "{}")

    def start_medium(self, faults=None):
        self.faults = self.faults if faults is None else faults
        (self.root / "scenario.toml").write_text(
            f'seed = {self.seed}\nwarmup_s = 10\nduration_s = 100000\n[radio]\nloss = {self.loss}\nrange_m = 540\n'
            f'[field]\nnodes = "nodes.csv"\nmoves = "moves.csv"\n{self.faults}')
        greeting = self.spawn(
            "medium", ["medium", self.root, "--key", self.root / "medium.key", "--listen", self.medium]
        )
        if "error" in greeting or not greeting:
            raise Inconclusive(f"the medium did not start: {greeting} {self.errors('medium')}")
        self.medium = next(v for v in greeting.values() if str(v).startswith("127.0.0.1:"))

    def set_air(self, faults=""):
        """Other faults of the radio from now on. The new medium carries on from the old one's time."""
        self.kill("medium")
        self.start_medium(faults)

    def errors(self, name):
        return (self.root / f"{name}.err").read_text(errors="replace")[-400:]

    def data(self, node):
        return self.root / f"data-{node}"

    def bundle(self, node):
        return self.root / ("lone" if node == CLOCK else "roster") / str(node)

    def node_words(self, node):
        return ["node", "--bundle", self.bundle(node), "--data", self.data(node), "--medium", self.medium,
                "--medium-key", self.root / "medium.key", "--listen", "127.0.0.1:0"]

    def boot(self, node):
        self.boots[node] = self.boots.get(node, 0) + 1
        greeting = self.spawn(node, self.node_words(node))
        if "url" in greeting:
            token = (self.bundle(node) / "api-token").read_text().strip()
            self.at[node] = Boot(node, self.boots[node], self.disks.get(node, 0), greeting["url"], token)
        return self.at.get(node)

    def kill(self, name, how=signal.SIGKILL):
        self.at.pop(name, None)
        with self.lock:
            process = self.processes.pop(name, None)
        if process:
            if process.poll() is not None:
                self.died.append((name, process.returncode, self.errors(name)))
            process.send_signal(how)
            process.send_signal(signal.SIGCONT)
            try:
                process.wait(10)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
            process.stdout.close()

    def signal(self, name, number):
        if process := self.processes.get(name):
            process.send_signal(number)

    def pause(self, name):
        self.signal(name, signal.SIGSTOP)

    def resume(self, name):
        self.signal(name, signal.SIGCONT)

    def fill_disk(self, node, full=True):
        if (process := self.processes.get(node)) and process.poll() is None:
            resource.prlimit(
                process.pid, resource.RLIMIT_FSIZE, (0 if full else resource.RLIM_INFINITY, resource.RLIM_INFINITY)
            )

    def backup(self, node):
        """What a crash at this instant would leave."""
        copy = Path(tempfile.mkdtemp(dir=self.root)) / "copy"
        self.pause(node)
        time.sleep(0.05)
        shutil.copytree(self.data(node), copy, ignore=shutil.ignore_patterns("api.json"))
        self.resume(node)
        return copy

    def change_disk(self, node, copy=None):
        """Empties the folder of a node that is off, or puts a backup in its place."""
        self.disks[node] = self.disks.get(node, 0) + 1
        shutil.rmtree(self.data(node), ignore_errors=True)
        if copy:
            shutil.copytree(copy, self.data(node))

    def call(self, node, method, path, body=None, timeout=10, **query):
        return ask(self.at.get(node), method, path, body, timeout, **query)

    def one(self, node, method, path, body=None, timeout=10, **query):
        code, documents = self.call(node, method, path, body, timeout, **query)
        return code, documents[0] if documents else {}

    def status(self, node):
        return self.one(node, "GET", "/v1/status", timeout=5)[1]

    def log(self, node, **query):
        code, documents = self.call(node, "GET", "/v1/log", **query)
        return documents if code == 200 else []

    def submit(self, console, text, timeout_s=30, **query):
        return self.one(console, "POST", "/v1/commands", text, timeout_s + 10, timeout_s=timeout_s, **query)

    def must(self, console, text, **query):
        code, answer = self.submit(console, text, **query)
        if code != 200:
            raise Inconclusive(f"{text[:40]!r} got {code}: {answer.get('message')}")
        return answer

    def command(self, console, ticket):
        return self.one(console, "GET", f"/v1/commands/{ticket}")[1]

    def entry(self, node, text):
        return next((e for e in self.log(node) if e["text"] == text), None)

    def true_time(self):
        """The medium's time, which stands while it waits for a lost node. Alone in its mesh, this unit never steps."""
        status = self.status(CLOCK)
        return status["mesh_time"] * status["stamp_s"] if status.get("mesh_time") is not None else None


class ModemField(Field):
    """The same over KISS by TCP, in real time. A process of this file stands in for the modems and the air."""

    def __init__(self, *arguments, slowdown, bit_rate=1000000, key_up_ms=1, **options):
        super().__init__(*arguments, **options)
        self.slowdown, self.bit_rate, self.key_up_ms = slowdown, bit_rate, key_up_ms

    def start_medium(self, faults=None):
        links = {
            a: [b for b in self.ids if a != b and math.dist(self.places[a], self.places[b]) < 540] for a in self.ids
        }
        self.modems = subprocess.Popen(
            [sys.executable, "-m", __name__, json.dumps([links, self.loss, self.bit_rate, self.key_up_ms])],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        )
        self.extras.append(self.modems)
        self.ports = json.loads(self.modems.stdout.readline())

    def set_modems(self, **states):
        """Each of `partition`, `jam`, `mute` and `unplug` is a list of nodes, and stays until it is given again."""
        self.modems.stdin.write(json.dumps(states).encode() + b"\n")

    def node_words(self, node):
        return ["node", "--bundle", self.bundle(node), "--data", self.data(node), "--listen", "127.0.0.1:0", "--radio",
                f"kiss:127.0.0.1:{self.ports[str(node)]}", "--bit-rate", self.bit_rate, "--key-up", self.key_up_ms]

    def true_time(self):
        return now()


def serve_modems(links, loss, bit_rate, key_up_ms):
    """Hands each KISS data frame to the sender's neighbours once it would have crossed the air. Nothing collides."""
    doors = {socket.create_server(("127.0.0.1", 0)): int(node) for node in links}
    print(json.dumps({node: door.getsockname()[1] for door, node in doors.items()}), flush=True)
    lines, pending, flying = {}, {}, []
    states, orders = {"partition": [], "jam": [], "mute": [], "unplug": []}, open(0, "rb", buffering=0)
    while True:
        for ready in select.select(
            [orders, *doors, *lines], [], [], max(0, flying[0][0] - now()) if flying else 0.2
        )[0]:
            if ready is orders:
                states |= json.loads(orders.readline() or sys.exit())
            elif ready in doors:
                line = ready.accept()[0]
                line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1), line.setblocking(False)
                lines[line], pending[line] = doors[ready], b""
            else:
                try:
                    data = ready.recv(65536)
                except OSError:
                    data = b""
                *frames, pending[ready] = (pending[ready] + data).split(b"\xc0")
                for frame in [f for f in frames if f[:1] == b"\0"]:
                    heapq.heappush(
                        flying,
                        (
                            now() + key_up_ms / 1000 + 8 * (len(frame) - frame.count(b"\xdb") + 1) / bit_rate,
                            lines[ready], frame
                        )
                    )
                if not data:
                    lines[ready] = None
        for line in [line for line, node in lines.items() if node is None or node in states["unplug"]]:
            line.close(), lines.pop(line), pending.pop(line)
        while flying and flying[0][0] <= now():
            _, sender, frame = heapq.heappop(flying)
            for line, node in lines.items():
                if (
                    node in links[str(sender)] and random.random() >= loss and sender not in states["mute"]
                    and node not in states["jam"] and (node in states["partition"]) == (sender in states["partition"])
                ):
                    try:
                        line.send(b"\xc0" + frame + b"\xc0")
                    except OSError:
                        pass


if __name__ == "__main__":
    serve_modems(*json.loads(sys.argv[1]))
