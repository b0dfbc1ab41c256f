#pragma once

#include <map>

#include "core/clock/clock_ledger.h"
#include "core/time/clock_bridges.h"

namespace emberline {

// What this boot has seen of the order's clocks. Each console beyond an IP link has one of its own. Its
// bridge goes when it restarts or leaves, and the ledger keeps only a few that are out of use. But a name
// runs on for ever, so an entry that could once be dated here still can.
class ClockMemory {
public:
    // Call it whenever the order has changed.
    void follow(const ClockLedger& ledger, Stamp commit_point);
    // Those that may have made a stamp which the ledger has forgotten. Empty if this boot may have missed
    // one.
    [[nodiscard]] std::vector<ClockLedger::Clock> makers_of(const ClockLedger& ledger, Stamp stamp,
                                                            std::optional<SourceIndex> source) const;

    // By how much that clock read less than `by`, a clock of this node's, when that read `reading`.
    struct Measure {
        ClockName by{};
        Stamp reading = 0;
        Lag lag;
    };
    // Of a clock in the ledger.
    void note(ClockName name, const Measure& measure);
    [[nodiscard]] std::optional<Measure> measure_of(ClockName name) const;

private:
    struct Seen {
        ClockLedger::Clock clock;
        bool is_gone = false;
        std::optional<Measure> measure;
    };

    std::map<ClockName, Seen> seen_;
    Stamp forgotten_through_ = 0;  // by the ledger, when it was last seen
    Stamp commit_point_ = 0;       // likewise
    Stamp missed_through_ = 0;     // a clock that it does not have may have made stamps up to here
};

}  // namespace emberline
