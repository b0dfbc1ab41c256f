"""Judges a soak's record. It knows only what the clients sent and got back, and the faults.

Each event has `t`, and a request also `t0`, so its answer was made between the two. The medium's time stands while it
waits for a lost node. So "at least so long" is measured on the medium's true time, which a lone unit of another mesh
gives (`clock` events), and "at most so long" on that and the machine's clock.
"""

import bisect
import json
import sys
import tomllib
from collections import Counter, defaultdict
from datetime import datetime
from itertools import pairwise

INF = float("inf")
RECONNECT_S = 2
ROUND_TRIP_S = 5
NODE_STALL_S, MEDIUM_STALL_S = 1.1, 0.7  # The shortest that can break their link, by airlink/link/timing.h.
JOINING_S = 40  # Of calm, in which all nodes come to share a clock.
RETRY_WRITE_S = 6  # For a failed write to be tried again, and to end on the slowest disk.
MADE_UP_S = 0.5  # The lag that each medium may make up.
WHOLE_FIELD = ("blackout", "staggered", "dark", "cards")  # No running node carries the clock across these.
FIXED = [
    "mesh", "console", "digest", "stamp", "hash", "zone", "zone_except", "subject", "if_quiet_since", "repeat_of",
    "cursor", "waited_s", "expires_after_s", "retry_tag", "proof"
]
RANK = {"unknown": 0, "delivered": 1, "done": 2, "failed": 2, "cancelled": 2, "disputed": 2}
ERRORS = {
    "expired": 410, "unsent": 409, "in_doubt": 409, "overridden": 409, "failed": 409,
    "overtaken": 409, "timed_out": 504
}


def group(items, key):
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def shared_verdict(entry):
    """Which proofs a node can check is its own affair, and so is the unit that a reader asks about. The rest of a
    verdict is alike at every node."""
    return "applies" if entry["verdict"] in ("unproven", "superseded") else entry["verdict"]


def earlier_and_later(pairs):
    """Of (event, value) pairs, gives each with the values of those that had ended before it began, newly so."""
    ended, at = sorted(pairs, key=lambda p: p[0]["t"]), 0
    for event, value in sorted(pairs, key=lambda p: p[0]["t0"]):
        first = at
        while at < len(ended) and ended[at][0]["t"] < event["t0"]:
            at += 1
        yield event, value, ended[first:at]


def silences(signs, least):
    """Each sign of life came between two times. Gives the spans that may have had none for so long."""
    spans, next_by = [], INF
    for since, by in sorted(signs, reverse=True):
        spans += [(since, next_by)] * (next_by - since > least)
        next_by = min(next_by, by)
    return spans


class Highest:
    """The highest value told before a time."""

    def __init__(self, pairs):
        self.times, self.values = [-INF], [0]
        for time, value in sorted(pairs):
            if value > self.values[-1]:
                self.times.append(time), self.values.append(value)

    def before(self, time):
        return self.values[bisect.bisect_left(self.times, time) - 1]


