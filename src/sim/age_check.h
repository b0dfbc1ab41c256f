#pragma once

#include <map>

#include "core/service/command/entry.h"
#include "core/service/console/command.h"
#include "core/time/pace.h"
#include "sim/saved_copies.h"

namespace emberline {

// Holds what a node says of an entry's age and expiry against true time, in both directions. Throws
// BrokenInvariant.
class AgeCheck {
public:
    void submitted(NodeId console, const Submission& submission, TrueTime now, Pace pace = {});
    // An upper bound must reach back to `birth`.
    void check(const Entry& entry, const Freshness& freshness, TrueTime birth, TrueTime now) const;

private:
    // Any try with these bytes may be the one that made the entry.
    struct Tries {
        TrueTime first_given = forever;
        TrueTime first_deadline = forever;
        TrueTime last_deadline = -forever;
    };

    std::map<std::pair<NodeId, Digest>, Tries> tries_;
    Pace pace_;
};

}  // namespace emberline
