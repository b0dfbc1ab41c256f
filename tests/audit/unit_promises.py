"""The promises about subjects and zones."""

from itertools import combinations

from .history import History, grouped
from .log_promises import Findings, unless


def one_console_wins_a_hand_off(history: History) -> Findings:
    """Of two claims to a subject that did not know of each other, one at most applies or is answered with success."""
    told = {a["command"] for a in history.all("answer") if a["status"] == 200 and a["wait"] not in (None, "queued")}
    read = {event["entry"]["command"] for event in history.all("entry") if event["entry"]["verdict"] == "applies"}
    claims = [entry for _, entry in sorted(history.log.items()) if entry["subject"]]
    for subject, entries in grouped(claims, "subject").items():
        for earlier, later in combinations(entries, 2):
            if later["if_quiet_since"] < earlier["index"]:
                names = {earlier["command"], later["command"]}
                yield unless(not names <= told | read, f"{sorted(names)} both won {subject}")


def a_zone_names_its_members(history: History) -> Findings:
    for event in history.all("entry"):
        entry, node = event["entry"], event["node"]
        if entry["zone"]:
            due = [node] if node in history.reached(entry) else []
            yield unless(entry["targets"] == due, f"node {node} gave {entry['index']} the targets {entry['targets']}")
