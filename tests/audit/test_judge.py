"""The judge passes an honest record, and names the right promise when that record is doctored."""

import json
from dataclasses import asdict
from subprocess import CompletedProcess

import pytest

from .figures import catch_up, cost
from .history import TICK_S, History
from .judge import PROMISES, Verdict, judge
from .launch import cause_first
from .plan import Settings
from .record import condense, read_records


SETTINGS = Settings(nodes=4, consoles=1, speed=4)  # Console 4 and relay 3 are stolen.
LABELS = {"point": 2, "front": [2]}
STORY_AGE_S = 61
STAMPS = {1: 1, 2: 1, 3: 6800, 4: 6801, 5: 13600}
OLD_KEY = {"count": 0, "key": 0, "revoked": False}
NEW_KEY = {"count": 1, "key": 1, "revoked": False}


class Story:
    """Console 1 sends `open` and then an urgent `close` to gate 2, which overrides `maybe`. `ajar` expires.

    `open` and `close` share a frame, and `maybe` is stamped a minute later. Node 2 has just started.
    """

    def __init__(self):
        self.events = []
        self.add("part", settings=asdict(SETTINGS), mesh="m", founders=[1, 2], radio=[], labels=LABELS)
        self.add("orders", orders=[{"number": 1, "index": 8, "voided": [3, 4]}], enrolments=[])
        self.read(2, last=0, status=503, error="catching_up")
        self.status(2, delivered=0, caught_up=False, summary="Paused", heard=1, view=0)
        self.submit("open", 1, expiry_s=20, wait="queued", state="queued")
        self.submit("ajar", 2, expiry_s=1, wait="queued", state="queued")
        self.submit("close", 3, urgent=True, index=2, receipt="delivered")
        self.answer("open", 1, index=1)
        self.answer("ajar", 2, status=410, error="expired", state="expired")
        self.submit("maybe", 4, condition=1, status=409, error="overridden", index=3, verdict="overridden")
        self.submit("late", 5, expiry_s=1, status=410, error="expired", state="expired")
        self.submit("impostor", None, reuses="open", status=429)
        self.add("report", node=2, command="close", outcome="done")
        self.report("close", "done", 200)
        self.report("close", "failed", 409)
        self.answer("close", 3, wait="confirmed", index=2, receipt="done", confirmed=True)
        self.add("foreign_cursor", node=1, status=409, error="other_mesh")
        self.add("mistake", node=1, mistake="no bytes", status=400, error="invalid")
        self.add("disk_filled", node=1)
        self.add("disk_freed", node=1)
        for node in (1, 2):
            for index, name in enumerate(["open", "close", "maybe"], start=1):
                self.deliver(node, index, name)
            self.status(node)
            self.add("final_log", node=node, reader=node)
        self.status(1)
        self.read(2)

    def add(self, kind, **fields):
        now = len(self.events)
        self.events.append({"kind": kind, "began": now, "t": now + 0.5, "clock": "one", "booted": 0, **fields})

    def submit(self, name, ticket, urgent=False, condition=None, expiry_s=None, reuses=None, **answer):
        self.command(name, urgent=urgent, if_quiet_since=condition, expiry_s=expiry_s, reuses=reuses)
        self.answer(name, ticket, **answer)

    def command(self, name, **fields):
        plain = {"console": 1, "targets": [2], "urgent": False, "if_quiet_since": None, "expiry_s": None,
                 "reuses": None, "zone": None, "subject": None, "require_proof": False, "by_roster": False}
        self.add("command", command=name, digest=name, **plain | fields)

    def answer(self, name, ticket, wait="accepted", status=200, receipt="unknown", node=1, **fields):
        sent = self.find("command", command=name)[0]
        body = {"ticket": ticket, "command": name, "digest": name, "state": "accepted", "index": None, "verdict": None,
                "console": node, "repeat": False, "urgent": sent["urgent"], "if_quiet_since": sent["if_quiet_since"],
                "stamp": STAMPS.get(fields.get("index")), "error": "timed_out",
                "superseded_at": None, "confirmed": False, "zone": None, "subject": None, "is_order": False,
                "receipts": [{"target": 2, "state": receipt, "name": "point"}], **fields}
        self.add("ask", command=name, node=node)
        self.add("answer", command=name, node=node, wait=wait, status=status, body=body if ticket else {"error": "no"})

    def deliver(self, node, index, name, **fields):
        self.add("entry", reader=node, node=node, entry={
            "mesh": "m", "index": index, "command": name, "digest": name, "console": 1, "targets": [2],
            "stamp": STAMPS.get(index, 13600 + index), "size": 100, "retry_tag": name,
            "expires_after_s": 20 if name == "open" else None, "expired": name == "open",
            "if_quiet_since": 1 if name == "maybe" else None, "verdict": "overridden" if name == "maybe" else "applies",
            "hash": name, "age_s": STORY_AGE_S if name == "close" else None, "catch_up": True, "waited_s": 0,
            "text_is_plain": True, "zone": None, "subject": None, "proof": "signature", "authenticated": True,
            "is_order": False, "cursor": f"at-{index}", "age_min_s": 0, "age_max_s": None,
            "urgent": name in ("close", "halt"), "superseded_at": [], "may_be_superseded": False,
            "expiry": "expired" if name == "open" else "live", **fields,
        })

    def status(self, node, delivered=3, **fields):
        well = {"first_index": 1, "halted": False, "summary": "Delivering", "heard": 9, "view": 1, "voters": [1, 2],
                "caught_up": True, "source": node == 1, "evidence_age_s": 1, "orders": NEW_KEY, "newest_forged": None,
                "mesh_time": None, "disk_failing": False}
        self.add("status", node=node, delivered=delivered, **well | fields)

    def read(self, node, last=3, status=200, error=None, **fields):
        self.add("read", node=node, first=1, last=last, status=status, error=error, **fields)

    def report(self, name, outcome, status):
        self.add("reported", node=2, command=name, outcome=outcome, stale=True, status=status, error=None)

    def now(self):
        return len(self.events)

    def after_a_minute_of_silence(self, node, **fields):
        """The other node delivers two commands meanwhile, whose stamps show how much time has passed."""
        for index, name in ((4, "first"), (5, "second")):
            self.submit(name, None, status=0)
            self.deliver(3 - node, index, name)
        self.status(node, **fields)

    def retry_on_another_disk(self, name, change, **answer):
        self.add("disk", node=1, change=change)
        self.answer(name, 9, **answer)

    def found_with(self, count):
        founders = list(range(1, count + 1))
        self.find("part")[0].update(founders=founders)
        self.find("status", view=0)[0].update(voters=founders)

    def while_full(self, act):
        self.add("disk_filled", node=1)
        act()
        self.add("disk_freed", node=1)

    def while_deaf(self, act):
        act()
        self.status(1, delivered=4)

    def submit_unanswered_and_deliver(self, name):
        self.submit(name, None, status=0)
        self.append_everywhere(name)

    def find(self, kind, **fields):
        return [event for event in self.events if event["kind"] == kind and fields.items() <= event.items()]

    def entries(self, name):
        return [event for event in self.find("entry") if event["entry"]["command"] == name]

    def edit_entries(self, name, **fields):
        for event in self.entries(name):
            event["entry"].update(fields)

    def edit_answer(self, name, **fields):
        self.find("answer", command=name)[-1]["body"].update(fields)

    def append_everywhere(self, name):
        for node in (1, 2):
            self.deliver(node, 4, name)

    def swap(self, one, other):
        for first, second in zip(self.entries(one), self.entries(other)):
            a, b = first["entry"], second["entry"]
            first["entry"], second["entry"] = b | {"index": a["index"]}, a | {"index": b["index"]}

    def remove(self, events):
        for event in events:
            self.events.remove(event)

    def broken(self):
        return [verdict.promise for verdict in judge(History(self.events)) if verdict.violations]


