#pragma once

#include <map>

#include "core/clock/pace.h"
#include "core/entry/entry.h"
#include "core/service/console/command.h"
#include "sim/saved_copies.h"

namespace emberline {

// Holds what a node says of an entry's age and expiry against true time, in both directions. Throws
// BrokenInvariant.
class AgeCheck {
public:
    void submitted(NodeId console, const Submission& submission, TrueTime now, Pace pace = {});
    // It has booted, or its clock has stood, so it cannot count the waits of its commands so far.
    void lost_time(NodeId console, TrueTime now) { time_lost_at_[console] = now; }
    // An upper bound must reach back to `birth`.
    void check(const Entry& entry, const Freshness& freshness, TrueTime birth, TrueTime now) const;

private:
    // Any try with these bytes may be the one that made the entry.
    struct Tries {
        TrueTime given_by = forever;
        TrueTime first_deadline = forever;
        TrueTime last_deadline = -forever;
        TrueTime first_submitted = forever;
        bool may_outstay = false;  // its expiry, by rule 8: it is urgent, or has a key and no token
    };

    std::map<std::pair<NodeId, Digest>, Tries> tries_;
    std::map<NodeId, TrueTime> time_lost_at_;
    Pace pace_;
};

}  // namespace emberline
