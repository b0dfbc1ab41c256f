#!/usr/bin/python3
"""How long a crew's jobs take through the CLI, the API and the page.

example: bench/crew.py --units 600
         bench/crew.py --units 20 --entries 1000000

It runs real nodes in real time, so 600 need about four cores. The field has the brief's density, links lose a fifth
of the frames, and each of three zones has three sirens and two gates under `emberline act`. Each job is timed at
its console, from the request or the first tap until the last unit or crew has confirmed it.
"""

import argparse
import json
import math
import random
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.live import LiveMesh, wait_until
from page import phone

BASE, TRUCK = 1, 2
ZONES = "canyon", "ridge", "town"
ACTUATORS = {3 + place: ("siren" if place % 5 < 3 else "gate", ZONES[place // 5]) for place in range(15)}
ACTS = {"gate": "--actions open,close --safe close", "siren": "--actions sound,stop --safe stop --once"}
PLAN = "plan,to,action,start_s\n" + "".join(
    f"evacuate,zone:{zone},{action},\n" for zone in ZONES for action in ("sound", "close"))


def roster(units: int, rng: random.Random) -> str:
    step = 277
    places = sorted(((step * (i + j % 2 / 2), step * 0.866 * j) for i in range(-40, 41) for j in range(-40, 41)),
                    key=lambda place: math.hypot(*place))[:units]
    rng.shuffle(places)
    labels = {BASE: ("console", ""), TRUCK: ("console", ""), **ACTUATORS}
    return "id,kind,zone,x_m,y_m\n" + "".join(
        f"{node},{','.join(labels.get(node, ('relay', '')))},{rng.gauss(x, 40):.0f},{rng.gauss(y, 40):.0f}\n"
        for node, (x, y) in enumerate(places, 1))


def inherit(mesh: LiveMesh, options: argparse.Namespace) -> None:
    """The entries are made up. The consoles and one gate take them over, and the rest start at the present."""
    mesh.run("provision", "nodes.csv", "--out", "old")
    subprocess.run([options.filler, "fill", "old-data", "--entries", str(options.entries), "--bundle", "old/1"],
                   cwd=mesh.folder, check=True, capture_output=True)
    old = ["--data", "old-data", "--bundle", "old/1"]
    old_mesh = json.loads(mesh.run("log", *old, "--limit", 1, "--json"))["mesh"]
    mesh.run("successor", "nodes.csv", *old, "--out", "bundles", "--abandon-mesh", old_mesh,
             "--not-founders", ",".join(map(str, range(4, options.units + 1))))
    shutil.rmtree(mesh.folder / "old-data")
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda node: mesh.run("log", "import", "bundles/inherited-log.jsonl", "--bundle",
                                            f"bundles/{node}", "--data", mesh.data(node)), (1, 2, 3)))
    (mesh.folder / "bundles/inherited-log.jsonl").unlink()


class Jobs:
    """Each method does one job in one `way`. The other truck answers through the API."""

    def __init__(self, mesh: LiveMesh, browser: Any) -> None:
        self.mesh, self.browser, self.sectors = mesh, browser, 0

    def lines(self, node: int, path: str, **query: object) -> list[Any]:
        return [json.loads(line) for line in self.mesh.call(node, "GET", path, None, **query).splitlines()]

    def cli(self, *words: object) -> None:
        self.mesh.run(*words, "--data", self.mesh.data(BASE))

    def tap(self, *selectors: str) -> None:
        for selector in selectors:
            until(lambda: self.browser.execute_script("""const found = document.querySelector(arguments[0]);
                return found?.checkVisibility() && !found.disabled && (found.click(), true)""", selector))

    def type(self, field: str, text: str) -> None:
        self.browser.execute_script("document.getElementById(arguments[0]).value = arguments[1]", field, text)

    def see(self, selector: str, text: str, is_there: bool = True) -> None:
        until(lambda: is_there == self.browser.execute_script(
            "return Boolean(document.querySelector(arguments[0])?.innerText.includes(arguments[1]))", selector, text))

    def post_run(self, path: str, state: str, **query: object) -> None:
        run = json.loads(self.mesh.call(BASE, "POST", path, None, **query))["id"]
        until(lambda: self.lines(BASE, "/v1/runs", id=run)[0]["state"] == state)

    def evacuate(self, way: str) -> None:
        if way == "page":
            self.tap("#plan-buttons button", "#yes")
            self.see("#runs h2", "evacuate\ndone")
        elif way == "CLI":
            self.cli("run", "evacuate")
        else:
            self.post_run("/v1/runs", "done", plan="evacuate")

    def call_off(self, way: str) -> None:
        if way == "page":
            self.tap("#runs [data-means='Call off']")
            self.see("#runs h2", "called off")
        elif way == "CLI":
            self.cli("run", "--call-off")
        else:
            self.post_run("/v1/runs/call-off", "called off", id=self.lines(BASE, "/v1/runs")[0]["id"])

    def test(self, way: str) -> None:
        if way == "page":
            self.tap("#zones [value=town]", "#test")
            self.see("#runs h2", "test\ndone")
            self.tap("#unchoose")
        elif way == "CLI":
            self.cli("test", "--to", "zone:town")
        else:
            self.post_run("/v1/runs", "done", test="zone:town")

    def hand_over(self, way: str) -> None:
        """Take, offer and accept."""
        self.sectors += 1
        name = f"sector-{self.sectors}"
        if way == "page":
            self.type("sector-name", name)
            self.tap("#new-sector button", "#yes", f"#sector-rows [value={name}][data-means^=offer]")
            self.type("answer", str(TRUCK))
            self.tap("#yes")
        elif way == "CLI":
            self.cli("sector", "take", name)
            self.cli("sector", "offer", name, "--to", TRUCK)
        else:
            self.mesh.call(BASE, "POST", "/v1/sectors", None, step="take", sector=name)
            self.mesh.call(BASE, "POST", "/v1/sectors", None, step="offer", sector=name, to=TRUCK)
        until(lambda: any(each["offered_to"] for each in self.lines(TRUCK, "/v1/sectors")))
        self.mesh.call(TRUCK, "POST", "/v1/sectors", None, step="accept", sector=name)

    def warn(self, way: str) -> None:
        def press_seen() -> None:
            until(lambda: self.lines(TRUCK, "/v1/warnings"))
            self.mesh.call(TRUCK, "POST", f"/v1/log/{self.lines(TRUCK, '/v1/warnings')[0]['cursor']}/done")

        with ThreadPoolExecutor() as pool:
            seen = pool.submit(press_seen)
            if way == "page":
                self.type("warn-text", "leave now")
                self.tap("#warn button")
                self.see("#recent", "Seen by")
            elif way == "CLI":
                self.cli("warn", "leave now")
            else:
                self.mesh.call(BASE, "POST", "/v1/commands", b"leave now", topic="message", urgent="true",
                               wait="confirmed")
            seen.result()


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit("a job was not confirmed within two minutes")
        time.sleep(0.05)


def seconds_of(job: Callable[..., object], *arguments: object) -> float:
    began = time.monotonic()
    job(*arguments)
    return time.monotonic() - began


def measure(mesh: LiveMesh, options: argparse.Namespace) -> None:
    (mesh.folder / "plans.csv").write_text(PLAN)
    mesh.start_medium(loss=0.2)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda node: mesh.start(node, "--plans", "plans.csv"), range(1, options.units + 1)))
    for node in range(4, options.units + 1) if options.entries else ():
        mesh.call(node, "POST", "/v1/start-at-present")
    mesh.wait_until_whole()
    wait_until(lambda: mesh.status(BASE)["delivered"] >= options.entries, "the console has checked its import")
    for node, (kind, _) in ACTUATORS.items():
        mesh.spawn(f"act-{node}", "act", kind, *ACTS[kind].split(), "--test", "true", "--data", mesh.data(node), "--",
                   "true")
    with phone(mesh.folder) as browser:
        jobs = Jobs(mesh, browser)
        jobs.test("API")  # a console's first command waits for its admission
        for way in "API", "CLI", "page":
            if way == "page":  # it calls a census, which the others are spared
                address = json.loads((mesh.data(BASE) / "api.json").read_text())
                browser.get(f"{address['url']}/#token={address['token']}")
                jobs.tap("#show-crews")
            every = jobs.evacuate, jobs.call_off, jobs.test, jobs.hand_over, jobs.warn
            times = [[seconds_of(job, way) for job in every] for _ in range(options.repeats)]
            print(f"{way}: " + ", ".join(f"{job.__name__} {statistics.median(own):.1f} s (worst {max(own):.1f})"
                                         for job, own in zip(every, zip(*times))), flush=True)
    mesh.stop(TRUCK)
    mesh.start(TRUCK)
    wait_until(lambda: mesh.status(TRUCK)["caught_up"], "the truck is back")
    for path in "/v1/runs", "/v1/sectors", "/v1/warnings":
        first, *later = (1000 * seconds_of(jobs.lines, TRUCK, path) for _ in range(10))
        print(f"{path}: {first:.0f} ms after a restart, and then {statistics.median(later):.0f} ms")


def main() -> None:
    build = Path(__file__).resolve().parent.parent / "build/release"
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=build / "emberline")
    parser.add_argument("--filler", type=Path, default=build / "emberline-long-log")
    parser.add_argument("--units", type=int, default=20)
    parser.add_argument("--entries", type=int, default=0, help="in the consoles' logs beforehand")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--host", default="127.0.0.1")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        mesh = LiveMesh(options.program.resolve(), Path(folder), options.host)
        (mesh.folder / "nodes.csv").write_text(roster(options.units, random.Random(options.seed)))
        if options.entries:
            inherit(mesh, options)
        with mesh:
            measure(mesh, options)


if __name__ == "__main__":
    main()