class LongerStory(Story):
    """Then two claims meet on a sector, a zone is called, and the thief's console is revoked just before `theft`."""

    def __init__(self):
        super().__init__()
        self.add("state", node=2, state="shut", battery=80)
        self.add("units", node=1, rows=[{"node": 2, "name": "point", "state": "shut", "battery": 84,
                                         "battery_age_s": 1, "state_age_s": 1,
                                         "last_command": {"index": 2, "verdict": "applies", "receipt": "done"}}])
        self.add("exported", node=1, command="close", receipts=[{"target": 2, "state": "done"}])
        self.log("mine", targets=[], subject="sector", if_quiet_since=3)
        self.log("yours", targets=[], subject="sector", if_quiet_since=3, verdict="overridden")
        self.log("sound", targets=SETTINGS.zone_members(), zone="sirens")
        self.log("long", targets=[], size=200, proof="none", authenticated=False)
        self.log("order", targets=[], is_order=True, verdict="order")
        self.log("theft", console=4, verdict="forged", authenticated=False)
        self.add("revoke", code=0, words="")
        self.log("secret")
        self.status(3, delivered=0, caught_up=False, summary="Paused", orders=OLD_KEY)

    def row(self):
        return self.find("units")[0]["rows"][0]

    def log(self, name, **fields):
        index = len(self.find("entry", node=1)) + 1
        self.command(name, **{key: fields[key] for key in fields.keys() & self.find("command")[0].keys()})
        self.add("ask", command=name, node=fields.get("console", 1))
        for node in (1, 2):
            self.deliver(node, index, name, **fields | ({"targets": [node]} if "zone" in fields else {}))


