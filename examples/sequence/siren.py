#!/usr/bin/env python3
"""Sounds a siren at its place in a sequence: "sound siren-4=5 siren-5=8" gives seconds after the entry's stamp.

    siren.py --data /var/lib/emberline/data --state siren.json -- /usr/local/bin/sound-horn
"""

import argparse
import base64
import http.client
import json
import logging
import os
import re
import subprocess
import time
import unicodedata
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any

Document = dict[str, Any]

POLL_S = 0.05
PATIENCE_S = 30
DOUBT_S = 0.5  # for a node to judge an expiry. After that, a newer command may have come
# A name runs from the last time to its "=". A comma before a digit may be a decimal one, and is not understood.
TURN = re.compile(r"([^=]+)=\s*([0-9]+(?:\.[0-9]+)?)(?!,[0-9])(?:[\s,;]+|$)")


def plain(name: str) -> str:
    return re.sub(r"[\s_-]+", "-", unicodedata.normalize("NFKC", name).casefold().strip())


def own_time(turns: str, status: Document) -> float | None:
    """None unless the whole sequence is understood, and gives this siren exactly one time."""
    names = {str(status["node"]), plain(status["name"] or str(status["node"]))}
    times = [float(seconds) for name, seconds in TURN.findall(turns) if plain(name) in names]
    return times[0] if len(times) == 1 and not TURN.sub("", turns) else None


class Siren:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        # The mesh, the last entry dealt with and its hash, and what the node has yet to be told of it. "timely" is
        # the hash of an entry that came before its expiry; earlier releases saved its index.
        self.state: Document = json.loads(options.state.read_text()) if options.state.exists() else {"index": 0}

    def call(self, method: str, path: str, patience_s: float = PATIENCE_S, **query: object) -> list[Document]:
        address = json.loads((self.options.data / "api.json").read_text())
        request = urllib.request.Request(f"{address['url']}{path}?{urllib.parse.urlencode(query)}", method=method,
                                         headers={"Authorization": f"Bearer {address['token']}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=patience_s) as answer:
            return [json.loads(line) for line in answer.read().splitlines()]  # only read() notices a cut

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
            proof = {"hash": self.state["hash"]} if self.state.get("hash") else {}
            try:
                self.call("POST", f"/v1/log/{self.state['index']}/{outcome}", mesh=self.state["mesh"], **reason,
                          **proof)
            except urllib.error.HTTPError as refusal:
                if refusal.code != http.HTTPStatus.CONFLICT:  # otherwise a report stands, or the entry is gone
                    return
            self.save(owed=None)

    def sound(self) -> str:
        try:
            return "done" if subprocess.run(self.options.horn, timeout=PATIENCE_S).returncode == 0 else "horn failed"
        except subprocess.TimeoutExpired:
            return "horn stuck"
        except OSError:
            return "horn failed"

    def start_over(self) -> None:
        logging.warning("entry %d was of a history that the node has given up", self.state["index"])
        self.save(index=0, hash=None, owed=None, timely=None, rewound=True)

    def read_on(self, status: Document, with_last: bool) -> list[Document]:
        """The commands to a node that has caught up, and so has all that it ever had."""
        if self.state["index"] > status["delivered"] and self.state["mesh"] == status["mesh"]:
            self.start_over()
        # A stale read does not wait for a node that lacks the time, and may call any entry with an expiry `expired`.
        query = {"mesh": self.state["mesh"], "stale": "true"}
        if not self.state.get("hash") and self.state["index"] >= status["first_index"]:  # from an earlier release
            for entry in self.call("GET", "/v1/log", limit=1, **query, **{"from": self.state["index"]}):
                self.save(hash=entry["hash"])
        query["from"] = max(self.state["index"] + (0 if with_last else 1), status["first_index"])
        if self.state.get("hash") and query["from"] == self.state["index"] + 1:
            query["after_hash"] = self.state["hash"]
        try:
            return self.call("GET", "/v1/log", target=status["node"], **query)
        except urllib.error.HTTPError as refusal:
            if refusal.code != http.HTTPStatus.CONFLICT or json.load(refusal)["error"] != "other_history":
                raise
        self.start_over()
        return []

    def look(self, with_last: bool = False) -> tuple[Document, Document | None]:
        """The node's status, and the newest command to it. Any later one calls a sequence off."""
        [status] = self.call("GET", "/v1/status")
        self.state.setdefault("mesh", status["mesh"])
        # What the node has yet to fetch or to save may call this one off. A busy one always has something newer.
        known, deadline = status["newest_index"], time.monotonic() + self.options.within
        while status["delivered"] < known and time.monotonic() < deadline:
            time.sleep(POLL_S)
            [status] = self.call("GET", "/v1/status")
        if status["delivered"] < known or status["entries_missing"] or not status["caught_up"]:
            return status, None
        entries = self.read_on(status, with_last)
        entries = [entry for entry in entries if entry["verdict"] == "applies" and entry["authenticated"]]
        if entries and (last := entries[-1])["expired"] and self.state.get("timely") != last["hash"]:
            again = self.call("GET", "/v1/log", patience_s=DOUBT_S, limit=1, **{"from": last["index"]})
            entries = [entry for entry in again if entry["hash"] == last["hash"]]
        [status] = self.call("GET", "/v1/status") if entries else [status]  # the time, after a read that took some
        return status, entries[-1] if entries and status["mesh_time"] is not None else None

    def judge(self, status: Document, entry: Document, turn_s: float) -> str:
        """Gives "wait", "now", or the reason to stay silent."""
        late_s = (status["mesh_time"] - entry["stamp"]) * status["stamp_s"] - turn_s
        # Mesh time stands still while the whole field is off. An entry with a known age has seen no such spell.
        if entry["age_s"] is None:
            return "time unknown"
        was_timely = self.state.get("timely") in (entry["hash"], entry["index"])
        if late_s > self.options.within or (entry["expired"] and not was_timely):
            return "too late"
        return "now" if late_s >= 0 else "wait"

    def step(self) -> None:
        self.pay_report()
        status, entry = self.look()
        if entry is None:
            return
        index, name = entry["index"], entry["hash"]
        may_be_answered = self.state.get("rewound") and entry["before_installation"]
        text = base64.b64decode(entry["payload_base64"]).decode("utf-8-sig", "replace")
        if not (sequence := re.fullmatch(r"\s*sound\b[:\s]*(.*)", text, re.IGNORECASE | re.DOTALL)):
            self.save(index=index, hash=name, owed=None)
        elif (turn_s := own_time(sequence[1], status)) is None:
            self.save(index=index, hash=name, owed="no time for this siren")
        elif (verdict := self.judge(status, entry, turn_s)) == "now":
            self.save(index=index, hash=name, timely=name, owed="interrupted")  # so that a kill cannot sound it twice
            status, entry = self.look(with_last=True)  # a card can take seconds
            verdict = self.judge(status, entry, turn_s) if entry and entry["hash"] == name else "interrupted"
            logging.info("entry %d: %s", index, verdict)
            if self.state["hash"] == name:
                self.save(owed=self.sound() if verdict == "now" else verdict)
        elif verdict != "wait":
            self.save(index=index, hash=name, owed=None if may_be_answered else verdict)
        elif self.state.get("timely") != name:
            self.save(timely=name)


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
