#pragma once

#include <map>
#include <set>

#include "core/clock/pace.h"
#include "core/node.h"
#include "daemon/words/fold.h"

namespace emberline {

// Finds what a unit's commands come to in each topic, of those in this incident that it owes a report.
class StandingCommands {
public:
    struct Found {
        std::map<std::string, LogIndex> wanted;   // "" has the newest with no topic
        std::map<std::string, LogIndex> waiting;  // the last whose start is still to come
        bool has_gap = false;                     // behind those there may be others
    };
    using Appraiser = std::function<Worth(const Entry&, const Directive&)>;

    // The thread that it runs on serves the radio, so it reads no more than that at once.
    StandingCommands(std::size_t entries_max, Pace pace) : entries_max_(entries_max), pace_(pace) {}

    // False if that takes more turns, as for commands with many rivals. Until then, find() gives only a gap.
    [[nodiscard]] bool read_on(Node& node, Instant now, NodeId unit, LogIndex delivered);
    [[nodiscard]] Found find(Node& node, Instant now, NodeId unit, LogIndex delivered,
                             const Appraiser& appraise);
    // Reads on into the gap, if the log has what lies there. False if it has stopped for the next turn.
    bool look_further_back(Node& node, Instant now, NodeId unit);
    // Takes what find() gave, with its proof checked. False if nobody acts on it, so find() will pass it
    // over.
    [[nodiscard]] bool stands(NodeId unit, const Entry& checked);
    [[nodiscard]] std::uint64_t entries_read() const { return entries_read_; }

private:
    struct Stretch {
        std::map<std::string, std::vector<Directive>> topics;  // each `given` is the entry as at that unit
        std::set<std::string> thinned;                         // these topics have had more
        LogIndex unread_through = 0;                           // it has stopped short of these
        bool has_gap = false;

        void follow(Stretch earlier);
    };
    struct Reading {
        EntrySearch search;
        LogPosition last;
        std::size_t taken = 0;  // of those that it has found
        Stretch read;
    };
    struct Memory {
        LogIndex incident = 0;
        LogPosition through;
        Stretch read;
        std::unique_ptr<Reading> newer;  // these two go on in the next call
        std::unique_ptr<Reading> earlier;
    };

    [[nodiscard]] std::unique_ptr<Reading> begin_reading(Node& node, NodeId unit, IndexRange range) const;
    [[nodiscard]] EntrySearch::Progress advance(Node& node, Instant now, Reading& under_way);

    std::size_t entries_max_;
    Pace pace_;
    std::map<NodeId, Memory> memories_;
    std::set<LogHash> forged_;
    std::uint64_t entries_read_ = 0;
};

}  // namespace emberline
