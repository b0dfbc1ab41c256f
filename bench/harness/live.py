"""Real node processes around one `emberline medium`, on a loopback address."""

import http.client
import json
import subprocess
import time
import urllib.parse
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness.processes import numbers_in

PATIENCE_S = 900


def wait_until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"gave up waiting until {what}")
        time.sleep(0.2)


class LiveMesh:
    """The folder has `nodes.csv`, and gets `bundles` unless it has them. Leaving a `with` ends every process."""

    def __init__(self, program: Path, folder: Path, host: str) -> None:
        self.program, self.folder, self.host = program, folder, host
        self.processes: dict[int | str, subprocess.Popen[str]] = {}
        self.ports: dict[int, int] = {}
        self.medium = ""

    def __enter__(self) -> "LiveMesh":
        if not (self.folder / "bundles").exists():
            self.run("provision", "nodes.csv", "--out", "bundles")
        return self

    def __exit__(self, *_: object) -> None:
        for name in list(self.processes):
            self.stop(name)

    def run(self, *arguments: object) -> str:
        return subprocess.run([self.program, *map(str, arguments)], cwd=self.folder, check=True, text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout

    def spawn(self, name: int | str, *arguments: object) -> subprocess.Popen[str]:
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen([self.program, *map(str, arguments)], cwd=self.folder, text=True,
                                                    stdout=subprocess.PIPE, stderr=log)
        return self.processes[name]

    def greeting_of(self, name: int | str, *arguments: object) -> Any:
        output = self.spawn(name, *arguments, "--json").stdout
        assert output
        return json.loads(output.readline())

    def start_medium(self, loss: float, speed: float = 1) -> None:
        (self.folder / "scenario.toml").write_text(
            f'seed = 1\nwarmup_s = 0\nduration_s = 1000000\n[radio]\nrange_m = 540\nloss = {loss}\n'
            '[field]\nnodes = "nodes.csv"\n')
        self.medium = self.greeting_of("medium", "medium", "scenario.toml", "--key", "medium.key", "--speed", speed,
                                       "--listen", f"{self.host}:0")["listening"]

    def data(self, node: int) -> Path:
        return self.folder / "data" / str(node)

    def start(self, node: int, *options: str) -> None:
        url = self.greeting_of(node, "node", "--bundle", f"bundles/{node}", "--data", self.data(node), "--listen",
                               f"{self.host}:0", "--medium", self.medium, "--medium-key", "medium.key", *options)["url"]
        self.ports[node] = int(url.rsplit(":", 1)[1])

    def stop(self, name: int | str) -> None:
        process = self.processes.pop(name)
        process.terminate()
        process.communicate()

    def call(self, node: int, method: str, path: str, body: bytes | None = None, **query: object) -> str:
        token = (self.folder / "bundles" / str(node) / "api-token").read_text().strip()
        connection = http.client.HTTPConnection(self.host, self.ports[node], timeout=PATIENCE_S)
        try:
            connection.request(method, f"{path}?{urllib.parse.urlencode(query)}", body,
                               {"Authorization": f"Bearer {token}"})
            answer = connection.getresponse()
            text = answer.read().decode()
        finally:
            connection.close()
        if answer.status != http.HTTPStatus.OK:
            raise RuntimeError(f"node {node} answered {answer.status}: {text}")
        return text

    def send(self, console: int, payload: bytes, **query: object) -> None:
        self.call(console, "POST", "/v1/commands", payload, retry_key=uuid.uuid4(), first_try="true",
                  expiry_s="never", timeout_s=PATIENCE_S, **query)

    def status(self, node: int) -> Any:
        return json.loads(self.call(node, "GET", "/v1/status"))

    def metrics(self, node: int) -> dict[str, float]:
        return numbers_in(self.call(node, "GET", "/metrics").replace("emberline_", ""))

    def memory_mb(self, name: int | str, kind: str) -> float:
        """`kind` is a line of the process's status, such as RssAnon or VmHWM."""
        return numbers_in(Path(f"/proc/{self.processes[name].pid}/status").read_text())[kind] * 1024 / 1e6

    def wait_until_whole(self) -> None:
        def is_whole(status: Any) -> bool:
            return status["caught_up"] and not status["pause"] and (status["source"] or status["role"] == "relay")

        wait_until(lambda: all(is_whole(self.status(node)) for node in self.ports), "the order works")
