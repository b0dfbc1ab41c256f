// The authority's side of a change of names, zones, places or kinds.
#pragma once

#include "core/service/roster/roster_log.h"

namespace emberline {

struct LabelChange {
    std::vector<UnitLabel> labels;  // as they are to be. Units that it leaves out stay as they are
    bool restates = false;          // all of them travel, changed or not, and replace the founding roster
    AdminSalt salt = 0;             // fresh for each change
    std::set<NodeId> unlisted;      // these travel even with no label, which puts them on the roster
    bool bundles_disagree = false;  // on the founding roster
};

// The records that take a whole roster there, all at the index of the last; none if it is there already.
// `previous` is the last signed record of the chain, or empty.
[[nodiscard]] std::vector<Bytes> sign_amendments(const RosterLog& roster, const LabelChange& change,
                                                 ByteView previous, const SigningKey& authority);

}  // namespace emberline