class RosterStory(LongerStory):
    """Then the name moves to node 1 under a command, and node 1 joins the front. Node 2 is swapped. A retry lands.

    At last an urgent `halt` supersedes `stale`.
    """

    def __init__(self):
        super().__init__()
        self.add("change", point=1, front=[1, 2])
        self.log("change", targets=[], is_order=True, verdict="order")
        self.add("provision", code=0, index=11, words="")
        self.log("crossed", by_roster=True, roster_number=0, verdict="overridden")
        self.log("advance", targets=[1, 2], zone="front", by_roster=True)
        self.add("disk", node=2, change="swap")
        self.log("enrolment", targets=[], is_order=True, verdict="order")
        self.log("shut", expiry_s=3600, expires_after_s=3600)
        self.tell_of_shut(8)
        self.tell_of_shut(1, node=2, repeat=True)
        for node in (1, 2):
            self.deliver(node, 16, "shut", console=2, verdict="repeat", repeat_of=15, expires_after_s=3600)
            self.status(node, delivered=16, heard=10, orders=NEW_KEY | {"count": 2})
        self.add("orders", orders=[*self.find("orders")[0]["orders"], {"number": 2, "index": 11, "voided": []}],
                 enrolments=[14])
        self.add("inbox", node=2, status=200, error=None, after="at-2", through="at-16", follows=False, is_sound=True,
                 indexes=[6, 10, 13, 15], had=0, booted=self.find("disk")[0]["t"])
        events = [{"node": 2, "text": text, "id": text, "cursor": text, "age_min_s": 1} for text in ("smoke", "fire")]
        for event in events:
            self.add("raising", **event)
            self.add("raised", **event, is_last=event is events[-1])
        for kind in ("heard", "event_list"):
            self.add(kind, node=1, events=[dict(event) for event in events])
        self.command("stale")
        self.answer("stale", 10, wait="queued", state="queued")
        self.log("halt", urgent=True)
        for node in (1, 2):
            self.deliver(node, 18, "stale", targets=[], superseded_at=[2])
        self.answer("stale", 10, status=409, error="overtaken", index=18, stamp=13618, receipt="cancelled",
                    superseded_at=[2])
        for node in (1, 2):
            self.status(node, delivered=18, heard=11, orders=NEW_KEY | {"count": 2})

    def tell_of_shut(self, ticket, **fields):
        self.answer("shut", ticket, **{"index": 15, "stamp": 13615} | fields)

    def order_again(self, **fields):
        self.find("orders")[-1]["orders"].append({"number": 3, "index": 17, "voided": []} | fields)


