#!/usr/bin/env python3
"""A gate controller: it follows its node's log, and obeys "open" and "close" commands that name the node.

    gate.py --data /var/lib/emberline/data --state gate.json -- /usr/local/bin/move-gate

The actuator is run with "open" or "close" as its last argument. It must accept the position that the gate has
already, because a kill between moving the gate and saving the cursor repeats that one move.
"""

import argparse
import dataclasses
import http.client
import json
import logging
import os
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Document = dict[str, Any]

POLL_S = 0.2
PATIENCE_S = 30
# A node that hears the mesh learns within this long that it has missed something.
SETTLE_S = 5
POSITIONS = ("open", "close")


@dataclasses.dataclass
class State:
    """All that survives a kill."""

    mesh: str | None = None
    index: int = 0  # every entry through this one has been dealt with
    new: bool = False  # it has dealt with no command yet
    owed: str | None = None  # the path of a report that the node has not yet taken
    position: str = "unknown"  # where its last move left the gate

    def save(self, path: Path) -> None:
        draft = path.with_name(path.name + ".new")
        with draft.open("w") as file:
            json.dump(dataclasses.asdict(self), file)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
        folder = os.open(path.parent, os.O_RDONLY)
        os.fsync(folder)
        os.close(folder)


class Controller:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.state = State(**json.loads(options.state.read_text())) if options.state.exists() else State()
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self.settled_since: float | None = None
        self.warned_of = 0

    def call(self, method: str, path: str) -> Iterator[Document]:
        address = json.loads((self.options.data / "api.json").read_text())
        headers = {"Authorization": f"Bearer {address['token']}"}
        request = urllib.request.Request(address["url"] + path, headers=headers, method=method)
        with self.opener.open(request, timeout=PATIENCE_S) as answer:
            yield from map(json.loads, answer)

    def has_settled(self, status: Document) -> bool:
        """Whether the node has heard the mesh for a while, and knows of nothing that it lacks."""
        behind = status["pause"] or status["entries_missing"] or status["backlog"]
        if behind or status["cut_off"] or not status["radio"]["neighbours"]:
            self.settled_since = None
            return False
        self.settled_since = self.settled_since or time.monotonic()
        return time.monotonic() - self.settled_since >= SETTLE_S

    def obey(self, entry: Document) -> str:
        """Gives the reason for a failure, or nothing."""
        position = position_in(entry)
        stale = entry["age_s"] is None or entry["age_s"] > self.options.open_within
        if entry["verdict"] != "applies" or entry["expired"] or (position == "open" and stale):
            logging.warning("entry %d: refused, as too old or with a condition not judged here", entry["index"])
            return "too old" if entry["verdict"] == "applies" else "condition not judged"
        self.state.position = "unknown"
        logging.info("entry %d: %s", entry["index"], position)
        # In a group of its own, so that giving up also ends whatever it has started.
        with subprocess.Popen([*self.options.actuator, position], start_new_session=True) as move:
            try:
                if code := move.wait(self.options.move_within):
                    return f"actuator ended with {code}"
                self.state.position = position
                return ""
            except subprocess.TimeoutExpired:
                logging.warning("entry %d: given up after %g s", entry["index"], self.options.move_within)
                return "stuck"
            finally:
                if move.poll() is None:
                    os.killpg(move.pid, signal.SIGKILL)

    def pay_report(self) -> None:
        # Every time, since a node forgets it when it restarts. Only a change goes on the air.
        list(self.call("POST", f"/v1/state?state={self.state.position}"))
        if self.state.owed:
            try:
                list(self.call("POST", self.state.owed))
            except urllib.error.HTTPError as error:
                if error.code != http.HTTPStatus.NOT_FOUND:  # a wiped node may not have the entry yet
                    raise
                return
            self.state.owed = None
            self.state.save(self.options.state)

    def step(self) -> None:
        """Reads to the end of the log, then acts on the newest command alone: it supersedes the others."""
        [status] = self.call("GET", "/v1/status")
        if self.state.mesh is None:
            self.state = State(mesh=status["mesh"], index=status["first_index"] - 1, new=not self.options.replay)
        self.pay_report()
        settled = self.has_settled(status)
        last = newest = None
        for last in self.call("GET", f"/v1/log?mesh={self.state.mesh}&from={self.state.index + 1}"):
            if status["node"] not in last["targets"] or not position_in(last) or last["verdict"] == "overridden":
                continue
            if last["authenticated"]:
                newest = last
            elif last["index"] > self.warned_of:
                self.warned_of = last["index"]
                cause = "it is forged" if last["verdict"] == "forged" else "the mesh had no authority key"
                logging.warning("entry %d: ignored, since %s", last["index"], cause)
        if newest and self.state.new and newest["before_installation"]:
            newest = None
        if last is None or last["index"] < status["delivered"]:
            return
        if newest is None:
            self.state.index = last["index"]  # unsaved: reading these again after a kill does no harm
            return
        # While the log ends in a catch-up entry, one that supersedes this command may still be on its way.
        if last["catch_up"] and not (settled and last["index"] == status["delivered"]):
            return
        reason = self.obey(newest)
        report = f"failed?reason={urllib.parse.quote(reason)}&" if reason else "done?"
        self.state.index, self.state.new = last["index"], False
        self.state.owed = f"/v1/log/{newest['index']}/{report}mesh={self.state.mesh}"
        self.state.save(self.options.state)
        self.pay_report()

    def run(self) -> None:
        while True:
            try:
                self.step()
            except urllib.error.HTTPError as error:
                if error.code in (http.HTTPStatus.CONFLICT, http.HTTPStatus.GONE):
                    sys.exit(f"gate: {json.load(error)['message']}; remove {self.options.state} to start afresh")
                self.note_outage(error)
            except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
                self.note_outage(error)
            time.sleep(POLL_S)

    def note_outage(self, error: Exception) -> None:
        logging.warning("trying again: %s", error)
        self.settled_since = None
        time.sleep(1)


def position_in(entry: Document) -> str:
    """The command's first word if it is a position, as in "close gate 7"; otherwise empty."""
    word = str(entry["text"]).strip().lower().partition(" ")[0]
    return word if word in POSITIONS else ""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--data", type=Path, required=True, help="the node's data folder")
    parser.add_argument("--state", type=Path, required=True, help="where this controller keeps its cursor")
    parser.add_argument("--open-within", type=float, default=60, metavar="SECONDS",
                        help='refuse an "open" older than this, or of unknown age (default: %(default)s)')
    parser.add_argument("--move-within", type=float, default=30, metavar="SECONDS",
                        help="kill an actuator that takes longer, and report that it failed (default: %(default)s)")
    parser.add_argument("--replay", action="store_true",
                        help="with no state yet, obey the newest command even if it is older than this unit")
    parser.add_argument("actuator", nargs="+", help="the program that moves the gate")
    logging.basicConfig(level=logging.INFO, format="gate: %(message)s")
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))  # so that a move under way ends too
    Controller(parser.parse_args()).run()


if __name__ == "__main__":
    main()
