"""Judges a record against every promise."""

from collections import Counter
from dataclasses import asdict, dataclass
from typing import Callable, TypeVar

from . import authority_promises as authority
from . import command_promises as commands
from . import event_promises as events
from . import log_promises as logs
from . import node_promises as nodes
from . import roster_promises as roster
from . import time_promises as times
from . import unit_promises as units
from .figures import Figure
from .history import History, by_time

Record = TypeVar("Record")
EXAMPLES = 3
DISK_FAULTS = ("wipe", "rollback", "copy")  # Counted only if the disk did change.

PROMISES: list[Callable[[History], logs.Findings]] = [
    logs.one_order,
    logs.the_order_is_that_of_the_stamps,
    logs.packed_commands_stay_apart,
    logs.only_what_was_sent,
    commands.accepted_is_never_lost,
    commands.accepted_has_its_place,
    logs.no_skip_or_repeat,
    logs.delivered_once,
    logs.only_a_retry_is_a_repeat,
    logs.the_inbox_is_exact,
    logs.prefix_is_kept,
    logs.everyone_catches_up,
    nodes.a_cut_off_node_pauses,
    nodes.a_full_disk_confirms_nothing,
    nodes.a_view_has_one_set_of_voters,
    commands.dropped_is_never_delivered,
    commands.refused_is_never_delivered,
    commands.nothing_is_dropped_without_cause,
    commands.nothing_is_sent_past_its_expiry,
    commands.saved_commands_are_settled,
    commands.final_states_stay,
    commands.retry_keys_hold,
    commands.urgent_is_not_followed_by_older,
    commands.only_what_may_be_later_supersedes,
    commands.whoever_loses_is_told,
    logs.verdicts_follow_the_log,
    units.one_console_wins_a_hand_off,
    units.a_zone_names_its_members,
    roster.a_change_is_made_once,
    roster.a_name_reaches_its_holder,
    roster.a_sender_awaits_whom_the_entry_names,
    roster.a_replaced_unit_confirms_nothing,
    units.the_table_of_units_is_true,
    units.the_record_keeps_true_receipts,
    events.events_are_true,
    events.a_saved_event_arrives,
    events.a_reader_skips_no_event,
    authority.no_true_command_is_forged,
    authority.proofs_reach_their_targets,
    authority.a_revoked_console_commands_nothing,
    authority.a_revoked_unit_is_shut_out,
    authority.every_other_unit_follows_the_key,
    commands.receipts_are_true,
    commands.a_saved_report_stands,
    commands.receipts_only_advance,
    commands.success_means_what_was_asked,
    commands.errors_mean_what_they_say,
    commands.answers_describe_their_command,
    times.no_answer_is_short,
    times.only_a_caught_up_node_answers,
    times.delivering_has_recent_evidence,
    times.a_chosen_expiry_travels,
    times.a_live_command_is_never_called_expired,
    times.no_age_is_too_small,
    logs.stale_entries_are_marked,
    logs.ages_are_possible,
    logs.bytes_stay_text,
    nodes.bad_requests_are_refused,
    logs.foreign_cursors_are_refused,
    logs.nothing_dies_or_halts,
]


@dataclass(frozen=True)
class Verdict:
    promise: str
    cases: int
    violations: list[str]

    def __str__(self) -> str:
        word = "BROKEN" if self.violations else "kept" if self.cases else "untested"
        examples = [f"\n{'':12}{violation}" for violation in list(dict.fromkeys(self.violations))[:EXAMPLES]]
        count = f"{len(self.violations)} of {self.cases}" if self.violations else self.cases
        return f"  {word:9} {self.promise} ({count} cases)" + "".join(examples)


def judge(history: History) -> list[Verdict]:
    return verdicts_on(history, PROMISES)


def verdicts_on(record: Record, promises: list[Callable[[Record], logs.Findings]]) -> list[Verdict]:
    verdicts = []
    for promise in promises:
        findings = list(promise(record))
        verdicts.append(Verdict(promise.__name__.replace("_", " "), len(findings), list(filter(None, findings))))
    return verdicts


def describe(history: History, verdicts: list[Verdict], figures: list[Figure]) -> str:
    """Says what the run went through too, since a verdict is worth no more than that."""
    seated = {voter: status["t"] for status in reversed(by_time(history.all("status"))) for voter in status["voters"]}
    voters = {event["node"] for event in history.all("disk") if seated.get(event["node"], event["t"]) < event["t"]}
    consoles = history.settings.console_ids()
    faults = Counter(event["fault"] for event in history.all("fault") if event["fault"] not in DISK_FAULTS)
    faults.update(event["change"] for event in history.all("disk") if event["change"] in DISK_FAULTS)
    harmed = {event["node"] for event in history.all("disk")}
    states = {event["body"]["command"]: event["body"]["state"] for event in history.statements}
    felt = {key: len({s["node"] for s in history.all("status") if s[key]}) for key in ("cut_off", "disk_failing")}
    options = " ".join(f"--{key.replace('_', '-')} {value:g}" for key, value in asdict(history.settings).items()
                       if key != "seed")
    return "\n".join([
        f"Seed {history.settings.seed}: {len(history.commands)} commands, {len(history.log)} entries, "
        f"{len(history.all('entry'))} deliveries, {len(history.all('boot'))} boots",
        f"  commands  {dict(Counter(states.values()))}",
        f"  faults    {dict(faults)}; nodes that said so: {felt}",
        f"  disks     lost by voters {sorted(voters)} and consoles {sorted(harmed & set(consoles))}",
        f"  roster    {len(history.rosters) - 1} changes; enrolled, by index: {history.enrolled}",
        f"  entries   {dict(Counter(entry['verdict'] for entry in history.log.values()))}",
        f"  lost      {sum(map(bool, history.superseded.values()))} entries, at some target",
        f"  expiries  {dict(Counter(event['entry']['expiry'] for event in history.all('entry')))}",
        *map(str, verdicts),
        *map(str, figures),
        f"Replay: python3 -m tests.audit run --seed {history.settings.seed} {options}",
    ])
