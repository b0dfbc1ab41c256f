// A command, as its sender sees it.
#pragma once

#include <algorithm>
#include <string>

#include "core/log/entry.h"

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
// Settled commands whose outcome and retry key a console remembers.
inline constexpr std::size_t history_commands_max = 4096;

struct Submission {
    Bytes payload;
    std::string retry_key;                            // empty for none; never goes on air
    std::optional<Duration> expiry = expiry_default;  // nothing: it never expires
    bool urgent = false;
    std::vector<NodeId> targets;
    std::optional<LogIndex> if_quiet_since;  // applies only if no later entry named one of its targets
};

enum class CommandState : std::uint8_t {
    saving,     // not yet on the console's disk
    queued,     // on the console's disk only
    pending,    // stamped
    accepted,   // on a majority of voters, and in the order for good
    expired,    // no node will ever deliver it
    cancelled,  // likewise: an urgent command for its target overtook it
    in_doubt,   // this console's disk is too old to tell
};
inline constexpr std::array<std::string_view, 7> command_state_names{
    "saving", "queued", "pending", "accepted", "expired", "cancelled", "in_doubt"};

constexpr bool is_settled(CommandState state) {
    return state >= CommandState::accepted;
}

enum class ReceiptState : std::uint8_t { unknown, delivered, done, failed };
inline constexpr std::array<std::string_view, 4> receipt_state_names{"unknown", "delivered", "done",
                                                                     "failed"};

struct Receipt {
    NodeId target{};
    ReceiptState state = ReceiptState::unknown;
    bool operator==(const Receipt&) const = default;
};

// All that is known of a command's fate. One is issued whenever any of it changes, so "accepted" may repeat.
struct CommandUpdate {
    Ticket ticket = 0;
    CommandState state = CommandState::saving;
    std::optional<Stamp> stamp;          // with the console's id, this names its entry in the log
    std::optional<LogIndex> index;       // once this console's log has it
    std::optional<Verdict> verdict;      // of its condition, if it has one, once this console has judged it
    std::optional<Ticket> cancelled_by;  // the urgent command that overtook it
    std::vector<Receipt> receipts;       // one for each target
    bool operator==(const CommandUpdate&) const = default;
};

inline bool is_confirmed(const CommandUpdate& progress) {
    return !progress.receipts.empty() && std::ranges::all_of(progress.receipts, [](const Receipt& receipt) {
        return receipt.state == ReceiptState::done;
    });
}

struct CommandReport {
    Submission submission;
    CommandUpdate progress;
};

enum class Refusal : std::uint8_t {
    not_a_console,
    invalid,
    queue_full,
    disk_failing,
    key_reused,
    halted,
    signed_off,
};
inline constexpr std::array<std::string_view, 7> refusal_names{
    "not_a_console", "invalid", "queue_full", "disk_failing", "key_reused", "halted", "signed_off"};

struct SubmitResult {
    std::optional<Refusal> refusal;
    std::string reason;     // in words, if refused
    CommandUpdate command;  // otherwise; a retry gets its first submission's
    bool repeated = false;  // it was a retry
};

// What a target's application made of an entry.
enum class Outcome : std::uint8_t { done, failed };

}  // namespace emberline
