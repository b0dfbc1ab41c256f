#!/usr/bin/env python3
"""A gate controller: it follows its node's log, and obeys "open" and "close" commands that name the node.

    gate.py --data /var/lib/emberline/data --state gate.json -- /usr/local/bin/move-gate

The actuator is run with "open" or "close" as its last argument. It must accept the position that the gate has
already, because a kill between moving the gate and saving the cursor repeats that one move.
"""

import argparse
import base64
import contextlib
import ctypes
import dataclasses
import http.client
import json
import logging
import math
import os
import resource
import select
import signal
import socket
import subprocess
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import zlib
from pathlib import Path
from typing import Any

Document = dict[str, Any]

POLL_S = 0.2
PATIENCE_S = 30
DOUBT_S = 1  # for a node to judge an expiry or an age. After that, a newer command may have come
DOUBT_HELD_S = 60  # twice what a node needs that hears the mesh
REPORTING_S = 2  # at a stretch, since each report waits for the card, and a command may have come
REORDER_S = 30  # an entry may have been stamped this long before one that it follows
# A node that hears the mesh learns within this long that it has missed something.
SETTLE_S = 5
CLOSE_HELD_S = 20  # at most, since a node that is paused or cut off may never learn more
GIVEN_DOUBT_S = 5  # the time at which a command was given may be off by this much
WAIT_UNKNOWN = 255
POSITIONS = ("open", "close")
UNJUDGED = "cannot tell if it applies"
# Linux ignores this limit, and every process inherits it. Its value marks an actuator, in case its keeper is killed.
RLIMIT_LOCKS = 10
PR_SET_CHILD_SUBREAPER = 36
REAP_S = 0.02
KILL_S = 5  # what runs as another user never ends
PAGE = 256  # entries. Only a short read shows the log as it is now
# One flood holds this many reports and reasons. More would hold up the report on the newest command.
OWED_MAX = 64
REASONS_MAX = 15
TRAIL_MAX = 64