class Judge:
    def __init__(self, events):
        self.of, self.breaches, self.cases = group(events, lambda e: e["kind"]), defaultdict(list), Counter()
        self.field = self.of["field"][0]
        self.zones, self.start, self.slow = self.field["zones"], self.field["t"], self.field.get("slowdown", 1)
        self.commands = {c["id"]: c | {"tries": [], "told": []} for c in self.of["command"]}
        self.by_digest = {c["digest"]: c for c in self.commands.values()}
        for event in self.of["submit"]:
            self.commands[event["id"]]["tries"].append(event)
        self.readings = [
            (e, d) for e in self.of["read"] + self.of["follow"] + self.of["sieve"] if e["code"] == 200
            for d in e["docs"]
        ]
        self.accounts = [
            (e, d) for kind in ("submit", "show", "change", "list") for e in self.of[kind] for d in e["docs"]
            if "ticket" in d
        ]
        self.statuses = [(e, e["docs"][0]) for e in self.of["status"] if e["code"] == 200]
        self.statuses_of = group(self.statuses, lambda p: (p[0]["node"], p[0]["boot"]))
        self.log, self.seen, self.superseded = {}, {}, {}
        self.judged_whole = {d["index"] for e, d in self.readings if not d["may_be_superseded"]}
        for event, entry in self.readings:  # The rules on addresses need every target.
            lost = set(entry["superseded_at"] or [])
            # A relay knows no other unit's zones, so it may not know what stands there.
            asked, node = event["query"].get("target"), event["node"]
            if (entry["verdict"] == "unknown" and entry["may_be_superseded"] and asked in entry["targets"]
                    and node not in (asked, *self.field["consoles"])):
                entry["verdict"] = "applies" if entry["authenticated"] else "unproven"
            self.superseded.setdefault(entry["index"], set()).update(lost)
            entry["targets"] = sorted({*entry["targets"], *(lost & {event["node"]} if entry["zone"] else lost)})
        for event, entry in sorted(self.readings, key=lambda p: p[0]["t"]):
            self.log.setdefault(entry["index"], entry), self.seen.setdefault(entry["index"], event["t"])
        self.logged = group((e for e in self.log.values() if e["verdict"] != "repeat"), lambda e: e["digest"])
        for event, account in self.accounts:
            if account["digest"] in self.by_digest:
                self.by_digest[account["digest"]]["told"].append((event, account))
        self.clock = sorted(self.of["clock"], key=lambda e: e["t"])
        self.clock_ends, self.clock_starts = [e["t"] for e in self.clock], [e["t0"] for e in self.clock]
        self.media_away = [
            (e["t"], self.mended(e) + RECONNECT_S) for e in self.of["fault"] if e["what"] in ("medium", "dark")
        ]
        self.boots = {(e["node"], e["boot"]): e["t"] for e in self.of["on"]}
        had = [(e, d["index"]) for e, d in self.readings] + [(e, s["delivered"]) for e, s in self.statuses]
        self.had = defaultdict(lambda: Highest([]), {disk: Highest((e["t"], n) for e, n in pairs) for disk, pairs in
                                                     group(had, lambda p: (p[0]["node"], p[0]["disk"])).items()})
        self.anyone_had = Highest((t, index) for index, t in self.seen.items())
        self.end = self.of["end"][0]["t"]
        self.calm = (self.end - self.of["healed"][0]["t"]) / self.slow

    def expect(self, holds, rule, event, words):
        """`words` is a function, so that only a breach costs its time."""
        self.cases[rule] += 1
        if not holds:
            self.breaches[rule].append(f"at {event['t'] - self.start:.1f} s, node {event.get('node')}: {words()}")

    def at_least(self, since, until):
        """The least true time between two instants."""
        after, before = bisect.bisect_left(self.clock_starts, since), bisect.bisect_right(self.clock_ends, until) - 1
        return max(0, self.clock[before]["true"] - self.clock[after]["true"] - 0.15) if after <= before else 0

    def at_most(self, since, until):
        """A medium that has fallen behind makes up for it, so its time can pass faster than the machine's."""
        before, after = bisect.bisect_right(self.clock_ends, since) - 1, bisect.bisect_left(self.clock_starts, until)
        before, after = self.clock[max(before, 0)], self.clock[min(after, len(self.clock) - 1)]
        outages = sum(began < until and since < ended for began, ended in self.media_away)
        return max(until - since + MADE_UP_S * (outages + bool(outages)), after["true"] - before["true"])

    def spells(self, node, begins, ends):
        times = sorted(e["t"] for kind in ends for e in self.of[kind] if e["node"] == node)
        return [(e["t"], next((t for t in times if t > e["t"]), INF)) for e in self.of[begins] if e["node"] == node]

    def asked_targets(self, command):
        words = command["query"].get("targets", "")
        if words.startswith("zone:"):
            return set(self.zones[words[5:]])
        return {int(word.lower().replace("unit", "").strip("-_")) for word in words.split(",") if word}

    def targets(self, entry):
        return set(self.zones[entry["zone"]]) - set(entry["zone_except"]) if entry["zone"] else set(entry["targets"])

    def standing(self, entry):
        lost = self.superseded.get(entry["index"], set())
        return self.targets(entry) - lost if shared_verdict(entry) == "applies" else set()

    def entry_of(self, command):
        return next(iter(self.logged.get(command["digest"], [])), None)

    @staticmethod
    def began(command):
        return min((t["t0"] for t in command["tries"]), default=INF)

    def dated(self, command):
        """Its age and expiry count from here. A request with no token spans the whole freeze in which it came."""
        began, freezes = self.began(command), self.spells(command["console"], "frozen", ["thawed"])
        return min([began] + [a for a, b in freezes if a < began < b + 1])

    @staticmethod
    def taken_by(command):
        """By then every try that can have made the command had been taken."""
        told = group(command["told"], lambda p: p[0]["disk"])
        return max(
            (
                min((e["t"] for e, a in told[t["disk"]] if a["state"] != "saving"), default=INF)
                for t in command["tries"]
            ),
            default=INF
        )

    def life(self, command):
        expiry = command["query"].get("expiry_s", 30 * self.slow)
        return INF if expiry == "never" else expiry - command["query"].get("waited_s", 0)

    def is_true_repeat(self, command, entry):
        """Only a change of disk makes a console send it again. Its first try is in the log."""
        console, began, first = command["console"], self.began(command), self.entry_of(command)
        return (any(e["node"] == console and began < e["t"] < self.seen[entry["index"]] for e in self.of["disk"])
                and first and entry["repeat_of"] == first["index"] < entry["index"])

    def check_log(self):
        for event, entry in self.readings:
            first, node = self.log[entry["index"]], event["node"]
            differ = [k for k in FIXED + ["targets"] * (not entry["zone"]) if entry.get(k) != first.get(k)]
            differ += ["verdict"] * (shared_verdict(entry) != shared_verdict(first))
            self.expect(
                entry["verdict"] != ("unproven" if entry["authenticated"] else "applies"), "applies_is_proven", event,
                lambda: entry
            )
            has_lost = event["query"].get("target") in (entry["superseded_at"] or [])
            differ += ["superseded"] * ((entry["verdict"] == "superseded") != has_lost)
            self.expect(not differ, "one_order", event, lambda: f"entry {entry['index']} differs in {differ}")
            self.expect(
                all(ord(c) >= 32 and not 127 <= ord(c) < 160 for c in entry["text"]), "text_is_text", event,
                lambda: ascii(entry["text"])
            )
            if entry["zone"] in self.zones:
                self.expect(
                    entry["targets"] == [node] * (node in self.targets(entry)), "zone_members", event, lambda: entry
                )
            command = self.by_digest.get(entry["digest"], {"size": 0, "query": {}})
            if entry["verdict"] == "order":
                continue
            if command["size"] < 100 or command["size"] > 300 or entry["zone"] or node in entry["targets"]:
                self.expect(entry["authenticated"], "authenticated", event, lambda: entry)
            elif "require_proof" in command["query"]:
                self.expect(
                    entry["authenticated"], "require_proof_with_targets" if entry["targets"] else "require_proof",
                    event, lambda: entry
                )
        for index, entry in self.log.items():
            event, command, before = (
                {"t": self.seen[index]}, self.by_digest.get(entry["digest"]), self.log.get(index - 1)
            )
            self.expect(
                not before or (before["stamp"], before["console"]) <= (entry["stamp"], entry["console"]), "stamp_order",
                event, lambda: entry
            )
            if entry["verdict"] == "order":
                self.expect(False, "only_what_was_sent", event, lambda: entry)
                continue
            query = command["query"] if command else {}
            self.expect(
                command and self.began(command) < event["t"] and command["console"] == entry["console"]
                and self.targets(entry) <= self.asked_targets(command)
                and bool(self.targets(entry)) == ("targets" in query)
                and all(entry[k] == query.get(k) for k in ("subject", "if_quiet_since")),
                "only_what_was_sent", event, lambda: entry
            )
            self.expect(len(self.logged[entry["digest"]]) <= 1, "delivered_once", event, lambda: entry)
            self.expect(
                (entry["expires_after_s"] is not None) == (query.get("expiry_s", "never") != "never"), "expiry_travels",
                event, lambda: entry
            )
            since = entry["if_quiet_since"]
            between = [self.log.get(n) for n in range(since + 1, index)] if since is not None else []
            if entry["verdict"] == "repeat":
                self.expect(command and self.is_true_repeat(command, entry), "repeat_is_true", event, lambda: entry)
            elif None not in between:
                between = [e for e in between if e["verdict"] != "repeat"]
                clash = any(
                    e["subject"] == entry["subject"]
                    if entry["subject"]
                    else self.targets(entry) & set(self.zones[e["zone"]] if e["zone"] else e["targets"])
                    for e in between
                )
                self.expect(
                    shared_verdict(entry) == ("overridden" if clash else "applies"), "verdict", event, lambda: entry
                )
        for lines in group(self.of["follow"], lambda e: e["stream"]).values():
            for place, event in enumerate(lines):
                self.expect(
                    event["docs"][0]["index"] == event["query"]["from"] + place, "no_skip_or_repeat", event,
                    lambda: event["docs"]
                )

    def needs_others_zones(self, read):
        """Whether a relay was asked for another unit's entries, over a span with a zone's command."""
        query, node = read["query"], read["node"]
        target, first = query.get("target"), query.get("from", 1)
        if not isinstance(target, int) or target == node or node in self.field["consoles"]:
            return False
        if "tail" in query:
            sure = self.had[node, read["disk"]].before(read["t0"])
            named = [n for n, e in sorted(self.log.items()) if n <= sure and not e["zone"] and target in e["targets"]]
            first = ([1] * query["tail"] + named)[-query["tail"]]
        return any(
            e["zone"] and n >= first and self.began(self.by_digest[e["digest"]]) < read["t"]
            for n, e in self.log.items()
        )

    def check_reads(self):
        matching, sieves = {}, group(self.of["sieve"], lambda e: e["stream"]).values()
        for event in self.of["read"] + [
            lines[-1] | {"docs": [e["docs"][0] for e in lines], "t0": 0} for lines in sieves
        ]:
            query, node, error = event["query"], event["node"], event["docs"][0].get("error") if event["docs"] else None
            self.expect(error != "refilling", "sound_log_called_damaged", event, lambda: query)
            self.expect(
                event["code"] in (0, 200, 503) or event["code"] == 400 and self.needs_others_zones(event),
                "read_refused", event, lambda: (query, error)
            )
            if event["code"] != 200 or len(self.log) != max(self.log):
                continue
            target, subject = query.get("target"), query.get("subject")
            if (target, subject) not in matching:
                matching[target, subject] = [
                    n for n, e in sorted(self.log.items())
                    if subject in (None, e["subject"])
                    and (e["verdict"] != "repeat" or (target, subject) == (None, None))
                    and (
                        target is None
                        or (target == f"zone:{e['zone']}" if isinstance(target, str) else target in self.targets(e))
                    )
                ]
            wanted, got = matching[target, subject], [e["index"] for e in event["docs"]]
            wanted = wanted[bisect.bisect_left(wanted, query.get("from", 1)):]
            sure = self.had[node, event["disk"]].before(event["t0"])
            wanted = wanted[:bisect.bisect_right(wanted, max([sure] + got))]
            wanted = wanted[-query["tail"]:] if "tail" in query else wanted[:query.get("limit")]
            foreign = isinstance(target, int) and target != node and node not in self.field["consoles"]
            self.expect(
                got == wanted, "zone_filter_at_relay" if foreign else "read_is_right", event,
                lambda: f"{query} gave {got[:20]}, not {wanted[:20]}"
            )
            if "tail" in query and not target and not subject:
                owed = self.anyone_had.before(self.boots[node, event["boot"]])
                self.expect(max(got, default=0) >= owed, "no_short_answer", event, lambda: f"{got} lacks {owed}")

    def mended(self, fault):
        return next((e["t"] for e in self.of["mended"] if e["t"] > fault["t"] and e["nodes"] == fault["nodes"]), INF)

    def unheard_boots(self, node):
        """A new boot's clock is joined to the mesh's by a round trip, which a muted node cannot make."""
        faults = [e for e in self.of["fault"] if e["what"] == "mute" and node in e["nodes"]]
        spans = [(e["t"], self.mended(e)) for e in faults]
        for fault in tomllib.loads(self.field["air"]).get("fault", []):
            if fault["kind"] == "mute" and node in fault["nodes"]:
                spans.append((self.moment(fault["at_s"]) - 1, self.moment(fault["at_s"] + fault["for_s"])))
        boots = [t for (other, _), t in self.boots.items() if other == node]
        return [(boot, until + ROUND_TRIP_S * self.slow) for since, until in spans for boot in boots
                if since - ROUND_TRIP_S * self.slow < boot < until]

    def moment(self, at_s):
        """When the medium's scenario, which begins at -10 s, reached this time."""
        first = self.clock[0]
        due = at_s + 10 - (first["t"] - self.start) + first["true"]
        return next((e["t"] for e in self.clock if e["true"] >= due), INF)

    def radio_outages(self, node):
        """When no radio answered it, and the moment after that it takes to connect again. A busy host can freeze a
        node or the medium too, which shows only as a span with no answer from the one or no time from the other."""
        spans = self.spells(node, "frozen", ["thawed"]) + [(e["t"] - 1, e["t"]) for e in self.of["healed"]]
        if self.slow == 1:
            answers = [e for kind in ("status", "read", "show", "submit", "report") for e in self.of[kind] if e["code"]]
            spans += silences([(e["t0"], e["t"]) for e in answers if e["node"] == node], NODE_STALL_S)
            spans += silences([(a["t0"], b["t"]) for a, b in pairwise(self.clock) if b["true"] > a["true"]],
                              MEDIUM_STALL_S)
        for event in self.of["fault"]:
            if event["what"] in ("medium", "dark", "unplug") and node in event["nodes"]:
                spans.append((event["t"], self.mended(event)))
        return [(since, until + RECONNECT_S) for since, until in spans]

    def power_cut(self, cut):
        """When the power went, when it came back, and when the boots' own clocks had joined. That is once all nodes
        have dated one new entry. If they never do in a long calm, only the cut itself counts."""
        on = next((e["t"] for e in self.of["on"] if e["t"] > cut["t"]), INF)
        dated = group(((e, d) for e, d in self.readings if d["age_max_s"] is not None), lambda p: p[1]["index"])
        firsts = [
            [min(e["t"] for e, _ in own) for own in group(pairs, lambda p: p[0]["node"]).values()]
            for index, pairs in dated.items()
            if (command := self.by_digest.get(self.log[index]["digest"])) and self.began(command) > on
        ]
        calm = self.at_least(self.of["healed"][0]["t"], self.end) / self.slow
        never = on if self.of["end"][0]["settled"] and calm > JOINING_S else INF
        joined = min((max(times) for times in firsts if len(times) == len(self.field["ids"])), default=never)
        return cut["t"], on, joined

    def made_after(self, event, index):
        """A follower may read a line long after it was written, but the node had the entry by then."""
        if "stream" not in event:
            return event["t0"]
        statuses = self.statuses_of.get((event["node"], event["boot"]), [])
        return max([event["t0"]] + [e["t0"] for e, status in statuses if status["delivered"] < index])

    def uncounted(self, node, installed, until):
        """The part of a folder's age that nobody can tell it: what it had not saved, and its time off from a cut to the
        whole field until it is in step again. Before that it has shared no clock that could measure the time."""
        cuts = [e for e in self.of["fault"] if e["what"] in WHOLE_FIELD and installed < e["t"] < until]
        in_step = [e["t"] for e, status in self.statuses if e["node"] == node and status["caught_up"]]
        spans = [(cut["t"], min((t for t in in_step if t > self.mended(cut)), default=INF)) for cut in cuts]
        spells = [(off, on) for off, on in self.spells(node, "off", ["on"]) if any(a < off < b for a, b in spans)]
        return sum(on - off + max(2 * self.slow, (off - installed) / 8) for off, on in spells)

    def check_ages(self):
        darks = [(e["nodes"][0], e["t"]) for e in self.of["fault"] if e["what"] == "dark"]
        wiped = {(e["node"], e["disk"]): e["t"] for e in self.of["disk"] if not e["old"]}
        no_medium = [
            (e["t"], e["t"] + 25) for e in self.of["fault"] if e["what"] in ("medium", "dark", "unplug")
        ] + [(e["t"] - 1, e["t"] + 2) for e in self.of["healed"]]
        no_radio = {
            n: no_medium + [(a, b + 1) for a, b in self.spells(n, "frozen", ["thawed"])]
            + [(t, t + 0.5) for (m, _), t in self.boots.items() if m == n]
            for n in self.field["ids"]
        }
        clockless = {node: self.radio_outages(node) + self.unheard_boots(node) for node in self.field["ids"]}
        caught_up, in_step, facts = defaultdict(lambda: INF), defaultdict(lambda: INF), {}
        power_cuts = [self.power_cut(e) for e in self.of["fault"] if e["what"] in WHOLE_FIELD]
        for event, status in self.statuses:
            if status["caught_up"] and status["mesh_time"] is not None:
                in_step[event["node"], event["boot"]] = min(in_step[event["node"], event["boot"]], event["t"])
            if status["caught_up"]:
                caught_up[event["node"], event["disk"]] = min(caught_up[event["node"], event["disk"]], event["t"])
        for index, entry in self.log.items():
            if command := self.by_digest.get(entry["digest"]):
                tries, frozen = command["tries"], self.spells(command["console"], "frozen", ["thawed"])
                sent = tries[0]["sent"] if len(tries) == 1 else None
                command["delay"] = (
                    "frozen_request_is_fresh" if any(a - 1 < (sent or 0) < b for a, b in frozen)
                    else "held_condition_is_fresh" if "if_quiet_since" in command["query"] else "age_too_small"
                )
                command["dated"] = self.dated(command)
                stamped = min([self.seen[index]] + [e["t"] for e, a in command["told"] if a["stamp"] == entry["stamp"]])
                facts[index] = command, self.began(command), min(stamped, self.taken_by(command)), stamped, sent
        for event, entry in self.readings:
            if entry["index"] not in facts:
                continue
            command, began, taken, stamped, sent = facts[entry["index"]]
            age, waited, aimed = entry["age_s"], command["query"].get("waited_s", 0), "targets" in command["query"]
            least, most = self.at_least(taken if aimed else stamped, event["t0"]) + waited * aimed, event["t"] - began
            dark = any(node == event["node"] and self.boots[node, event["boot"]] < t < event["t"] for node, t in darks)

            def words():
                return (
                    f"entry {entry['index']} of command {command['id']}, {least:.1f} to {most + waited:.1f} s old: "
                    + str(
                        {
                            k: entry[k]
                            for k in (
                                "age_s", "age_min_s", "age_max_s", "expiry", "expires_after_s", "waited_s", "catch_up",
                                "before_installation"
                            )
                        }
                    )
                )
            if age is not None:
                self.expect(age >= least, "age_too_small_after_new_medium" if dark else "age_too_small", event, words)
                since_dated = event["t"] - command["dated"] + waited
                self.expect(age <= since_dated + 7 * self.slow, "age_too_large", event, words)
                if sent and aimed and not dark:
                    self.expect(age >= self.at_least(sent, event["t0"]) + waited, command["delay"], event, words)
            if not dark and (age is None or self.at_least(self.seen[entry["index"]], event["t0"]) > 14 * self.slow):
                self.expect(entry["catch_up"], "catch_up_is_marked", event, words)
            life = self.life(command) if entry["expires_after_s"] is not None else INF
            if not dark and self.at_least(taken, event["t0"]) > max(life, 0):
                self.expect(entry["expired"] and entry["expiry"] != "live", "expired_is_told", event, words)
            elif most + 8 * self.slow < life:
                # `unknown` needs a cause. The first two are where 2.0.0 held a read up or refused it.
                since = self.made_after(event, entry["index"])
                cause = (since < in_step[event["node"], event["boot"]] or
                         any(a < event["t"] and since < b for a, b in clockless[event["node"]]) or
                         any(began < on and off < event["t"] for off, on, _ in power_cuts))
                follows_cut = any(began < joined and off < event["t"] for off, _, joined in power_cuts)
                self.expect(entry["expiry"] != "expired", "expired_too_soon", event, words)
                is_fair = entry["expiry"] != "unknown" or (cause and age is None)
                rule = "unknown_after_power_cut" if follows_cut and age is None else "unknown_without_cause"
                self.expect(is_fair, rule, event, words)
            most = self.at_most(began, event["t"])
            if most < life:
                self.expect(entry["expiry"] != "expired", "expired_too_soon", event, words)
            self.expect(entry["expired"] == (entry["expiry"] != "live"), "expired_unless_live", event, words)
            self.expect(entry["age_min_s"] <= most, "lower_bound_too_large", event, words)
            if entry["age_max_s"] is not None:
                self.expect(entry["age_max_s"] >= least, "upper_bound_too_small", event, words)
            disk = event["node"], event["disk"]
            is_after = entry["vs_installation"] == "after"
            self.expect(entry["before_installation"] != is_after, "before_unless_after", event, words)
            if self.seen[entry["index"]] < wiped.get(disk, -INF):
                rule = "old_entry_passes_for_new" + "_without_radio" * any(
                    a < event["t"] and event["t0"] < b for a, b in no_radio[event["node"]]
                )
                self.expect(entry["before_installation"], rule, event, words)
            elif taken - waited < wiped.get(disk, -INF) and aimed:
                self.expect(entry["before_installation"], "waiting_command_passes_for_new", event, words)
            elif caught_up[disk] < began and (lived := self.at_least(caught_up[disk], began) - waited) >= 0:
                self.expect(entry["vs_installation"] != "before", "new_entry_passes_for_old", event, words)
                may_be = entry["before_installation"] and lived < self.uncounted(disk[0], caught_up[disk], stamped)
                met_cut = any(began < joined and off < stamped for off, _, joined in power_cuts)
                rule = "installation_unknown_" + ("after_power_cut" if met_cut else "without_cause")
                self.expect(is_after or may_be, rule, event, words)
            if entry.get("time") and not entry["time_estimated"] and "wall" in self.field:
                told = (
                    datetime.fromisoformat(entry["time"].replace("Z", "+00:00")).timestamp() - self.field["wall"]
                    + self.start
                )
                had = self.had[disk]
                dated = had.times[bisect.bisect_left(had.values, entry["index"])] + 3
                stood = dated - stamped - self.at_least(stamped, dated)
                self.expect(
                    began - 3 - stood <= told <= stamped + 9 + stood,
                    "time_of_day" + "_on_slow_radio" * (self.slow > 1), event,
                    lambda: f"entry {entry['index']} is dated {told - self.start:.1f}, "
                    f"and was stamped from {began - self.start:.1f} to {stamped - self.start:.1f}"
                )

    def check_commands(self):
        urgent = group(
            [c for c in self.commands.values() if "urgent" in c["query"] and c["tries"]], lambda c: c["console"]
        )
        finals = {e["node"]: e for e in self.of["list"] if e["code"] == 200}
        listed = {(node, a["ticket"]) for node, e in finals.items() for a in e["docs"]}
        for (console, ticket), pairs in group(self.accounts, lambda p: (p[0]["node"], p[1]["ticket"])).items():
            self.expect(
                len({a["digest"] for e, a in pairs if a["state"] != "saving"}) <= 1, "ticket_names_one", pairs[0][0],
                lambda: ticket
            )
            if console in finals and any(
                e["disk"] == finals[console]["disk"] and a["state"] != "saving" and e["t"] < self.end for e, a in pairs
            ):
                self.expect((console, ticket) in listed, "saved_is_remembered", pairs[0][0], lambda: ticket)
        for event in self.of["submit"]:
            command, error = self.commands[event["id"]], event["docs"][0].get("error") if event["docs"] else None
            self.expect(
                error not in ("key_reused", "invalid"), "true_retry_is_taken", event, lambda: (command["query"], error)
            )
            if event["docs"] and "ticket" in event["docs"][0]:
                self.expect(
                    event["docs"][0]["digest"] == command["digest"], "key_takes_other_bytes", event,
                    lambda: event["docs"]
                )
        for command in self.commands.values():
            entry, tries, query, console = (
                self.entry_of(command), command["tries"], command["query"], command["console"]
            )
            if not tries:
                continue
            began, asked, disks = self.began(command), self.asked_targets(command), {t["disk"] for t in tries}
            rivals = [
                u for u in urgent[console]
                if "urgent" not in query and self.asked_targets(u) & asked and max(t["t"] for t in u["tries"]) > began
            ]
            if all(t["code"] and "ticket" not in t["docs"][0] for t in tries):
                self.expect(not entry, "refused_is_never_delivered", tries[0], lambda: entry)
            if entry:
                self.expect(
                    not asked or entry["waited_s"] <= query.get("waited_s", 0) + max(self.life(command), 0) + 1,
                    "sent_past_expiry", tries[0], lambda: entry
                )
                self.expect(
                    self.targets(entry) == asked, "target_taken_without_cause", tries[0], lambda: entry
                )
                for unit in self.superseded[entry["index"]]:
                    self.expect(
                        any(n < entry["index"] and e["urgent"] and unit in self.standing(e)
                            for n, e in self.log.items()), "superseded_without_cause", tries[0], lambda: entry
                    )
                self.check_overtaking(command, entry, rivals)
            for disk, told in group(command["told"], lambda p: p[0]["disk"]).items():
                self.expect(
                    len({a["ticket"] for e, a in told if a["state"] != "saving"}) <= 1, "retry_gets_same_ticket",
                    told[0][0], lambda: command["id"]
                )
                self.check_progress(told)
            for event, account in command["told"]:
                state = account["state"]

                def words():
                    return f"command {command['id']} {query}, {account['summary']!r}, " + (
                        f"at {entry['index']} in the log" if entry else "not in the log"
                    )
                self.expect(
                    account["console"] == console and {r["target"] for r in account["receipts"]} == asked
                    and account["urgent"] == ("urgent" in query) and account["retry_key"] == query.get("retry_key", "")
                    and all(account[k] == query.get(k) for k in ("subject", "if_quiet_since")),
                    "account_matches_request", event, words
                )
                if state == "accepted" and event["t"] < self.end - 5:
                    self.expect(entry, "accepted_is_never_lost", event, words)
                if account["index"] is not None and (entry or account["index"] in self.log):
                    self.expect(entry and account["index"] == entry["index"], "index_is_right", event, words)
                if account["verdict"] and entry:
                    self.expect(account["verdict"] == shared_verdict(entry), "verdict_as_told", event, words)
                if state in ("expired", "unsent") and not any(
                    t["disk"] != event["disk"] and t["t"] > event["t0"] for t in tries
                ):
                    self.expect(not entry, "dropped_is_never_delivered", event, words)
                if (
                    state == "queued" and entry and len(disks) == 1 and event["disk"] in disks
                    and event["kind"] != "change"
                ):
                    self.expect(
                        self.at_least(self.taken_by(command), event["t0"]) < max(self.life(command), 0) + 8,
                        "sent_past_expiry", event, words
                    )
                dated = self.dated(command)
                overdue, restarted = event["t"] - dated + 0.8 >= self.life(command), event["boot"] != tries[0]["boot"]
                # A console gives a command up once its log has lacked the condition's entry for 5 s.
                own = [(seen, held) for seen, held in command["told"] if held["ticket"] == account["ticket"]]
                waits = [held["summary"].startswith("waiting until this console") for _, held in own
                         if held["state"] in ("queued", "pending")]
                first_seen = min(seen.get("t0", seen["t"]) for seen, _ in own)
                lacked_entry = waits and all(waits) and event["t"] - first_seen >= 5
                given_up = overdue or restarted or lacked_entry
                cause = {"expired": overdue, "unsent": given_up, "in_doubt": given_up}
                if state in cause:
                    self.expect(cause[state], "dropped_without_cause", event, words)
                if event["kind"] == "list" and began < self.end - 30:
                    rule = (
                        "keyless_in_doubt" if state == "in_doubt" and "retry_key" not in query else "settled_after_heal"
                    )
                    self.expect(
                        state in ("expired", "unsent") or state == "accepted" and account["index"], rule,
                        event, words
                    )
                    if state == "accepted":
                        self.expect(
                            all(r["state"] != "unknown" for r in account["receipts"]), "receipt_never_came", event,
                            words
                        )
                if entry and account["index"] and account["superseded_at"] is not None:
                    losers, read = set(account["superseded_at"]), self.superseded[entry["index"]]
                    self.expect(
                        losers == {r["target"] for r in account["receipts"] if r["state"] == "cancelled"}
                        and (losers <= read or entry["index"] not in self.judged_whole)
                        and (losers >= read or account["may_be_superseded"]),
                        "loser_is_told", event, words
                    )
                if event["kind"] == "submit":
                    self.check_answer(event, account, entry, words)
        accepted = Highest(
            (e["t"], self.entry_of(c)["index"]) for c in self.commands.values() if self.entry_of(c)
            for e, a in c["told"] if a["state"] == "accepted"
        )
        for command in self.commands.values():
            if (entry := self.entry_of(command)) and command["tries"]:
                self.expect(
                    entry["index"] > accepted.before(self.began(command)), "follows_what_was_accepted",
                    command["tries"][0], lambda: entry
                )
        for console, final in finals.items():
            lines = [e for e in self.of["change"] if e["node"] == console and e["boot"] == final["boot"]]
            newest = {e["docs"][0]["ticket"]: e["docs"][0] for e in lines if e["stream"] == lines[-1]["stream"]}
            kept = {d["index"]: d["receipts"] for e, d in self.readings if e.get("final") and e["node"] == console}
            still_open = [
                {a["ticket"] for a in e["docs"]} for e in self.of["open"] if e["node"] == console and e["code"] == 200
            ]
            for account in final["docs"]:
                if account["index"] in kept and account["receipts"]:
                    self.expect(
                        kept[account["index"]]
                        and all(
                            RANK[a["state"]] >= RANK[b["state"]]
                            for a, b in zip(kept[account["index"]], account["receipts"])
                        ),
                        "record_has_receipts", final, lambda: f"{kept[account['index']]} for {account['summary']!r}"
                    )
                if still_open and (account["state"] in ("expired", "unsent") or account["confirmed"]):
                    self.expect(
                        account["ticket"] not in still_open[0], "open_lists_only_open", final,
                        lambda: account["summary"]
                    )
                if (
                    (last := newest.get(account["ticket"]))
                    and account["state"] in ("accepted", "expired", "unsent")
                ):
                    self.expect(
                        all(last[k] == account[k] or account[k] is None for k in ("state", "index", "verdict"))
                        and all(
                            RANK[a["state"]] >= RANK[b["state"]] for a, b in zip(last["receipts"], account["receipts"])
                        ),
                        "follower_has_newest_state", final, lambda: f"{last['summary']!r}, not {account['summary']!r}"
                    )

    def check_overtaking(self, older, entry, rivals):
        tries, frozen = older["tries"], self.spells(older["console"], "frozen", ["thawed"])
        for urgent in rivals:
            other, began = self.entry_of(urgent), self.began(urgent)
            # By as much as the urgent one claims the longer wait, the order of arrival is in doubt.
            began -= max(urgent["query"].get("waited_s", 0) - older["query"].get("waited_s", 0), 0)
            if not (other and {entry["index"], other["index"]} <= self.judged_whole
                    and self.standing(other) & self.standing(entry)):
                continue

            def words():
                return (
                    f"command {older['id']} {older['query']} at {entry['index']} ({entry['verdict']}) "
                    f"follows urgent {urgent['id']} at {other['index']}"
                )
            if self.taken_by(older) < began:
                self.expect(entry["index"] < other["index"], "older_follows_urgent", tries[0], words)
            elif (len(tries) == 1 and "if_quiet_since" in older["query"] and (tries[0]["sent"] or INF) + 0.6 < began and
                  not any(a < began and tries[0]["t0"] < b + 1 for a, b in frozen)):
                self.expect(
                    entry["index"] < other["index"] or shared_verdict(entry) != "applies",
                    "held_condition_follows_urgent", tries[0], words
                )

    def check_progress(self, told):
        """On one disk, a final state stays and receipts only advance."""
        def compare(before, event, account):
            if before["state"] in ("accepted", "expired"):
                self.expect(
                    account["state"] == before["state"], "final_state_stays", event,
                    lambda: f"{before['summary']!r}, then {account['summary']!r}"
                )
            self.expect(
                all(
                    a["state"] == b["state"] or RANK[a["state"]] < RANK[b["state"]]
                    for a, b in zip(before["receipts"], account["receipts"])
                ),
                "receipts_only_advance", event, lambda: f"{before['summary']!r}, then {account['summary']!r}"
            )
        known = {}
        for event, account, ended in earlier_and_later(told):
            known |= {(a["ticket"], a["summary"]): a for e, a in ended}
            for before in known.values():
                if before["ticket"] == account["ticket"]:
                    compare(before, event, account)
        for lines in group([p for p in told if "stream" in p[0]], lambda p: (p[0]["stream"], p[1]["ticket"])).values():
            for (_, before), (event, account) in zip(lines, lines[1:]):
                compare(before, event, account)

    def check_answer(self, event, account, entry, words):
        wait, state, error = event["query"]["wait"], account["state"], account.get("error")
        receipts = {r["state"] for r in account["receipts"]}
        if event["code"] == 200:
            accepted = state == "accepted" and (
                not entry or shared_verdict(entry) == "applies" or account["confirmed"] and not account["verdict"]
            )
            if wait != "queued" and accepted and entry and entry["if_quiet_since"] is not None:
                self.expect(shared_verdict(entry) == "applies", "overridden_is_confirmed", event, words)
            self.expect(
                {
                    "queued": state in ("queued", "pending", "accepted"), "accepted": accepted,
                    "confirmed": accepted and receipts == {"done"},
                    "delivered": accepted and account["index"] and not receipts & {"unknown", "cancelled"}
                }[wait],
                "success_is_as_asked", event, words
            )
        else:
            agrees = {
                "overridden": account["verdict"] == "overridden", "failed": "failed" in receipts,
                "overtaken": "cancelled" in receipts,
                "timed_out": event["t"] - event["t0"] >= event["query"]["timeout_s"] - 0.1
            }.get(error, error == state)
            self.expect(
                ERRORS.get(error) == event["code"] and agrees, "error_is_true", event,
                lambda: f"{event['code']} {error}: {words()}"
            )

    @staticmethod
    def is_as_given(unit, given):
        """A receipt brings a state alone. The row must then say that its battery is of another age."""
        alike = [q for q in given if q["state"] == unit["state"]]
        if unit["battery"] is None:
            return alike and (unit["battery_age_s"] is None or unit["battery_age_s"] != unit["state_age_s"])
        sources = alike if unit["battery_age_s"] == unit["state_age_s"] is not None else given
        return alike and any(abs(q["battery"] - unit["battery"]) <= 5 for q in sources)

    def check_receipts(self):
        reports = group(self.of["report"], lambda e: (e["node"], e["index"]))
        changed = {e["node"] for e in self.of["disk"]}
        for (node, index), tries in reports.items():
            for disk, tries in group(tries, lambda e: e["disk"]).items():
                self.expect(
                    len({e["outcome"] for e in tries if e["code"] == 200}) <= 1, "first_report_stands", tries[-1],
                    lambda: index
                )
                for event in tries:
                    if index in self.log and self.log[index]["verdict"] == "repeat":
                        self.expect(event["code"] not in (200, 409), "repeat_takes_no_report", event, lambda: index)
                        continue
                    contrary = any(
                        e["outcome"] != event["outcome"] and e["t0"] < event["t"] for e in reports[node, index]
                    )
                    had = self.had[node, disk].before(event["t0"]) >= index
                    self.expect(
                        not (event["code"] == 409 and not contrary or event["code"] == 404 and had), "report_is_taken",
                        event, lambda: event["docs"]
                    )
        places = {digest: entries[0]["index"] for digest, entries in self.logged.items() if entries}
        told = [(e, a["index"] or (places.get(a["digest"]) if r["state"] != "cancelled" else None), r)
                for e, a in self.accounts for r in a["receipts"]]
        told += [(e, d["index"], r) for e, d in self.readings for r in d.get("receipts") or []]
        for event in self.of["units"]:
            for unit in event["docs"] * (event["code"] == 200):
                given = [e["query"] for e in self.of["state"] if e["node"] == unit["node"] and e["t0"] < event["t"]]
                self.expect(unit["state"] is None or self.is_as_given(unit, given),
                            "unit_state_is_true", event, lambda: unit)
                if (last := unit["last_command"]) and last["index"] in self.log:
                    self.expect(
                        unit["node"] in self.targets(self.log[last["index"]]), "last_command_names_unit", event,
                        lambda: unit
                    )
                    later = range(last["index"] + 1, self.had[event["node"], event["disk"]].before(event["t0"]) + 1)
                    self.expect(
                        not any(
                            unit["node"] in self.targets(self.log[n]) for n in later
                            if n in self.log and self.log[n]["verdict"] != "repeat"
                        ),
                        "last_command_is_last", event, lambda: unit
                    )
                    told.append(
                        (
                            event, last["index"],
                            {"target": unit["node"], "state": last["receipt"], "reason": last["reason"]}
                        )
                    )
        lacked = {
            node: sorted((e["t0"], s["delivered"]) for e, s in pairs)
            for node, pairs in group(self.statuses, lambda p: p[0]["node"]).items()
        }
        for event, index, receipt in told:
            target, state, entry = receipt["target"], receipt["state"], self.log.get(index)

            def words():
                return f"entry {index}: {receipt}"
            if state in ("done", "failed", "disputed"):
                tries = reports.get((target, index), [])
                stands = target in changed or not any(e["code"] == 200 and e["outcome"] != state for e in tries)
                self.expect(stands and any(e["outcome"] == state and e["t0"] < event["t"] for e in tries) and
                            receipt.get("reason") in (None, f"r{target}-{index}"), "receipt_is_true", event, words)
            if state != "unknown" and entry:
                self.expect(
                    target in self.targets(entry)
                    # A receipt of delivery can come before its console has judged the entry. After that, see
                    # loser_is_told.
                    and (state == "delivered" or (state == "cancelled") == (target in self.superseded[entry["index"]])),
                    "receipt_fits_entry", event, words
                )
            if state in ("delivered", "done", "failed") and target not in changed and target in lacked:
                after = lacked[target][bisect.bisect(lacked[target], (event["t"],)):][:1]
                self.expect(index and (not after or after[0][1] >= index), "target_has_entry", event, words)

    def check_nodes(self):
        self.expect(self.of["end"][0]["settled"], "settles", self.of["end"][0], lambda: f"after {self.calm:.0f} s")
        for event in self.of["died"]:
            self.expect(False, "nothing_dies", event, lambda: event["words"])
        views, full = {}, {e["node"] for e in self.of["full"]}
        for (node, boot), pairs in self.statuses_of.items():
            deaf_since, timed, caught_up, unadmitted = pairs[0], None, INF, INF
            for event, status in pairs:
                def words():
                    return (
                        f"{status['summary']!r} {status['alarms']} (boot {self.boots[node, boot] - self.start:.1f} s)"
                    )
                self.expect(not status["halted"], "nothing_halts", event, words)
                self.expect(
                    views.setdefault(status["view"], status["voters"]) == status["voters"], "one_set_of_voters", event,
                    words
                )
                self.expect(
                    status["delivered"] >= self.had[node, event["disk"]].before(event["t0"]), "prefix_is_kept", event,
                    words
                )
                # the modems' timing is loose
                self.expect(
                    all(
                        "disk is failing" in a and node in full or self.slow > 1 and ("early" in a or "late" in a)
                        for a in status["alarms"]
                    ),
                    "false_alarm", event, words
                )
                is_held_back = any("disk is failing" in alarm for alarm in status["alarms"]) and any(
                    since - 1 < event["t"] and self.at_least(until, event["t0"]) < RETRY_WRITE_S * self.slow
                    for since, until in self.spells(node, "full", ["freed", "off"])
                )
                self.expect(status["caught_up"] or caught_up == INF or is_held_back, "caught_up_stays", event, words)
                if status["caught_up"]:
                    caught_up = min(caught_up, event["t"])
                    self.expect(
                        status["delivered"] >= self.anyone_had.before(self.boots[node, boot]), "no_short_answer", event,
                        words
                    )
                unadmitted = INF if status["source"] or status["signing_off"] else min(unadmitted, event["t"])
                if "Delivering" in status["summary"]:
                    evidence, heard = status["evidence_age_s"], status["radio"]["last_heard_s"]
                    self.expect(
                        status["caught_up"] and evidence is not None
                        and (heard or 0) - 4 * self.slow <= evidence <= 100.2 * self.slow,
                        "delivering_has_evidence", event, words
                    )
                    self.expect(status["entries_missing"] < 50, "delivering_with_gap", event, words)
                    if status["role"] == "console" and not status["signing_off"]:
                        brief = not status["source"] and event["t0"] - unadmitted < 2 * self.slow
                        self.expect(
                            status["source"] and heard < 15.2 * self.slow,
                            "delivering_before_admission" if brief else "delivering_console_may_send", event, words
                        )
                if status["radio"]["frames_received"] != deaf_since[1]["radio"]["frames_received"]:
                    deaf_since = event, status
                elif (last := self.log.get(status["delivered"])) and last["digest"] in self.by_digest:
                    self.expect(
                        self.began(self.by_digest[last["digest"]]) < deaf_since[0]["t"], "deaf_node_pauses", event,
                        words
                    )
                if status["mesh_time"] is not None:
                    if timed:
                        gain = (status["mesh_time"] - timed[1]["mesh_time"]) * status["stamp_s"]
                        self.expect(
                            -0.1 <= gain <= event["t"] - timed[0]["t0"] + 2 * self.slow, "mesh_time_leaps", event,
                            lambda: f"by {gain:.1f} s in {event['t'] - timed[0]['t0']:.1f} s"
                        )
                    timed = event, status
                if event.get("final"):
                    self.expect(
                        status["delivered"] >= self.anyone_had.before(self.end - 10)
                        and (not status["pause"] or status["pause"]["for_s"] < 30),
                        "everyone_catches_up", event, words
                    )
            for event in self.of["read"] + self.of["show"]:
                if event["code"] == 503 and (event["node"], event["boot"]) == (node, boot) and event["t0"] > caught_up:
                    self.expect(
                        event["docs"][0]["error"] != "catching_up", "caught_up_stays", event, lambda: event["docs"]
                    )
        for node in full:
            for since, until in self.spells(node, "full", ["freed", "off"]):
                for command in self.commands.values():
                    if since < self.began(command) < until:
                        entry, event = self.entry_of(command), {"t": until, "node": node}
                        told = [
                            a for e, a in command["told"]
                            if e["node"] == node and e["t"] < until and a["state"] != "saving"
                        ]
                        handed = entry and any(
                            e["node"] == node and e["t"] < until for e, d in self.readings
                            if d["index"] == entry["index"]
                        )
                        self.expect(
                            not told and not handed, "full_disk_confirms_nothing", event,
                            lambda: f"command {command['id']}"
                        )

    def judge(self):
        if self.log:
            for part in (
                self.check_log, self.check_reads, self.check_ages, self.check_commands, self.check_receipts,
                self.check_nodes
            ):
                part()
        return self