DOCTORINGS = [
    ("one order", lambda s: s.entries("close")[1]["entry"].update(command="open")),
    ("one order", lambda s: s.entries("maybe")[1]["entry"].update(verdict="applies")),
    ("the order is that of the stamps", lambda s: s.edit_entries("close", stamp=0)),
    ("packed commands stay apart", lambda s: s.edit_entries("close", hash="open")),
    ("packed commands stay apart", lambda s: s.edit_entries("close", size=121)),
    ("accepted has its place", lambda s: s.edit_answer("close", index=1)),
    ("only what was sent", lambda s: s.edit_entries("open", digest="garbled")),
    ("only what was sent", lambda s: s.append_everywhere("invented")),
    ("accepted is never lost", lambda s: s.remove(s.entries("maybe"))),
    ("accepted is never lost", lambda s: s.remove(s.entries("maybe")[1:])),
    ("accepted has its place", lambda s: s.edit_answer("open", index=2)),
    ("accepted has its place", lambda s: s.find("ask", command="open")[0].update(began=99)),
    ("no skip or repeat", lambda s: s.remove(s.entries("close")[1:])),
    ("no skip or repeat", lambda s: s.deliver(2, 3, "maybe")),
    ("delivered once", lambda s: s.append_everywhere("open")),
    ("delivered once", lambda s: s.retry_on_another_disk("open", "wipe", index=4) or s.append_everywhere("open")),
    ("prefix is kept", lambda s: s.find("status", node=1)[0].update(delivered=2)),
    ("prefix is kept", lambda s: s.find("status")[0].update(first_index=2)),
    ("everyone catches up", lambda s: s.remove(s.find("final_log", node=2))),
    ("everyone catches up", lambda s: s.add("stuck", stage="settling")),
    ("a cut off node pauses", lambda s: s.while_deaf(lambda: s.submit("alone", 6))),
    ("a cut off node pauses", lambda s: s.while_deaf(lambda: s.submit_unanswered_and_deliver("alone"))),
    ("a full disk confirms nothing", lambda s: s.while_full(lambda: s.submit("unsaved", 6, state="queued"))),
    ("a full disk confirms nothing", lambda s: s.while_full(lambda: s.submit_unanswered_and_deliver("unsaved"))),
    ("a view has one set of voters", lambda s: s.find("status", node=1)[0].update(voters=[1])),
    ("a view has one set of voters", lambda s: s.status(1, view=2, voters=list(range(1, 11)))),
    ("a view has one set of voters", lambda s: s.find("status", view=0)[0].update(voters=[1, 3])),
    ("a view has one set of voters", lambda s: s.found_with(32)),
    ("dropped is never delivered", lambda s: s.retry_on_another_disk("open", "wipe", state="expired")),
    ("dropped is never delivered", lambda s: s.retry_on_another_disk("open", "rollback", state="unsent")),
    ("dropped is never delivered", lambda s: s.retry_on_another_disk("open", "copy", state="unsent")),
    ("dropped is never delivered", lambda s: s.append_everywhere("late")),
    ("dropped is never delivered", lambda s: s.append_everywhere("ajar")),
    ("refused is never delivered", lambda s: s.append_everywhere("impostor")),
    ("nothing is dropped without cause", lambda s: s.find("command", command="late")[0].update(expiry_s=None)),
    ("nothing is dropped without cause", lambda s: s.find("command", command="late")[0].update(expiry_s=30)),
    ("whoever loses is told", lambda s: s.answer("close", 3, index=2, receipt="cancelled")),
    ("only what may be later supersedes", lambda s: s.edit_entries("close", targets=[], superseded_at=[2])),
    ("nothing is dropped without cause", lambda s: s.edit_answer("late", state="in_doubt")),
    ("nothing is sent past its expiry", lambda s: s.edit_entries("open", waited_s=22)),
    ("saved commands are settled", lambda s: s.submit("lost", 6, wait="queued", state="queued")),
    ("final states stay", lambda s: s.answer("open", 1, status=504, state="pending")),
    ("retry keys hold", lambda s: s.answer("open", 9, index=1)),
    ("retry keys hold", lambda s: s.answer("open", None, status=404)),
    ("retry keys hold", lambda s: s.answer("impostor", 1, status=504, state="queued", digest="open")),
    ("urgent is not followed by older", lambda s: s.swap("open", "close")),
    ("verdicts follow the log", lambda s: s.edit_entries("maybe", verdict="applies")),
    ("verdicts follow the log", lambda s: s.edit_answer("maybe", verdict="applies")),
    ("receipts are true", lambda s: s.find("report")[0].update(outcome="failed")),
    ("receipts are true", lambda s: s.find("status", node=2)[1].update(delivered=1)),
    ("receipts are true", lambda s: s.find("report")[0].update(t=99)),
    ("receipts are true", lambda s: s.answer("close", 3, index=2, receipt="disputed")),
    ("whoever loses is told", lambda s: s.retry_on_another_disk("open", "wipe", state="in_doubt", receipt="cancelled")),
    ("a saved report stands", lambda s: s.report("close", "failed", 200)),
    ("no answer is short", lambda s: s.read(2, last=2, booted=s.now())),
    ("no answer is short", lambda s: s.read(2, last=0, booted=s.now())),
    ("no answer is short", lambda s: s.status(2, delivered=2, booted=s.now())),
    ("only a caught up node answers", lambda s: s.find("read")[0].update(status=200, error=None)),
    ("only a caught up node answers", lambda s: s.read(2, status=503, error="catching_up")),
    ("delivering has recent evidence", lambda s: s.status(2, evidence_age_s=None)),
    ("delivering has recent evidence", lambda s: s.status(2, evidence_age_s=101)),
    ("delivering has recent evidence", lambda s: s.status(2, caught_up=False)),
    ("delivering has recent evidence", lambda s: s.status(1, source=False)),
    ("delivering has recent evidence", lambda s: s.after_a_minute_of_silence(2, evidence_age_s=30)),
    ("delivering has recent evidence", lambda s: s.after_a_minute_of_silence(1, evidence_age_s=70)),
    ("a chosen expiry travels", lambda s: s.edit_entries("open", expires_after_s=None, expired=False)),
    ("a chosen expiry travels", lambda s: s.edit_entries("open", expires_after_s=21)),
    ("a chosen expiry travels", lambda s: s.edit_entries("open", expired=False)),
    ("a chosen expiry travels", lambda s: s.edit_entries("open", age_s=STORY_AGE_S, expired=False)),
    ("a chosen expiry travels", lambda s: s.edit_entries("open", age_s=1)),
    ("a chosen expiry travels", lambda s: s.edit_entries("close", expired=True)),
    ("no age is too small", lambda s: s.edit_entries("close", age_s=50)),
    ("no age is too small", lambda s: s.edit_entries("close", waited_s=30)),
    ("receipts are true", lambda s: s.edit_answer("open", confirmed=True)),
    ("receipts only advance", lambda s: s.answer("close", 3, index=2, receipt="delivered")),
    ("success means what was asked", lambda s: s.find("answer", command="maybe")[0].update(status=200)),
    ("success means what was asked", lambda s: s.answer("open", 1, index=1, wait="delivered")),
    ("errors mean what they say", lambda s: s.edit_answer("maybe", error="failed")),
    ("errors mean what they say", lambda s: s.answer("open", 1, index=1, status=410, error="expired")),
    ("answers describe their command", lambda s: s.edit_answer("close", urgent=False)),
    ("answers describe their command", lambda s: s.edit_answer("late", ticket=1)),
    ("answers describe their command", lambda s: s.edit_answer("close", stamp=7)),
    ("ages are possible", lambda s: s.edit_entries("close", age_s=600)),
    ("ages are possible", lambda s: s.entries("close")[1].update(booted=s.entries("open")[1]["t"])),
    ("bytes stay text", lambda s: s.edit_entries("open", text_is_plain=False)),
    ("bad requests are refused", lambda s: s.find("mistake")[0].update(status=200, error=None)),
    ("stale entries are marked", lambda s: s.edit_entries("open", catch_up=False)),
    ("foreign cursors are refused", lambda s: s.find("foreign_cursor")[0].update(status=200, error=None)),
    ("nothing dies or halts", lambda s: s.find("status")[0].update(halted=True)),
    ("nothing dies or halts", lambda s: s.add("died", process="node 2", code=-6, last_words="")),
]