@dataclasses.dataclass
class State:
    """All that survives a kill."""

    mesh: str | None = None
    index: int = 0  # every entry through this one has been dealt with
    hash: str | None = None  # of that entry
    trail: list[tuple[int, str]] = dataclasses.field(default_factory=list)  # earlier cursors, to go back to
    new: bool = False  # it has dealt with no command that is surely younger than its unit
    rewound: bool = False  # likewise, since its node gave up a history that it had followed
    owed: str | None = None  # the paths of reports that the node has not yet taken, a line each
    position: str = "unknown"  # where its last move left the gate

    def rewind(self) -> None:
        """Goes back to the last cursor before this one, which may be from before the two histories parted."""
        self.trail = [cursor for cursor in self.trail if cursor[0] < self.index]
        self.index, self.hash = self.trail[-1] if self.trail else (0, None)
        self.new, self.rewound = False, True
        owed = [path for path in (self.owed or "").split() if int(path.split("/")[3]) <= self.index]
        self.owed = "\n".join(owed) or None

    def extend_trail(self) -> None:
        if self.hash and not (self.trail and self.trail[-1][0] == self.index):
            self.trail = [*self.trail, (self.index, self.hash)][-TRAIL_MAX:]

    def save(self, path: Path) -> None:
        self.extend_trail()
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
        self.mark = str(options.state.resolve())
        self.settled_since: float | None = None
        self.close_held_since: float | None = None
        self.undated: str | None = None  # the hash of an "open" that was last read with no age
        self.surely_expired: set[str] = set()  # or taken to be: the hashes of entries past the cursor
        self.doubted_since: dict[str, float] = {}  # likewise
        self.dated: tuple[int, float] | None = None  # an index, and the `uptime()` after which it was stamped
        # A move that was cut short left nothing in the state. Only its command, still ahead in the log, shows it.
        self.has_read_to_end = False

    def call(self, method: str, path: str, patience_s: float = PATIENCE_S) -> list[Document]:
        address = json.loads((self.options.data / "api.json").read_text())
        headers = {"Authorization": f"Bearer {address['token']}"}
        request = urllib.request.Request(address["url"] + path, headers=headers, method=method)
        with self.opener.open(request, timeout=patience_s) as answer:
            return [json.loads(line) for line in answer.read().splitlines()]  # only read() notices a cut

    def read(self, after: int, after_hash: str | None, limit: int) -> list[Document]:
        """It does not wait for a node that lacks the time, which then calls any entry with an expiry `expired`."""
        proof = f"&after_hash={after_hash}" if after_hash else ""
        return self.call("GET", f"/v1/log?mesh={self.state.mesh}&from={after + 1}&limit={limit}&stale{proof}")

    def try_judging(self, entry: Document) -> bool:
        """False if the node cannot tell yet how old it is or whether it has expired, which is no outage."""
        path = f"/v1/log?mesh={self.state.mesh}&from={entry['index']}&limit=1"
        try:
            entry.update(same_entry(entry, self.call("GET", path, patience_s=DOUBT_S)))
        except TimeoutError:
            return False
        except urllib.error.HTTPError as refusal:
            if refusal.code != http.HTTPStatus.SERVICE_UNAVAILABLE:
                raise
            return False
        return True

    def is_timely_close(self, entry: Document, slowdown: int) -> bool:
        """Whether this program has seen an earlier entry so lately that the expiry cannot have passed."""
        if position_in(entry) != "close" or not self.dated or self.dated[0] >= entry["index"]:
            return False
        return bool(uptime() - self.dated[1] + REORDER_S * slowdown < entry["expires_after_s"])

    def settle_expiries(self, moves: list[Document], slowdown: int) -> list[Document]:
        """Makes sure of those that come after the last move that holds, since earlier ones are superseded anyway.
        Gives those that are in doubt, and still worth waiting for."""
        doubted: list[Document] = []
        for entry in reversed(moves):
            is_last_open = entry is moves[-1] and position_in(entry) == "open"
            needs_age = entry["age_s"] is None and (is_last_open or entry["expires_after_s"])
            if (entry["expired"] or needs_age) and entry["hash"] not in self.surely_expired:
                has_answer = not doubted and self.try_judging(entry)
                # A node that has held its readers up for long enough says `expired` without knowing the age.
                is_unsure = not has_answer or (entry["expired"] and entry["age_s"] is None)
                if is_unsure and self.is_timely_close(entry, slowdown):
                    entry.update(expired=False, is_timely=True)
                elif not has_answer or (position_in(entry) == "open" and not self.is_stale(entry)):
                    entry["expired"] = True  # for this step. An "open" has waited, so the next must look at all again
                    doubted.append(entry)
                elif entry["expired"]:
                    self.surely_expired.add(entry["hash"])
            if entry["verdict"] == "applies" and not self.is_stale(entry):
                break
        now = time.monotonic()
        lives_s = [entry["expires_after_s"] or 0 for entry in doubted if position_in(entry) == "close"]
        patience_s = max([DOUBT_HELD_S * slowdown, *lives_s])
        if doubted and now - self.doubted_since.setdefault(doubted[0]["hash"], now) >= patience_s:
            self.surely_expired.update(entry["hash"] for entry in doubted)
            return []
        return doubted

    def has_settled(self, status: Document) -> bool:
        """Whether the node has heard the mesh for a while, and knows of nothing that it lacks."""
        behind = status["entries_missing"] or status["newest_index"] > status["delivered"] or status["backlog"]
        if behind or status["pause"] or status["cut_off"] or not status["radio"]["neighbours"]:
            self.settled_since = None
            return False
        self.settled_since = self.settled_since or time.monotonic()
        return time.monotonic() - self.settled_since >= SETTLE_S * int(status["radio"]["slowdown"])

    def has_held_close(self, moves: list[Document], status: Document) -> bool:
        """Whether they have ended in a "close" for long enough, with no entry known to be missing."""
        if not moves or position_in(moves[-1]) != "close" or status["entries_missing"]:
            self.close_held_since = None
            return False
        self.close_held_since = self.close_held_since or time.monotonic()
        return time.monotonic() - self.close_held_since >= CLOSE_HELD_S * int(status["radio"]["slowdown"])

    def has_just_dated_open(self, moves: list[Document]) -> bool:
        """An age comes late if the node was cut off, and then before the entries that it has missed."""
        last = moves[-1] if moves and position_in(moves[-1]) == "open" else None
        was_undated = last is not None and last["hash"] == self.undated
        self.undated = last["hash"] if last and last["age_s"] is None else None
        return was_undated and not self.undated

    def is_stale(self, entry: Document) -> bool:
        """Whether it is too old to obey."""
        is_old = entry["age_s"] is None or entry["age_s"] > self.options.open_within
        return bool(entry["expired"] or (position_in(entry) == "open" and is_old))

    def without_outdated(self, commands: list[Document], status: Document) -> list[Document]:
        """A stale "open" that waited at its console since before a "close" was given does not supersede that."""
        kept, last_close_s = [], -math.inf
        doubt_s = GIVEN_DOUBT_S * int(status["radio"]["slowdown"])
        for entry in commands:
            position, given_s = position_in(entry), time_given(entry, status)
            if given_s is not None:
                if position == "close":
                    last_close_s = max(last_close_s, given_s)
                elif position == "open" and self.is_stale(entry) and given_s + doubt_s < last_close_s:
                    continue
            kept.append(entry)
        return kept

    def still_holds(self, entry: Document, end: int, status: Document) -> bool:
        """The last look before a move, since any request may have taken long. A "close" yields to no later command."""
        if "is_timely" not in entry and self.is_stale(same_entry(entry, self.read(entry["index"] - 1, None, 1))):
            return False
        later = self.read(end, None, PAGE) if position_in(entry) == "open" else []
        return len(later) < PAGE and not any(status["node"] in one["targets"] for one in heeded(later))

    def obey(self, entry: Document, end: int, status: Document) -> str | None:
        """Gives the reason for a failure, which may be empty, or None if the next step must choose again."""
        position = position_in(entry)
        if entry["verdict"] != "applies":
            return UNJUDGED
        if self.is_stale(entry):
            return "too old"
        if position == "open" and (self.state.new or self.state.rewound) and entry["before_installation"]:
            return "may predate this unit"
        self.tell_position("unknown")
        if not self.still_holds(entry, end, status):
            return None
        logging.info("entry %d: %s", entry["index"], position)
        reason = actuate([*self.options.actuator, position], self.options.move_within, self.mark)
        self.state.position = "unknown" if reason else position
        return reason

    def tell_position(self, position: str) -> None:
        self.call("POST", f"/v1/state?state={position}")

    def owe(self, entry: Document, outcome: str, reason: str) -> None:
        if reason:
            logging.warning("entry %d: %s", entry["index"], reason)
        report = f"{outcome}?reason={urllib.parse.quote(reason)}&" if reason else f"{outcome}?"
        path = f"/v1/log/{entry['index']}/{report}mesh={self.state.mesh}&hash={entry['hash']}"
        paths = [*(self.state.owed or "").split(), path]
        self.state.owed = "\n".join(paths[-OWED_MAX:])

    def try_report(self, path: str) -> bool:
        """False if it must be made again later. A node that refuses it must not hold up the next command."""
        try:
            self.call("POST", path)
        except urllib.error.HTTPError as refusal:
            return refusal.code in (http.HTTPStatus.CONFLICT, http.HTTPStatus.GONE)  # as if an earlier one stands
        return True

    def pay_reports(self) -> None:
        # Every time, since a node forgets it when it restarts. Only a change goes on the air.
        self.tell_position(self.state.position if self.has_read_to_end else "unknown")
        owed = (self.state.owed or "").split()
        left, deadline = list(owed), time.monotonic() + REPORTING_S
        while left and time.monotonic() < deadline and self.try_report(left[-1]):
            left.pop()
        if left != owed:
            self.state.owed = "\n".join(left) or None
            self.state.save(self.options.state)

    def read_to_end(self, status: Document) -> tuple[list[Document], int, int, str | None]:
        """The entries past the cursor that name the node, the last live index, and the last index with its hash."""
        named: list[Document] = []
        live, end, end_hash = 0, self.state.index, self.state.hash
        while True:
            asked = uptime()
            page = self.read(end, end_hash, PAGE)
            self.dated = max(((entry["index"], asked - entry["age_s"]) for entry in page if entry["age_s"] is not None),
                             default=self.dated)
            named += [entry for entry in page
                      if status["node"] in entry["targets"] and not (self.state.new and is_history(entry, status))]
            live = max((entry["index"] for entry in page if not entry["catch_up"]), default=live)
            if page:
                end, end_hash = page[-1]["index"], page[-1]["hash"]
            if len(page) < PAGE:
                return named, live, end, end_hash

    def go_back(self) -> None:
        logging.warning("entry %d was of a history that the node has given up", self.state.index)
        self.state.rewind()
        self.state.save(self.options.state)
        self.close_held_since = self.dated = None

    def place_cursor(self, status: Document) -> None:
        """Brings the cursor within the log of a node that has caught up, and so has all that it ever had."""
        while self.state.index > max(status["delivered"], status["first_index"] - 1):
            self.go_back()
        if self.state.index < status["first_index"] - 1:
            logging.warning("the node has no entries before index %d", status["first_index"])
            self.state.index, self.state.new = status["first_index"] - 1, not self.options.replay
            self.state.hash, self.state.trail = None, []
        if self.state.hash is None and self.state.index >= status["first_index"]:  # as earlier releases saved it
            for entry in self.read(self.state.index - 1, None, 1):
                self.state.hash = entry["hash"]
                self.state.save(self.options.state)

    def step(self) -> None:
        """Reads to the end of the log, then acts on the newest command alone: it supersedes the others."""
        [status] = self.call("GET", "/v1/status")
        settled = self.has_settled(status)
        if not status["caught_up"]:
            return
        if self.state.mesh is None:
            self.state = State(mesh=status["mesh"], new=not self.options.replay)
        if self.state.mesh == status["mesh"]:
            self.place_cursor(status)
        if (self.state.new or self.state.rewound) and status.get("installed", 0) is None:
            return  # until the node has dated its folder, every entry passes for older
        named, live, end, end_hash = self.read_to_end(status)
        if end < status["delivered"]:
            return
        if not self.has_read_to_end and any(map(position_in, named)):
            self.state.position = "unknown"
        self.has_read_to_end = True
        # Until a live entry shows that the log is recent, one that supersedes a move may still be on its way.
        moves = list(filter(position_in, heeded(named)))
        if self.has_just_dated_open(moves):
            self.settled_since, settled = None, False
        has_waited = (self.has_held_close(moves, status) or settled) and end == status["delivered"]
        if has_waited or not moves or live >= moves[-1]["index"]:
            doubted = self.settle_expiries(moves, int(status["radio"]["slowdown"]))
            newest = choose(self.without_outdated(heeded(named), status))
            if self.state.rewound:  # it may have reported these done already
                named = [entry for entry in named if entry is newest or not is_history(entry, status)]
            if not doubted:
                self.deal_with(named, newest, end, end_hash, status)
                if self.state.index == end:
                    self.close_held_since = None
                    self.doubted_since.clear()
            elif newest and all(position_in(entry) == "close" for entry in [newest, *doubted]):
                # The gate must close either way. Those in doubt stay ahead of the cursor.
                self.deal_with(named[:named.index(newest) + 1], newest, newest["index"], newest["hash"], status)
        self.pay_reports()

    def deal_with(self, named: list[Document], newest: Document | None, end: int, end_hash: str | None,
                  status: Document) -> None:
        reason = self.obey(newest, end, status) if newest else ""
        if reason is None:
            return
        answered = named[-OWED_MAX:]
        for place, entry in enumerate(answered, start=-len(answered)):
            # The sender of an overridden command is told so, and a forged one has no sender.
            if entry is not newest and entry["verdict"] not in ("overridden", "forged"):
                words = excuse(entry, entry["hash"] in self.surely_expired)
                self.owe(entry, "failed", words if place >= -REASONS_MAX else "")
        if newest:
            if not (reason and self.state.rewound and is_history(newest, status)):
                self.owe(newest, "failed" if reason else "done", reason)
            self.state.rewound = self.state.rewound and newest["before_installation"]
            self.state.new = self.state.new and newest["before_installation"]
        has_turned_page = end // PAGE > self.state.index // PAGE
        self.state.index, self.state.hash = end, end_hash
        self.surely_expired.clear()
        if not self.state.trail:
            self.state.extend_trail()
        if named or has_turned_page:  # a few others mean nothing here, however often they are read
            self.state.save(self.options.state)

    def run(self) -> None:
        end_move(None, self.mark)  # one whose keeper was killed too
        while True:
            try:
                self.step()
            except urllib.error.HTTPError as error:
                if error.code != http.HTTPStatus.CONFLICT:
                    self.note_outage(error)
                elif (refusal := json.load(error))["error"] == "other_history":
                    self.go_back()
                    continue
                else:
                    sys.exit(f"gate: {refusal['message']}; remove {self.options.state} to start afresh")
            except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
                self.note_outage(error)
            time.sleep(POLL_S)

    def note_outage(self, error: Exception) -> None:
        logging.warning("trying again: %s", error)
        self.settled_since = self.close_held_since = None
        self.doubted_since.clear()
        time.sleep(1)


