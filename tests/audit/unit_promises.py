"""The promises about subjects, zones, the table of units and the record."""

from itertools import combinations

from .command_promises import names_of
from .history import CLOCK_SKEW_S, TICK_S, History, grouped, precedes
from .log_promises import Findings, unless
from .record import Event

AGE_ROUNDING_S = 1
BATTERY_ROUNDING = 5
OUTCOMES = ("done", "failed")


def one_console_wins_a_hand_off(history: History) -> Findings:
    """Of two claims to a subject that did not know of each other, one at most applies or is answered with success."""
    told = {a["command"] for a in history.all("answer") if a["status"] == 200 and a["wait"] not in (None, "queued")}
    read = {event["entry"]["command"] for event in history.all("entry") if event["entry"]["verdict"] == "applies"}
    claims = [entry for _, entry in sorted(history.counted.items()) if entry["subject"]]
    for subject, entries in grouped(claims, "subject").items():
        for earlier, later in combinations(entries, 2):
            if later["if_quiet_since"] < earlier["index"]:
                names = {earlier["command"], later["command"]}
                yield unless(not names <= told | read, f"{sorted(names)} both won {subject}")


def a_zone_names_its_members(history: History) -> Findings:
    for event in history.all("entry"):
        entry, node = event["entry"], event["node"]
        if entry["zone"]:
            due = [node] if node in set(history.reached(entry)) - set(entry["superseded_at"] or []) else []
            yield unless(entry["targets"] == due, f"node {node} gave {entry['index']} the targets {entry['targets']}")


def reports_of(history: History) -> set[tuple[int, str, str]]:
    return {(event["node"], event["command"], event["outcome"]) for event in history.all("report")}


def may_be_as_young(history: History, given: Event, age_s: float | None, table: Event) -> bool:
    """Whether the unit may still have had what it was given, so long before the table was read."""
    unit = given["node"]
    replaced = next((e for e in history.all("state_taken") if e["node"] == unit and precedes(given, e)), None)
    if age_s is None or not replaced or history.rebooted(unit, replaced["began"], table["t"]):
        return True
    timed = [status for status in history.all("status") if status["mesh_time"] is not None]
    since = min((e["mesh_time"] for e in timed if e["node"] == unit and precedes(replaced, e)), default=float("inf"))
    until = max((e["mesh_time"] for e in timed if e["node"] == table["node"] and precedes(e, table)), default=0)
    return bool((until - since) * TICK_S <= age_s + AGE_ROUNDING_S)


def has_true_battery(history: History, row: Event, state: Event, table: Event) -> bool:
    """A receipt brings a state alone, so the battery may be of another age: an earlier state's, or the next one's.

    The ages may also meet by chance, and slow mesh time lets more states pass. The record must then bear both out.
    """
    def fits(source: Event) -> bool:
        levels = source.get("battery"), row["battery"]  # A unit boots with none.
        return bool(levels == (None, None) if None in levels else abs(levels[0] - levels[1]) <= BATTERY_ROUNDING)

    own = [source for source in history.all("state") + history.all("boot") if source["node"] == row["node"]]
    sources = [source for source in own if fits(source) and source["t"] < table["t"] + CLOCK_SKEW_S]
    next_t = min((other["t"] for other in own if "state" in other and other["t"] > state["t"]), default=state["t"])
    is_apart = row["battery_age_s"] is None or row["battery_age_s"] != row["state_age_s"]
    if fits(state) or (is_apart and (row["battery"] is None or any(source["t"] <= next_t for source in sources))):
        return True
    return may_be_as_young(history, state, row["state_age_s"], table) and any(
        may_be_as_young(history, source, row["battery_age_s"], table) for source in sources)


def the_table_of_units_is_true(history: History) -> Findings:
    """A row has a state that its own unit gave, and the outcome that its unit reported for a command that names it."""
    given = {(event["node"], event["state"]): event for event in history.all("state")}
    reports = reports_of(history)
    for event in history.all("units"):
        for row in event["rows"]:
            node, last = row["node"], row["last_command"]
            holds = row["name"] in names_of(history, node)
            if row["state"]:
                holds = holds and (node, row["state"]) in given
                holds = holds and has_true_battery(history, row, given[node, row["state"]], event)
            if last and (entry := history.log.get(last["index"])):
                holds = holds and node in history.reached(entry) and last["verdict"] == entry["verdict"]
                if last["receipt"] in OUTCOMES:
                    holds = holds and (node, entry["command"], last["receipt"]) in reports
            yield unless(holds, f"console {event['node']} listed {row}")


def the_record_keeps_true_receipts(history: History) -> Findings:
    """An export has no outcome that was not reported, and each that its console told on the same disk."""
    reports, statements = reports_of(history), grouped((e | e["body"] for e in history.statements), "command")
    for event in history.all("exported"):
        name, states = event["command"], {receipt["target"]: receipt["state"] for receipt in event["receipts"]}
        for target, state in states.items():
            if state in OUTCOMES:
                yield unless((target, name, state) in reports, f"the record has {name} {state} at node {target}")
        for told in (each for each in statements.get(name, []) if each["node"] == event["node"]):
            if told["t"] < event["began"] and not history.disk_changed(event["node"], told["began"], event["t"]):
                for receipt in told["receipts"]:
                    if receipt["state"] in OUTCOMES:
                        kept = states.get(receipt["target"]) in (receipt["state"], "disputed")
                        yield unless(kept, f"{name} had the receipt {receipt}, and the record has {states}")