LATER_DOCTORINGS = [
    ("one order", lambda s: s.entries("sound")[1]["entry"].update(zone_except=SETTINGS.zone_members()[-1:])),
    ("only what was sent", lambda s: s.edit_entries("sound", zone_except=SETTINGS.zone_members()[-1:])),
    ("only what was sent", lambda s: s.edit_entries("mine", subject="other")),
    ("verdicts follow the log", lambda s: s.edit_entries("mine", verdict="overridden")),
    ("verdicts follow the log", lambda s: s.log("unaware", if_quiet_since=5, targets=[1])),
    ("one console wins a hand off", lambda s: s.entries("yours")[1]["entry"].update(verdict="applies")),
    ("one console wins a hand off", lambda s: s.answer("yours", 7, index=5)),
    ("a zone names its members", lambda s: s.edit_entries("sound", targets=[])),
    ("the table of units is true", lambda s: s.row().update(state="open")),
    ("the table of units is true", lambda s: s.row().update(battery=86)),
    ("the table of units is true", lambda s: s.row()["last_command"].update(receipt="failed")),
    ("the table of units is true", lambda s: s.row()["last_command"].update(index=4, receipt="unknown")),
    ("the record keeps true receipts", lambda s: s.find("exported")[0].update(command="open")),
    ("the record keeps true receipts", lambda s: s.find("exported")[0].update(receipts=[])),
    ("no true command is forged", lambda s: s.entries("open")[1]["entry"].update(verdict="forged")),
    ("no true command is forged", lambda s: s.edit_entries("long", verdict="order")),
    ("no true command is forged", lambda s: s.status(1, newest_forged=2)),
    ("proofs reach their targets", lambda s: s.edit_entries("mine", proof="none", authenticated=False)),
    ("proofs reach their targets", lambda s: s.edit_entries("open", size=200, proof="macs", authenticated=False)),
    ("proofs reach their targets", lambda s: s.find("command", command="long")[0].update(require_proof=True)),
    ("proofs reach their targets", lambda s: s.edit_entries("long", authenticated=True)),
    ("a revoked console commands nothing", lambda s: s.edit_entries("theft", verdict="applies")),
    ("a revoked console commands nothing", lambda s: s.edit_entries("theft", authenticated=True)),
    ("a revoked unit is shut out", lambda s: s.deliver(3, 10, "secret")),
    ("success means what was asked", lambda s: s.answer("theft", 7, index=9)),
    ("errors mean what they say", lambda s: s.answer("secret", 7, index=10, status=409, error="revoked")),
    ("a revoked unit is shut out", lambda s: s.status(3)),
    ("every other unit follows the key", lambda s: s.status(2, orders=OLD_KEY)),
    ("every other unit follows the key", lambda s: s.status(2, orders=OLD_KEY) or s.status(2)),
    ("every other unit follows the key", lambda s: s.status(2, orders=NEW_KEY | {"count": 2})),
    ("every other unit follows the key", lambda s: s.add("revoke", code=5, words="")),
    ("receipts are true", lambda s: s.find("answer")[-1]["body"]["receipts"][0].update(reason="made up")),
    ("answers describe their command", lambda s: s.find("answer")[-1]["body"]["receipts"][0].update(name="unit-1")),
]

