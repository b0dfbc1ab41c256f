"""The clients that read: an application at every node, readers that roam, and pollers of status."""

import itertools
import time
import uuid

from . import api
from .part import RETRY_S, Part
from .plan import reason_of
from .processes import Address
from .record import Event

STATUS_GAP_S = 1
FRAMES_GAP_S = 2
STATE_GAP_S = 10
UNITS_GAP_S = 2
STATUS_FIELDS = (
    "delivered", "first_index", "halted", "cut_off", "disk_failing", "view", "voters", "summary", "caught_up", "source",
    "evidence_age_s", "mesh_time", "orders", "newest_forged",
)
REPORTS: list[list[str]] = [["done"], ["done"], ["done", "failed"], ["failed", "done"], []]
COMMANDS_REMEMBERED = 4096
ROAM_AFTER = 7  # Entries read at one node before a roaming reader moves on.
OTHER_HASH = "0123456789abcdef"
POLLS_A_SECOND = 50  # Of the log, and of the metrics. One process can make no more.
STATUSES_A_SECOND = 250
TAIL = 60  # Entries that a poller of the log asks for.


def with_shared_verdict(entry: Event) -> Event:
    """Which proofs a node can check is its own affair. The rest of a verdict is alike at every node."""
    read_as = entry["verdict"]
    return {**entry, "read_as": read_as, "verdict": "applies" if read_as == "unproven" else read_as}


def note_entry(part: Part, reader: str | None, address: Address, began: float, entry: Event) -> None:
    part.recorder.write("entry", reader=reader, node=address.node, booted=address.booted, began=began,
                        entry=with_shared_verdict(entry))
    part.cursors[entry["index"]] = entry["cursor"]
    part.newest_index = max(part.newest_index, entry["index"])
    if entry["superseded_at"]:
        part.scenes.add("supersession")


class Cursor:
    """Reads from one past the last entry that it got, whatever that was. The judge looks for skips and repeats."""

    def __init__(self, part: Part) -> None:
        self.index = 0
        self._cursor = ""
        self.names: set[str] = set()
        self.reader = uuid.uuid4().hex[:12]
        self._part = part

    def options(self) -> Event:
        return {"after": self._cursor} if self.index % 2 else {"mesh": self._part.mesh, "from": self.index + 1}

    def take(self, address: Address, began: float, entry: Event) -> None:
        note_entry(self._part, self.reader, address, began, entry)
        self.index, self._cursor = entry["index"], entry["cursor"]
        self.names.add(entry["command"])


class Application:
    """Follows one node's log, and reports on the entries that name it. Its cursor shares the fate of the disk."""

    def __init__(self, part: Part, node: int) -> None:
        self.cursor = Cursor(part)
        self._part = part
        self._node = node

    def follow(self) -> None:
        disk = self._part.nodes[self._node].disk
        while True:
            address = self._part.reach(self._node)
            if address.disk != disk:
                disk, self.cursor = address.disk, Cursor(self._part)
            began = time.time()
            for entry in api.lines(address, "/v1/log", follow="true", **self.cursor.options()):
                self.cursor.take(address, began, entry)
                if self._node in entry["targets"] and entry["verdict"] == "applies":
                    self._report(address, entry)
            self._part.sleep()

    def _report(self, address: Address, entry: Event) -> None:
        """The bytes and the node choose, so every boot reports alike. Some get none, and some a contrary second."""
        if address.replaced_by is not None and entry["index"] > address.replaced_by:
            api.request(address, f"/v1/log/{entry['cursor']}/done", b"", stale="true")
            return
        lot, choice = divmod(int(entry["digest"], 16) + self._node, len(REPORTS))
        outcomes, stale = REPORTS[choice], lot % 2 == 0
        if outcomes:
            self._part.recorder.write("report", node=self._node, command=entry["command"], outcome=outcomes[0])
        for outcome in outcomes:
            while (answer := self._post(address, entry, outcome, stale))[1] == "catching_up":
                self._part.sleep()
            if answer[0] != 200:
                return

    def _post(self, address: Address, entry: Event, outcome: str, stale: bool) -> tuple[int, str | None]:
        path, began = f"/v1/log/{entry['cursor' if entry['index'] % 2 else 'index']}/{outcome}", time.time()
        reason = {"reason": reason_of(self._node, entry["command"])} if outcome == "failed" else {}
        status, body = api.request(address, path, b"", mesh=self._part.mesh, stale=str(stale).lower(), **reason)
        self._part.recorder.write(
            "reported", node=self._node, booted=address.booted, began=began, command=entry["command"], outcome=outcome,
            stale=stale, status=status, error=body.get("error"),
        )
        return status, body.get("error")


