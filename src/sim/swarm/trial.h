// One seed of the fault search: play its plot with every answer checked, heal, then demand progress.
#pragma once

#include <bitset>
#include <string>

#include "core/transport/transport.h"
#include "sim/swarm/traits.h"

namespace emberline {

// Rare turns that a search must be seen to reach.
enum class Branch : std::uint8_t {
    forced_view_change,
    second_proposal,
    voter_replaced,
    source_dropped,
    command_restamped,
    command_in_doubt,
    command_expired,
    command_superseded,
    command_overridden,
    command_refused,
    command_repeated,
    log_refilled,
    disk_failing,
    crash_in_a_write,
    every_node_down,
    voter_wiped,
    voter_rolled_back,
    twin_booted,
    entry_damaged,
    records_damaged,
    frame_replayed,
    too_many_wipes,
    unicast_collection,
    stamping_held_back,
    key_changed,
    key_answered,
    voter_revoked,
    console_replaced,
    voters_destroyed,
    read_as_expired,
    dated_across_a_step,
    unit_swapped,
    name_moved_first,
    history_halted,
    field_swept,
};
inline constexpr std::array<std::string_view, 35> branch_names{
    "forced_view_change", "second_proposal",  "voter_replaced",      "source_dropped",
    "command_restamped",  "command_in_doubt", "command_expired",     "command_superseded",
    "command_overridden", "command_refused",  "command_repeated",    "log_refilled",
    "disk_failing",       "crash_in_a_write", "every_node_down",     "voter_wiped",
    "voter_rolled_back",  "twin_booted",      "entry_damaged",       "records_damaged",
    "frame_replayed",     "too_many_wipes",   "unicast_collection",  "stamping_held_back",
    "key_changed",        "key_answered",     "voter_revoked",       "console_replaced",
    "voters_destroyed",   "read_as_expired",  "dated_across_a_step", "unit_swapped",
    "name_moved_first",   "history_halted",   "field_swept"};

struct TrialOptions {
    std::optional<std::size_t> nodes;  // otherwise the seed draws a small mesh
    std::optional<Traits> traits;      // otherwise it draws those too
    TransportFactory transport = make_transport;
    std::function<void(std::string_view)> trace;  // if set, it hears the run's story, a line at a time
};

struct TrialResult {
    std::optional<std::string> failure;
    std::bitset<branch_names.size()> reached;
    std::uint64_t fingerprint = 0;  // of every frame and its time
    std::uint64_t delivered = 0;    // the length of the log
    Duration simulated{};
    Duration recovery{};  // from the heal until all was delivered everywhere
};

[[nodiscard]] TrialResult run_trial(std::uint64_t seed, const TrialOptions& options);

}  // namespace emberline