ROSTER_DOCTORINGS = [
    ("one order", lambda s: s.entries("stale")[1]["entry"].update(targets=[2], superseded_at=[])),
    ("urgent is not followed by older", lambda s: s.edit_entries("stale", targets=[2], superseded_at=[])),
    ("only what may be later supersedes", lambda s: s.edit_entries("halt", verdict="overridden")),
    ("whoever loses is told", lambda s: s.edit_answer("stale", superseded_at=[], receipts=[])),
    ("whoever loses is told", lambda s: s.edit_answer("stale", superseded_at=None, receipts=[])),
    ("success means what was asked", lambda s: s.find("answer", command="stale")[-1].update(status=200)),
    ("one order", lambda s: s.entries("shut")[1]["entry"].update(cursor="other")),
    ("only what was sent", lambda s: s.edit_entries("advance", console=2)),
    ("only what was sent", lambda s: s.edit_entries("advance", zone_except=[1])),
    ("accepted is never lost", lambda s: s.edit_entries("shut", verdict="repeat", repeat_of=None)),
    ("accepted has its place", lambda s: s.tell_of_shut(1, node=2, index=16, stamp=13616, repeat=None)),
    ("delivered once", lambda s: s.edit_entries("shut", verdict="applies")),
    ("only a retry is a repeat", lambda s: s.edit_entries("shut", repeat_of=13)),
    ("only a retry is a repeat", lambda s: s.edit_entries("advance", verdict="repeat", repeat_of=10)),
    ("only a retry is a repeat", lambda s: s.edit_entries("close", overtaken=[7]) or
        s.edit_entries("secret", verdict="repeat", repeat_of=None)),
    ("only a retry is a repeat", lambda s: s.edit_answer("maybe", repeat=True)),
    ("only a retry is a repeat", lambda s: s.edit_answer("shut", repeat=False)),
    ("only a retry is a repeat", lambda s: s.find("answer", command="impostor")[0].update(status=409)),
    ("retry keys hold", lambda s: s.tell_of_shut(2, node=2, repeat=True)),
    ("the inbox is exact", lambda s: s.find("inbox")[0]["indexes"].remove(13)),
    ("the inbox is exact", lambda s: s.find("inbox")[0]["indexes"].append(16)),
    ("the inbox is exact", lambda s: s.find("inbox")[0]["indexes"].insert(1, 9)),
    ("the inbox is exact", lambda s: s.find("inbox")[0].update(booted=0)),
    ("the inbox is exact", lambda s: s.find("inbox")[0].update(after="at-13", had=13, indexes=[13, 15])),
    ("the inbox is exact", lambda s: s.find("inbox")[0].update(after="at-13", had=13, indexes=[10, 15])),
    ("the inbox is exact", lambda s: s.find("inbox")[0].update(after="at-13", had=10, indexes=[12, 15])),
    ("the inbox is exact", lambda s: s.find("inbox")[0].update(after="at-13", had=10, indexes=[15, 13])),
    ("the inbox is exact", lambda s: s.find("inbox")[0].update(is_sound=False)),
    ("the inbox is exact", lambda s: s.find("inbox")[0].update(status=409, error="other_history")),
    ("the inbox is exact", lambda s: s.find("inbox")[0].update(status=503, error="behind_cursor", booted=s.now())),
    ("foreign cursors are refused", lambda s: s.add("other_history", node=1, status=200, error=None)),
    ("verdicts follow the log", lambda s: s.edit_entries("crossed", roster_number=2)),
    ("a zone names its members", lambda s: s.find("change")[0].update(front=[2])),
    ("a change is made once", lambda s: s.order_again()),
    ("a change is made once", lambda s: s.find("provision")[0].update(index=12)),
    ("a change is made once", lambda s: s.add("provision", code=5, index=None, words="")),
    ("a name reaches its holder", lambda s: s.edit_entries("crossed", verdict="applies", roster_number=2)),
    ("a sender awaits whom the entry names", lambda s: s.answer("advance", 7, index=13)),
    ("a replaced unit confirms nothing", lambda s: s.tell_of_shut(8, receipt="done")),
    ("every other unit follows the key", lambda s: s.order_again(voided=[3])),
    ("no age is too small", lambda s: s.edit_entries("close", age_max_s=50)),
    ("a live command is never called expired", lambda s: s.edit_entries("shut", expiry="expired", expired=True)),
    ("a live command is never called expired", lambda s: s.edit_entries("shut", expiry="unknown")),
    ("a live command is never called expired",
        lambda s: s.edit_entries("shut", expiry="unknown", expired=True, age_max_s=9)),
    ("a live command is never called expired", lambda s: s.edit_entries("shut", age_min_s=600)),
    ("events are true", lambda s: s.find("heard")[0]["events"][0].update(text="flood")),
    ("events are true", lambda s: s.find("heard")[0]["events"][0].update(node=3)),
    ("events are true", lambda s: s.find("heard")[0]["events"][0].update(id="other")),
    ("events are true", lambda s: s.find("heard")[0]["events"][0].update(age_min_s=60)),
    ("events are true", lambda s: s.find("heard")[0]["events"].extend(s.find("event_list")[0]["events"])),
    ("a saved event arrives", lambda s: s.find("event_list")[0]["events"].pop(0)),
    ("a saved event arrives", lambda s: s.find("event_list")[0].update(events=[])),
    ("a reader skips no event", lambda s: s.find("heard")[0]["events"].pop(0)),
]


