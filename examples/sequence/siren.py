#!/usr/bin/env python3
"""Sounds a siren at its place in a sequence: "sound siren-4=5 siren-5=8" gives seconds after the entry's stamp.

    siren.py --data /var/lib/emberline/data --state siren.json -- /usr/local/bin/sound-horn
"""

import argparse
import http.client
import json
import logging
import os
import re
import subprocess
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any

Document = dict[str, Any]

POLL_S = 0.05
PATIENCE_S = 30


class Siren:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        # The mesh, the last entry dealt with, and what the node has yet to be told of it.
        self.state: Document = json.loads(options.state.read_text()) if options.state.exists() else {"index": 0}

    def call(self, method: str, path: str, **query: object) -> list[Document]:
        address = json.loads((self.options.data / "api.json").read_text())
        request = urllib.request.Request(f"{address['url']}{path}?{urllib.parse.urlencode(query)}", method=method,
                                         headers={"Authorization": f"Bearer {address['token']}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=PATIENCE_S) as answer:
            return [json.loads(line) for line in answer]

    def save(self, **changes: object) -> None:
        self.state.update(changes)
        draft = self.options.state.with_suffix(".new")
        with draft.open("w") as file:
            json.dump(self.state, file)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(self.options.state)

    def pay_report(self) -> None:
        if owed := self.state.get("owed"):
            outcome, reason = ("done", {}) if owed == "done" else ("failed", {"reason": owed})
            try:
                self.call("POST", f"/v1/log/{self.state['index']}/{outcome}", mesh=self.state["mesh"], **reason)
            except urllib.error.HTTPError as refusal:
                if refusal.code != http.HTTPStatus.CONFLICT:  # an earlier report stands
                    raise
            self.save(owed=None)

    def sound(self) -> str:
        try:
            return "done" if subprocess.run(self.options.horn, timeout=PATIENCE_S).returncode == 0 else "horn failed"
        except subprocess.TimeoutExpired:
            return "horn stuck"

    def step(self) -> None:
        """Heeds only the newest command to this unit, so a later one calls a sequence off."""
        self.pay_report()
        [status] = self.call("GET", "/v1/status")
        mesh = self.state.get("mesh", status["mesh"])
        entries = self.call("GET", "/v1/log", mesh=mesh, target=status["node"], **{"from": max(
            self.state["index"] + 1, status["first_index"])})
        entries = [entry for entry in entries if entry["verdict"] == "applies" and entry["authenticated"]]
        if not entries or status["mesh_time"] is None:
            return
        entry = entries[-1]
        own_part = re.match(rf"sound\b.* {re.escape(status['name'] or str(status['node']))}=(\d+(\.\d+)?)( |$)",
                            entry["text"], re.IGNORECASE)
        if not own_part:
            self.save(mesh=mesh, index=entry["index"])
            return
        late_s = (status["mesh_time"] - entry["stamp"]) * status["stamp_s"] - float(own_part[1])
        # Mesh time stands still while the whole field is off. An entry with a known age has seen no such spell.
        if entry["age_s"] is None:
            self.save(mesh=mesh, index=entry["index"], owed="time unknown")
        elif late_s > self.options.within or entry["expired"]:
            self.save(mesh=mesh, index=entry["index"], owed="too late")
        elif late_s >= 0:
            self.save(mesh=mesh, index=entry["index"], owed="interrupted")  # so that a kill cannot sound it twice
            logging.info("entry %d: sounding, %.2f s after its time", entry["index"], late_s)
            self.save(owed=self.sound())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--data", type=Path, required=True, help="the node's data folder")
    parser.add_argument("--state", type=Path, required=True, help="where this program keeps its cursor")
    parser.add_argument("--within", type=float, default=2, metavar="SECONDS",
                        help="stay silent if its time is further past than this (default: %(default)s)")
    parser.add_argument("horn", nargs="+", help="the program that sounds the siren")
    logging.basicConfig(level=logging.INFO, format="siren: %(message)s")
    siren = Siren(parser.parse_args())
    while True:
        try:
            siren.step()
            time.sleep(POLL_S)
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            logging.warning("trying again: %s", error)
            time.sleep(1)


if __name__ == "__main__":
    main()
