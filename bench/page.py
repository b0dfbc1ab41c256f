#!/usr/bin/python3
"""How quick the console's page and its routes are, with a large roster.

example: bench/page.py --units 3000

Only the founders run, so the routes are timed on real rows of silent units. For the page, their states and links
are then made up in the browser: a tenth of the units are gates, and one unit in a hundred is silent.
"""

import argparse
import contextlib
import json
import math
import os
import shutil
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
REPEATS = 9
MADE_UP = """const real = window.fetch, [count, side] = %s;
    const near = [1, 2, side - 1, side, side + 1, 2 * side];
    const sound = Array.from({ length: count }, (_, at) => near.map((step) => [at + 1, at + 1 + step])).flat()
      .filter(([, other]) => other <= count);
    window.fetch = async (path, options) => {
      if (path === "v1/links") {
        return Response.json({ under_way: false, age_s: 1, single_points: [], apart: [], weak: [], sound });
      }
      const answer = await real(path, options);
      const change = (unit) => ({ ...unit, heard: unit.node %% 100 !== 37, heard_age_s: 9, state_age_s: 9,
        state: unit.kind && "close", last_command: { ...unit.last_command, receipt: "done" } });
      return !path.startsWith("v1/nodes") ? answer : new Response((await answer.text()).trim().split("\\n")
        .map((line) => JSON.stringify(change(JSON.parse(line)))).join("\\n"));
    };"""
UNTIL_PAINTED = """const [selector, done] = arguments, began = performance.now();
    document.querySelector(selector).click();
    requestAnimationFrame(() => setTimeout(() => done(performance.now() - began)));"""


@contextlib.contextmanager
def console_of(program: Path, folder: Path, units: int, side: int) -> Iterator[dict[str, str]]:
    rows = (f"{at + 1},unit-{at + 1},{'console' if at == 0 else 'gate' if at % 10 == 6 else 'relay'},"
            f"all;band-{at // side // 5},{38 + at // side / 400},{-122 + at % side / 300}\n" for at in range(units))
    (folder / "site.csv").write_text("id,name,type,zone,latitude,longitude\n" + "".join(rows))
    subprocess.run([program, "provision", "site.csv", "--out", "bundles"], cwd=folder, check=True, capture_output=True)
    ids = sorted({1, *(int(entry.parent.name) for entry in folder.glob("bundles/*/founder-entry"))})
    (folder / "yard.csv").write_text("id,role,x_m,y_m\n" + "".join(
        f"{node},{'console' if node == 1 else 'relay'},{place},0\n" for place, node in enumerate(ids)))
    (folder / "yard.toml").write_text('radio = {range_m = 500, loss = 0.1}\nfield = {nodes = "yard.csv"}\n')
    with contextlib.ExitStack() as stack:
        def start(*arguments: str) -> Any:
            process = stack.enter_context(subprocess.Popen([program, *arguments, "--listen", "127.0.0.1:0", "--json"],
                                                           cwd=folder, stdout=subprocess.PIPE,
                                                           stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
            assert process.stdout
            return json.loads(process.stdout.readline())

        medium = start("medium", "yard.toml", "--key", "key")["listening"]
        for node in ids:
            start("node", "--bundle", f"bundles/{node}", "--data", f"data/{node}", "--medium", medium,
                  "--medium-key", "key")
        subprocess.run([program, "send", "close", "--to", "zone:all", "--expiry", "never", "--timeout", "200",
                        "--data", "data/1"], cwd=folder, check=True, capture_output=True)
        yield json.loads((folder / "data/1/api.json").read_text())


def tell(what: str, times_ms: list[float]) -> None:
    print(f"{what}: median {statistics.median(times_ms):.0f} ms, worst {max(times_ms):.0f} ms")


def time_routes(console: dict[str, str]) -> None:
    def fetch(path: str) -> float:
        began = time.perf_counter()
        DIRECT.open(urllib.request.Request(console["url"] + path,
                                           headers={"Authorization": f"Bearer {console['token']}"})).read()
        return 1000 * (time.perf_counter() - began)

    for path in "/v1/nodes?stale", "/v1/nodes.geojson?stale":
        tell(path, [fetch(path) for _ in range(REPEATS)])


@contextlib.contextmanager
def phone(folder: Path) -> Iterator[Any]:
    flags: Any = webdriver.ChromeOptions()
    flags.binary_location = shutil.which("chromium") or ""
    for flag in ["headless", "disable-gpu", "disable-background-networking", "disable-component-update",
                 "disable-dev-shm-usage", f"user-data-dir={folder}/chromium"] + ["no-sandbox"] * (os.geteuid() == 0):
        flags.add_argument(f"--{flag}")
    browser: Any = webdriver.Chrome(service=Service(shutil.which("chromedriver") or ""), options=flags)
    with browser:
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                {"width": 360, "height": 740, "deviceScaleFactor": 2, "mobile": True})
        yield browser


def time_page(console: dict[str, str], folder: Path, options: argparse.Namespace, side: int) -> None:
    with phone(folder) as browser:
        browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": MADE_UP % [options.units, side]})
        browser.execute_cdp_cmd("Emulation.setCPUThrottlingRate", {"rate": options.slower})

        def load() -> float:
            browser.get("about:blank")
            browser.get(f"{console['url']}/#token={console['token']}")
            return float(browser.execute_async_script("""const look = () => document.querySelector(".unit")
                ? setTimeout(() => arguments[0](performance.now())) : requestAnimationFrame(look); look()"""))

        tell("from the link to the map", [load() for _ in range(REPEATS)])
        for what, selector in ("a tap on a unit", ".unit"), ("a tap on a zone", ".zone[value=band-0]"):
            tell(what, [browser.execute_async_script(UNTIL_PAINTED, selector) for _ in range(REPEATS + 1)])
        browser.execute_script("document.getElementById('whole-field').click()")
        browser.execute_cdp_cmd("Performance.enable", {})
        time.sleep(10)
        metrics = {each["name"]: each["value"]
                   for each in browser.execute_cdp_cmd("Performance.getMetrics", {})["metrics"]}
        print(f"left open: busy {10 * metrics['TaskDuration']:.0f}% of the time")
        if options.picture:
            browser.save_screenshot(options.picture)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=Path(__file__).parent.parent / "build/release/emberline")
    parser.add_argument("--units", type=int, default=3000)
    parser.add_argument("--slower", type=float, default=1, help="slow the browser so many times, as for a phone")
    parser.add_argument("--picture", help="save the screen in this PNG file")
    options = parser.parse_args()
    side = math.isqrt(options.units)
    with (tempfile.TemporaryDirectory() as folder,
          console_of(options.program.resolve(), Path(folder), options.units, side) as console):
        time_routes(console)
        time_page(console, Path(folder), options, side)


if __name__ == "__main__":
    main()
