#pragma once

#include "core/service/console/console.h"
#include "core/service/proof/late_signature.h"
#include "core/service/read/entry_search.h"
#include "core/service/roster/node_roster.h"

namespace emberline {

// Of one console to one unit, at one swap. An actuator needs only the last of each of its topics.
inline constexpr std::size_t signed_late_max = 16 * late_digests_max;

// When an id passes to another unit, its console signs for the commands that only the old one could check.
// Whoever stole the old unit can make its MACs too, so the console goes by its own records.
class LateSigner {
public:
    struct Host {
        const NodeConfig& config;
        const Trust& trust;
        const NodeRoster& roster;
        Log& log;
        WriteQueue& writes;
    };

    LateSigner(Host host, const Records& records);

    // Takes each entry as it joins the gapless prefix, after any order in it.
    void on_prefix(LogIndex index, const StoredEntry& stored, const CommandBook& book);
    [[nodiscard]] bool is_busy() const { return has_new_orders_ || !owed_.empty(); }
    // Call it while it is busy, and the console takes commands.
    void step(Instant now, Console& console);

private:
    struct Account {
        LogIndex signed_through = 0;
        LogIndex last_outdated = 0;  // the newest entry that was on its way when the unit changed
        std::optional<Ticket> ticket;
    };
    struct Job {
        NodeId unit{};
        LogIndex through = 0;
        EntrySearch search;
        std::map<LogIndex, TextDigest> found;
    };

    void note_own_macs(const Entry& entry, bool is_booked);
    [[nodiscard]] bool is_in_a_run(LogIndex index) const;
    [[nodiscard]] LogIndex owed_through(NodeId unit);
    [[nodiscard]] std::optional<Job> next_job(const Console& console);
    // False while it has more to read.
    [[nodiscard]] bool gather(Job& job, const CommandBook& book);
    void send(Instant now, const Job& job, Console& console);
    void settle(NodeId unit, LogIndex through);
    void save(NodeId unit);

    Host host_;
    // From first to last index, each entry with MACs under this console's id is one that this disk stamped.
    std::map<LogIndex, LogIndex> runs_;
    bool is_run_open_ = false;
    std::map<NodeId, Account> accounts_;
    std::set<NodeId> owed_;
    std::optional<Job> job_;
    bool has_new_orders_ = true;
};

}  // namespace emberline