def test_an_honest_record_tests_every_promise_and_keeps_it():
    assert Story().broken() == LongerStory().broken() == []
    assert [str(v) for v in judge(History(RosterStory().events)) if v.violations or not v.cases] == []


@pytest.mark.parametrize("promise, doctor", DOCTORINGS)
def test_a_doctored_record_is_caught(promise, doctor):
    story = Story()
    doctor(story)
    assert promise in story.broken()


@pytest.mark.parametrize("promise, doctor", LATER_DOCTORINGS)
def test_a_doctored_longer_record_is_caught(promise, doctor):
    story = LongerStory()
    doctor(story)
    assert promise in story.broken()


@pytest.mark.parametrize("promise, doctor", ROSTER_DOCTORINGS)
def test_a_doctored_record_of_changes_and_retries_is_caught(promise, doctor):
    story = RosterStory()
    doctor(story)
    assert promise in story.broken()


def test_every_promise_has_a_doctored_record():
    doctored = {promise for promise, _ in DOCTORINGS + LATER_DOCTORINGS + ROSTER_DOCTORINGS}
    assert doctored == {promise.__name__.replace("_", " ") for promise in PROMISES}


def test_catch_up_is_timed_on_the_clock_of_the_mesh():
    story = Story()
    story.status(1, mesh_time=0)
    story.deliver(1, 4, "missed")
    story.add("boot", node=2)
    story.deliver(2, 4, "missed")
    story.status(1, mesh_time=round(4 * 6 / TICK_S))  # Six seconds from each event to the next.
    assert list(map(str, catch_up(History(story.events)))) == [
        "  MISSED    catch-up after a restart: 1 returns, median 6.0 s, 1 over 5 s; the longest 6.0 s for 1 commands"
    ]


def test_cost_counts_each_boot_from_the_first_submission():
    story = Story()
    story.events[0]["settings"]["seconds"] = 100
    story.add("frames", node=1, count=50, t=0)
    story.add("frames", node=1, count=54)
    story.add("frames", node=1, count=2, booted=9)
    story.submit("next", 6)
    assert "0.500 frames a node a command, for 3 commands" in cost(History(story.events)).words


def test_an_old_disk_excuses_forgetting_but_not_a_false_expiry():
    story = Story()
    story.add("disk", node=1, change="rollback")
    story.add("boot", node=1)
    story.answer("close", None, wait=None, status=404)
    story.status(1, delivered=0, caught_up=False, summary="Paused", booted=story.now())
    assert story.broken() == []

    story.answer("open", 1, wait=None, state="expired")
    assert story.broken() == ["dropped is never delivered"]


@pytest.mark.parametrize("answer", [
    {"status": 409, "error": "unsent", "state": "unsent"},
    {"status": 409, "error": "in_doubt", "state": "in_doubt"},
])
def test_an_earlier_change_of_disk_is_no_cause_to_drop_a_later_command(answer: dict[str, object]) -> None:
    story = Story()
    story.add("disk", node=1, change="wipe")
    story.submit("later", 6, **answer)
    assert "nothing is dropped without cause" in story.broken()


@pytest.mark.parametrize("is_frozen", [False, True])
def test_only_a_fault_lets_a_command_lose_to_one_that_its_console_had_long_had(is_frozen):
    story = Story()
    story.status(1)
    story.events += [story.events[-1] | {"kind": "idle"}] * 3
    story.status(1)
    if is_frozen:
        story.add("fault", fault="pause", node=1)
    story.submit("new", 6, wait="queued", state="queued")
    story.deliver(1, 4, "new", targets=[], superseded_at=[2])
    assert ("only what may be later supersedes" in story.broken()) != is_frozen


@pytest.mark.parametrize("state, battery", [("open", 80), ("shut", 40)])
@pytest.mark.parametrize("age_s, caught", [(5, True), (20, False)])
def test_a_state_and_another_states_battery_may_have_one_age_only_if_it_is_true(state, battery, age_s, caught):
    story = LongerStory()
    story.add("state", node=2, state="open", battery=40)
    story.add("state_taken", node=2)
    story.status(2, delivered=10, mesh_time=1)
    story.status(1, delivered=10, mesh_time=1 + 20 / TICK_S)
    row = story.row() | {"state": state, "battery": battery, "state_age_s": age_s, "battery_age_s": age_s}
    story.add("units", node=1, rows=[row])
    assert ("the table of units is true" in story.broken()) == caught


@pytest.mark.parametrize("last_proof, authenticated, caught",
                         [("signature", True, False), ("signature", False, True), ("macs", True, True)])
def test_a_packed_command_is_proven_by_the_signature_of_its_frame(last_proof, authenticated, caught):
    story = Story()
    story.edit_entries("open", targets=[], size=117, proof="in_pack", authenticated=authenticated)
    story.edit_entries("close", proof=last_proof)
    assert ("proofs reach their targets" in story.broken()) == caught


