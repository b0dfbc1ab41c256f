#pragma once

#include "core/service/command/repeats.h"

namespace emberline {

// What a console needs of its node's log.
struct OwnLog {
    const LogState& state;
    Repeats& repeats;
    // A judged entry, as Console::on_own_entry() would get it. Nothing while it is being refilled.
    std::function<std::optional<StoredEntry>(LogIndex)> read;
    LogIndex inherited = 0;  // the entries of the mesh that this one succeeds
    // Of a delivered entry, or the last skipped one. Nothing for any other, or while it is being refilled.
    std::function<std::optional<LogHash>(LogIndex)> hash_at;
    // The log has entries that the console has yet to get, since their proofs cannot be judged yet.
    std::function<bool()> withholds_entries;
    // The latest time at which that entry's command can have been submitted.
    std::function<Instant(const Entry&)> submitted_by;
    // Of an entry's zone, at its index; rising. If it is empty, they are those that the submission named.
    std::function<std::vector<NodeId>(const Entry&)> members;
    std::function<bool(LogIndex)> names_one_entry = [](LogIndex) { return true; };  // as at Node
    // No later entry can be of disk format 3 or before.
    std::function<LogIndex()> former_through = [] { return log_index_max; };
    // The earliest time at which that entry's command can have been submitted, if there is a bound.
    std::function<std::optional<Instant>(const Entry&)> submitted_from = [](const Entry&) {
        return std::nullopt;
    };
    std::function<bool(const Entry&)> knows_members = [](const Entry&) { return false; };
    // Its age has an upper bound. Otherwise submitted_by() may be any time too late.
    std::function<bool(const Entry&)> can_date = [](const Entry&) { return true; };
};

}  // namespace emberline