def verdict(events):
    judge = Judge(events).judge()
    states = Counter(max(c["told"], key=lambda p: p[0]["t"])[1]["state"] for c in judge.commands.values() if c["told"])
    print(
        f"seed {judge.field['seed']}, {judge.field.get('flavour', 'plain')}, slow-down {judge.slow}: "
        f"{len(judge.field['ids'])} nodes, {len(judge.commands)} commands {dict(states)}, {len(judge.log)} entries, "
        f"{len(judge.readings)} readings, {sum(judge.cases.values())} cases of {len(judge.cases)} rules; "
        f"faults {dict(Counter(e['what'] for e in judge.of['fault']))}, "
        f"and {judge.field['air'].count('[[')} of the air; {judge.calm * judge.slow:.0f} s of calm"
    )
    for rule, cases in sorted(judge.breaches.items()):
        print(f"  broken {rule}, {len(cases)} of {judge.cases[rule]}: {str(cases[0])[:500]}")
    if len(judge.log) < 10:
        print("INCONCLUSIVE: too few commands were delivered")
        return 2
    if broken := sorted(judge.breaches):
        print("BROKEN: " + ", ".join(broken))
        return 1
    print("HELD: no promise is broken")
    return 0


def read(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    sys.exit(verdict(read(sys.argv[1])))