def uptime() -> float:
    """Unlike `time.monotonic`, it runs on while the computer sleeps."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def same_entry(entry: Document, again: list[Document]) -> Document:
    """The answer to a second read of it, which has its age now."""
    if [one["hash"] for one in again] != [entry["hash"]]:
        raise OSError("the node's log has changed")
    return again[0]


def position_in(entry: Document) -> str:
    """The command's first word if it is a position, as in "close gate 7"; otherwise empty."""
    words = base64.b64decode(entry["payload_base64"]).decode("utf-8-sig", "replace").lower().split()
    word = words[0].rstrip(".,:;!\0") if words else ""
    return word if word in POSITIONS else ""


def time_given(entry: Document, status: Document) -> float | None:
    """In seconds of mesh time. Unlike an age, it outlasts a restart. Earlier releases did not tell a long wait.
    Of the time that seems to have passed before the last leap, none may have."""
    waited_s = entry.get("long_wait_s") if entry["waited_s"] == WAIT_UNKNOWN else entry["waited_s"]
    stamp: float = max(entry["stamp"] - (entry.get("lead") or 0), status.get("last_leap") or -math.inf)
    return None if waited_s is None else stamp * float(status["stamp_s"]) - waited_s


def number_of(mark: str) -> int:
    """Far above any real limit, and within that of a 32-bit system."""
    return 1 << 30 | zlib.crc32(os.fsencode(mark)) >> 2


