// A command, as its sender sees it.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "core/entry/entry.h"

namespace emberline {

// Names a submission at its console, across restarts. Tickets are below 2^53, so JSON keeps them exact.
// Each boot starts at a random one, so that a restored disk does not issue one twice.
using Ticket = std::uint64_t;

inline constexpr std::size_t retry_key_bytes_max = 128;
inline constexpr std::chrono::seconds expiry_default{30};
inline constexpr std::chrono::hours expiry_max{24 * 365};
// Over four minutes of the whole mesh's peak load, at one console.
inline constexpr std::size_t queue_commands_max = 8192;
inline constexpr std::size_t queue_urgent_room = 256;  // further places, for urgent commands only
// Settled commands whose tickets and receipts a console remembers. The log knows their keys for longer.
inline constexpr std::size_t history_commands_max = 4096;
inline constexpr std::size_t commands_known_max =
    queue_commands_max + queue_urgent_room + history_commands_max;

// A client may have read its condition's index at a node that is a crossing or two ahead of this console.
inline constexpr std::chrono::seconds condition_patience{5};

struct Submission {
    Bytes payload;
    std::string retry_key;                            // empty for none; only its tag goes on air
    std::optional<Duration> expiry = expiry_default;  // nothing: it never expires
    bool urgent = false;
    std::vector<NodeId> targets;
    std::optional<LogIndex> if_quiet_since;  // applies only if no later entry named one of its targets
    bool expiry_travels = false;             // readers are told when it has passed
    bool first_try =
        false;  // its client knows of no earlier one, so answers need not wait; the log ignores it
    bool demands_proof = false;         // a long broadcast is signed too, though it then takes two frames
    std::string zone;                   // in place of targets, which the console then fills with its members
    std::string subject;                // a condition is then on this alone
    std::vector<NameCode> quiet_zones;  // the console fills these in
    bool by_name = false;               // its client gave a target's name
    AdminNumber roster_number = 0;      // of the last change to the roster that the console knew then
    bool keeps_roster_number = false;   // its names were looked up under that one, maybe before a change
    bool is_passed = false;             // on by another console, whose roster_number it keeps
    // It was given between so long before it came here, in real time. Expiry and age count from the first.
    Duration waited{};
    Duration least_wait{};
    bool has_no_start = false;      // it may have been given at any earlier time
    bool has_unknown_wait = false;  // likewise, but only for its age
    std::optional<Giver> giver;
    // It was decided with an earlier entry, and has that one's span. Its age and expiry are its own. This is
    // not saved, so a leftover has no start.
    std::optional<Span> copied_span;
    std::string topic;
    std::uint64_t names_typed = 0;  // a hash of the units' names, which may mean others by a retry
    std::string address_fault;      // why its targets are not known; only a retry gets past that
    std::string former_subject;     // as former_name() spells it, if that differs. Its tag hashes this
    // Of the entry that its condition names, as its client read it. It is dropped once the log bears it out.
    std::optional<LogHash> quiet_hash;
    // Only if its client named several zones, or zones and units, whose members are the targets: those units.
    std::optional<std::vector<NodeId>> named_units;
    std::vector<std::string> listed_zones;  // those zones, rising; disk format 4 lacks them
    std::vector<NodeId> numbered_units;     // with `by_name`: the units that it gave only by id
    std::optional<LogIndex> zone_shown_at;  // as ZoneAddress::shown_at
};

enum class CommandState : std::uint8_t {
    saving,    // not yet on the console's disk
    queued,    // on the console's disk only
    pending,   // stamped
    accepted,  // on a majority of voters, and in the order for good
    expired,   // this try is never sent
    in_doubt,  // this console will not send it, and cannot tell whether the log has it
    unsent,    // it will not send it, and the log lacked it; only another console, or a `go-on`, might
};
inline constexpr std::array<std::string_view, 7> command_state_names{
    "saving", "queued", "pending", "accepted", "expired", "in_doubt", "unsent"};

constexpr bool is_settled(CommandState state) {
    return state >= CommandState::accepted;
}

enum class ReceiptState : std::uint8_t {
    unknown,
    delivered,
    done,
    failed,
    cancelled,  // it is superseded at this target
    disputed,   // one unit reported it done, and another runs under the same id
};
inline constexpr std::array<std::string_view, 6> receipt_state_names{"unknown", "delivered", "done",
                                                                     "failed",  "cancelled", "disputed"};

struct Receipt {
    NodeId target{};
    ReceiptState state = ReceiptState::unknown;
    bool stands_by = false;  // the command is not meant for this member of a zone; only a host says so

    [[nodiscard]] bool is_awaited() const { return state < ReceiptState::done && !stands_by; }
    bool operator==(const Receipt&) const = default;
};

// In receipts of disk format 3: an urgent command to the target's zone had passed the entry.
inline constexpr std::string_view passed_reason = "overridden by an urgent command";

// All that is known of a command's fate. One is issued whenever any of it changes, so "accepted" may repeat.
struct CommandUpdate {
    Ticket ticket = 0;
    CommandState state = CommandState::saving;
    std::optional<Stamp> stamp;      // its entry's, which commands packed with it share
    std::optional<LogIndex> index;   // once this console's log has it
    std::optional<Verdict> verdict;  // of its condition, if it has one, once this console has judged it
    std::optional<ProofKind> proof;  // that it was last stamped with
    std::vector<Receipt> receipts;   // one for each target
    std::map<NodeId, std::string> reasons;  // of the targets that failed and gave one
    bool is_conditional = false;
    bool is_repeat = false;      // the log has another try, and the above are that one's
    bool may_be_repeat = false;  // the log before its entry has a gap
    // These come with its index. The receipts of the targets where it is superseded are `cancelled`.
    std::vector<LogIndex> superseded_by;
    bool may_be_superseded = false;  // this console lacks the entries to tell
    bool operator==(const CommandUpdate&) const = default;
};

// Never true without a receipt. An application can report "done" of an entry that it should have ignored.
inline bool is_confirmed(const CommandUpdate& progress) {
    const bool applies = progress.verdict ? progress.verdict == Verdict::applies : !progress.is_conditional;
    return applies && !progress.receipts.empty() &&
           std::ranges::all_of(progress.receipts, [](const Receipt& receipt) {
               return receipt.state == ReceiptState::done || receipt.stands_by;
           });
}

struct CommandReport {
    Submission submission;
    CommandUpdate progress;
    bool awaits_index = false;         // it is queued until its log has the condition's entry
    std::optional<Instant> submitted;  // nothing if that was in an earlier boot
    bool is_inherited = false;  // from the mesh that this one succeeds, so no target can check its proof
    std::optional<LogIndex> other_try;  // this one has ended unsent, but the log has the command there
};

enum class Refusal : std::uint8_t {
    not_a_console,
    invalid,
    queue_full,
    disk_failing,
    halted,
    signed_off,
    past_log,  // its condition names an index that this console has not reached
    revoked,
    key_reused,  // by a try with another condition
};
inline constexpr std::array<std::string_view, 9> refusal_names{"not_a_console", "invalid", "queue_full",
                                                               "disk_failing",  "halted",  "signed_off",
                                                               "past_log",      "revoked", "key_reused"};

struct SubmitResult {
    std::optional<Refusal> refusal;
    std::string reason;     // in words, if refused
    CommandUpdate command;  // otherwise; a retry gets its first submission's
    bool repeated = false;  // it was a retry
};

// What a target's application made of an entry.
enum class Outcome : std::uint8_t { done, failed };

}  // namespace emberline