def roam(part: Part) -> None:
    """Carries one cursor from node to node, and offers each of them another mesh's cursor too."""
    chance = part.settings.chance("roam")
    cursor = Cursor(part)
    other_mesh = f"{int(part.mesh, 16) ^ 1:016x}"
    while True:
        part.sleep()
        if address := part.nodes[chance.choice(list(part.nodes))].address():
            began = time.time()
            for entry in itertools.islice(api.lines(address, "/v1/log", **cursor.options()), ROAM_AFTER):
                cursor.take(address, began, entry)
            status, body = api.request(address, "/v1/log", mesh=other_mesh, limit=1)
            if status:
                part.recorder.write("foreign_cursor", node=address.node, status=status, error=body.get("error"))
            if cursor.index:
                options = {"from": cursor.index + 1, "after_hash": OTHER_HASH}
                status, lines = api.whole_list(address, "/v1/log", limit=1, **options)
                if status:
                    error = lines[0].get("error") if lines else None
                    part.recorder.write("other_history", node=address.node, status=status, error=error)


def place_in(cursor: str | None) -> str | None:
    """An inbox adds the indexes that its reader is owed, and to a late entry the place from which to go on."""
    return cursor and [part for part in cursor.split("~") if not part.replace(".", "").isdigit()][-1]


def read_inbox(part: Part, node: int) -> None:
    """An actuator that reads and follows by turns. It keeps its cursor whatever becomes of the node's disk."""
    after: Event = {}
    had = 0  # the last command that came with a cursor which it kept
    for follows in itertools.cycle([False, False, True]):
        address, began = part.reach(node), time.time()
        if follows:
            status, lines = 200, list(itertools.islice(api.lines(address, "/v1/inbox", follow="true", **after), 2))
        else:
            status, lines = api.whole_list(address, "/v1/inbox", **after)
        if lines or (status and not follows):
            last = lines[-1] if lines else {}
            indexes = [line["index"] for line in lines if "index" in line]
            part.recorder.write(
                "inbox", node=node, booted=address.booted, began=began, status=status, error=last.get("error"),
                after=place_in(after.get("after")), through=place_in(last.get("cursor")), follows=follows,
                is_sound=(follows or "end" in last) and all(line.get("authenticated", True) for line in lines),
                indexes=indexes, had=had,
            )
            if "cursor" in last:
                after, had = {"after": last["cursor"]}, max([had, *indexes])
        part.sleep(STATUS_GAP_S if status == 200 else RETRY_S)


def read_orders(part: Part, console: int) -> None:
    while (answer := api.request(part.reach(console), "/v1/orders"))[0] != 200:
        part.sleep()
    orders = [{key: order[key] for key in ("number", "index", "voided")} for order in answer[1]["orders"]]
    part.recorder.write("orders", orders=orders, enrolments=[each["index"] for each in answer[1]["enrolments"]])