def begin_move(mark: str) -> None:
    """In the actuator's process."""
    os.setpgrp()
    with contextlib.suppress(ValueError):  # under a lower hard limit, only the keeper can end it
        resource.setrlimit(RLIMIT_LOCKS, (number_of(mark), resource.getrlimit(RLIMIT_LOCKS)[1]))


def end_move(keeper: int | None, mark: str) -> None:
    """Kills the process groups of the keeper's children, of its session, and of whatever bears the mark."""
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, ValueError):
            parent, group, session = map(int, (path / "stat").read_bytes().rpartition(b")")[2].split()[1:4])
            if group != keeper and (keeper in (parent, session) or
                                    resource.prlimit(int(path.name), RLIMIT_LOCKS)[0] == number_of(mark)):
                os.killpg(group, signal.SIGKILL)


def reap(codes: dict[int, int]) -> bool:
    """Notes how children have ended. Gives whether any is left."""
    try:
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            codes.setdefault(ended[0], os.waitstatus_to_exitcode(ended[1]))
    except ChildProcessError:
        return False
    return True


def keep(words: list[str], limit_s: float, mark: str, controller: socket.socket) -> str:
    """Makes one move, in a process that adopts all that the actuator leaves behind, however that detaches."""
    os.setsid()
    for ending in signal.SIGTERM, signal.SIGINT, signal.SIGHUP:  # it bears this program's name
        signal.signal(ending, lambda *_: None)
    if ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1), *[ctypes.c_ulong(0)] * 3):
        return "cannot watch the actuator"
    try:
        move = subprocess.Popen(words, preexec_fn=lambda: begin_move(mark))
    except OSError:
        return "actuator does not start"
    codes: dict[int, int] = {}
    deadline = time.monotonic() + limit_s
    while (is_running := reap(codes)) and not codes.get(move.pid) and time.monotonic() < deadline:
        if select.select([controller], [], [], REAP_S)[0]:
            break  # it has ended, if only by SIGKILL
    code = codes.get(move.pid)
    deadline = time.monotonic() + KILL_S
    while reap(codes) and time.monotonic() < deadline:
        end_move(os.getpid(), mark)
        time.sleep(REAP_S)
    return f"actuator ended with {code}" if code else "stuck" if is_running else ""