@pytest.mark.parametrize("proof, node, enrolment, caught", [
    ("macs", 2, 14, False), ("signature", 2, 14, True), ("macs", 1, 14, True), ("macs", 2, 15, True),
])
def test_only_a_new_unit_that_cannot_prove_the_first_try_may_doubt_a_repeat(proof, node, enrolment, caught):
    story = RosterStory()
    story.edit_entries("shut", proof=proof)
    story.find("orders")[-1].update(enrolments=[enrolment])
    reading = story.find("entry", node=node)[15]
    reading.update(booted=story.find("disk")[0]["t"])
    reading["entry"].update(verdict="unknown", repeat_of=None)
    assert ("one order" in story.broken()) == caught


def test_a_failed_run_is_summed_up_by_its_first_cause():
    verdicts = [Verdict("one order", 2, ["node 1 gave another"]), Verdict("everyone catches up", 1, ["it stuck"]),
                Verdict("delivered once", 0, []), Verdict("prefix is kept", 1, [])]
    result = CompletedProcess([], 1, "\n".join(["Playing", *map(str, verdicts)]), "")
    assert cause_first(result).splitlines()[:2] == [
        "everyone catches up: it stuck; one order: node 1 gave another; untested  delivered once (0 cases)", "Playing"]


def test_a_retry_on_a_wiped_disk_may_send_what_had_expired():
    story = Story()
    story.add("disk", node=1, change="wipe")
    story.answer("late", 9, wait="queued", state="queued")
    story.append_everywhere("late")
    assert "dropped is never delivered" not in story.broken()


@pytest.mark.parametrize("change, caught", [("copy", False), ("rollback", True)])
def test_only_a_copy_may_send_what_is_unsent(change, caught):
    story = Story()
    story.add("disk", node=1, change=change)
    story.submit("doubtful", 6, status=409, error="unsent", state="unsent")
    story.append_everywhere("doubtful")
    assert ("dropped is never delivered" in story.broken()) == caught


def test_a_relay_may_deliver_on_evidence_that_is_as_old_as_its_silence():
    story = Story()
    story.after_a_minute_of_silence(2, evidence_age_s=70)
    assert "delivering has recent evidence" not in story.broken()


def test_a_mesh_may_have_31_founders():
    story = Story()
    story.found_with(31)
    assert story.broken() == []


def test_a_stopped_clock_does_not_excuse_an_early_expiry():
    story = Story()
    for _ in range(40):
        story.status(1)
        story.events[-1]["summary"] = "The radio does not answer"
    story.submit("hasty", 6, expiry_s=30, status=410, error="expired", state="expired")
    assert story.broken() == ["nothing is dropped without cause"]


@pytest.mark.parametrize("has_answered_since", [False, True])
def test_a_request_counts_from_before_a_freeze_until_the_original_itself_has_answered(has_answered_since):
    story = Story()
    story.add("disk", node=1, change="copy")
    for _ in range(40):
        story.status(1)
    story.add("disk", node=1, change="original")
    if has_answered_since:
        story.status(1)
    story.submit("hasty", 6, expiry_s=30, status=410, error="expired", state="expired")
    assert ("nothing is dropped without cause" in story.broken()) == has_answered_since


def test_a_request_to_a_second_copy_does_not_count_from_the_first():
    story = Story()
    story.add("disk", node=1, change="copy")
    story.status(1)
    story.add("disk", node=1, change="original")
    for _ in range(40):
        story.status(1)
    story.add("disk", node=1, change="copy")
    story.submit("hasty", 6, expiry_s=30, status=410, error="expired", state="expired")
    assert "nothing is dropped without cause" in story.broken()


@pytest.mark.parametrize("place", ["at-13", "at-14"])
def test_the_inbox_may_give_late_what_its_reader_has_not_had(place):
    story = RosterStory()
    story.find("inbox")[0].update(after=place, had=10, indexes=[13, 15])
    assert story.broken() == []


@pytest.mark.parametrize("text, plain", [("gate \\x1b7", True), ("gate \x1b7", False), ("gate \x9b7", False)])
def test_the_record_notes_control_characters(text, plain):
    assert condense({"payload_base64": "", "text": text})["text_is_plain"] == plain


def test_records_merge_despite_a_torn_line(tmp_path):
    lines = [json.dumps(event) for event in Story().events]
    (tmp_path / "a").write_text("\n".join(lines[:9] + ['{"kind": "entry", "entry": {}'] + lines[9:-5]))
    (tmp_path / "b").write_text("\n".join(lines[-5:] + ['{"kind": "sta\0\0']))
    events = read_records([tmp_path / "a", tmp_path / "b"])
    assert len(events) == len(lines)
    assert not any(verdict.violations for verdict in judge(History(events)))