def poll_log(part: Part, node: int) -> None:
    """Reads the log's end with no cursor. It presses a node that refuses, so as to get its very first answer."""
    while True:
        address, began, first = part.reach(node), time.time(), max(part.newest_index - TAIL, 1)
        status, lines = api.whole_list(address, "/v1/log", **{"from": first})
        entries = lines if status == 200 else []
        for entry in entries[:1] + entries[1:][-1:]:
            note_entry(part, None, address, began, entry)
        part.recorder.write(
            "read", node=node, booted=address.booted, began=began, first=first, status=status,
            last=entries[-1]["index"] if entries else 0, error=lines[0].get("error") if lines else None,
        )
        part.sleep(max(STATUS_GAP_S, len(part.nodes) / POLLS_A_SECOND) if status == 200 else RETRY_S)


def read_whole_log(part: Part, node: int) -> None:
    """A list that broke off says nothing of where the log ends, so it is asked for again."""
    while not read_status(part, node)["caught_up"]:
        part.sleep()
    cursor = Cursor(part)
    with part.whole_reads:
        while True:
            address, began = part.reach(node), time.time()
            status, entries = api.whole_list(address, "/v1/log", **cursor.options())
            if status:
                break
            part.sleep()
        for entry in entries if status == 200 else []:
            cursor.take(address, began, entry)
    part.recorder.write("final_log", node=node, reader=cursor.reader)


def read_status(part: Part, node: int) -> Event:
    """Waits for an answer."""
    while True:
        address, began = part.reach(node), time.time()
        status, body = api.request(address, "/v1/status")
        if status == 200:
            part.voters_ever.update(body["voters"])
            # A node with an IP link may hear the mesh at any time.
            heard = began if node in part.settings.linked_ids() else body["radio"]["frames_received"]
            kept = {key: body[key] for key in STATUS_FIELDS} | {"heard": heard}
            part.recorder.write("status", node=node, booted=address.booted, began=began, **kept)
            return body
        part.sleep()


def poll_status(part: Part, node: int) -> None:
    while True:
        read_status(part, node)
        part.sleep(max(STATUS_GAP_S, len(part.nodes) / STATUSES_A_SECOND))


def give_states(part: Part, node: int) -> None:
    for number in itertools.count():
        address, state, battery = part.reach(node), f"{node}/{time.time():.1f}", (node + 37 * number) % 101
        part.recorder.write("state", node=node, state=state, battery=battery)
        began = time.time()
        if api.request(address, "/v1/state", b"", state=state, battery=battery)[0] == 200:
            part.recorder.write("state_taken", node=node, began=began)
        part.sleep(STATE_GAP_S)


def watch_units(part: Part, console: int) -> None:
    """Reading the table calls a census."""
    while True:
        address, began = part.reach(console), time.time()
        status, rows = api.whole_list(address, "/v1/nodes")
        if status == 200:
            told = [{**row, "last_command": row["last_command"] and with_shared_verdict(row["last_command"])}
                    for row in rows if row["state"] or row["last_command"]]
            part.recorder.write("units", node=console, began=began, rows=told)
        part.sleep(UNITS_GAP_S)


def export_record(part: Part, console: int) -> None:
    began = time.time()
    while (answer := api.whole_list(part.reach(console), "/v1/log", record="true"))[0] != 200:
        part.sleep()
    for entry in answer[1]:
        if entry["console"] == console and entry["verdict"] != "repeat":
            receipts = entry["receipts"] or []
            part.recorder.write("exported", node=console, began=began, command=entry["command"], receipts=receipts)


def count_frames(part: Part, node: int) -> None:
    while True:
        address = part.reach(node)
        if (count := api.metric(address, "emberline_frames_sent_total")) is not None:
            part.recorder.write("frames", node=node, booted=address.booted, count=count)
        part.sleep(max(FRAMES_GAP_S, len(part.nodes) / POLLS_A_SECOND))


def watch_commands(part: Part, console: int) -> None:
    """Hears what a console says of its commands unasked, which covers those that an old disk brings back."""
    while True:
        address, began = part.reach(console), time.time()
        for body in api.lines(address, "/v1/commands", follow="true", limit=COMMANDS_REMEMBERED):
            part.recorder.write("told", node=console, began=began, body=body)
        part.sleep()