def actuate(words: list[str], limit_s: float, mark: str) -> str:
    """Gives the reason for a failure, or nothing. The move lasts until all that the actuator starts has ended."""
    ours, theirs = socket.socketpair()
    with ours:
        with theirs:
            if not (keeper := os.fork()):
                try:
                    ours.close()
                    theirs.sendall(f"{keep(words, limit_s, mark, theirs)}\n".encode())
                finally:
                    os._exit(0)
        answer = ours.recv(1024).decode()
    if not answer:
        end_move(keeper, mark)
    os.waitpid(keeper, 0)
    return answer.strip() if answer else "move was cut short"


def is_history(entry: Document, status: Document) -> bool:
    """Whether a unit that this one replaces may have got it. `before_installation` also counts the longest wait
    that it can have had on its way to the log, which from an MQTT broker may be a year."""
    is_later = entry["stamp"] > status.get("installed", math.inf) and entry["index"] > status["inherited"]
    return entry["before_installation"] and not is_later


def heeded(named: list[Document]) -> list[Document]:
    return [entry for entry in named if entry["authenticated"] and entry["verdict"] != "overridden"]


def choose(commands: list[Document]) -> Document | None:
    """The newest "open", or "close" that holds. Any later command may mean stop, so it bars an "open"."""
    newest = next((entry for entry in reversed(commands)
                   if position_in(entry) == "open" or
                   (position_in(entry) and entry["verdict"] == "applies" and not entry["expired"])), None)
    return None if newest and position_in(newest) == "open" and newest is not commands[-1] else newest


def excuse(entry: Document, has_expired: bool) -> str:
    if not entry["authenticated"]:
        return "not authenticated"
    if not position_in(entry):
        return "not understood"
    if entry["verdict"] != "applies":
        return UNJUDGED
    return "too old" if has_expired else "superseded"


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
    Controller(parser.parse_args()).run()


if __name__ == "__main__":
    main()
