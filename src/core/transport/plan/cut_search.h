#pragma once

#include "core/base/random.h"
#include "core/transport/plan/cuts.h"

namespace emberline {

struct TightSets {
    std::vector<NodeSet> sets;
    std::uint64_t work = 0;
};

// Sets into which the schedule cannot bring `rate` frames a cycle. A single node's links count `widening`
// times while it is the one sought, or they would hide the larger sets around it.
//
// It sends a flow to each served node in turn, and then counts that node among the sources, as Hao and Orlin
// do. So the flow is never started again, and most searches end within a few hops. It seeks no further node
// once it has taken `work_max` steps.
[[nodiscard]] TightSets find_tight_sets(const FieldModel& field, const Coverage& coverage, float rate,
                                        float widening, std::uint64_t work_max, Random& random);

}  // namespace emberline
