#include "core/transport/plan/planning_host.h"

#include <cmath>

#include "core/transport/plan/planner.h"

namespace emberline {

PlannedField plan_field(std::span<const SurveyedNode> survey) {
    const FieldModel field = model_field(survey);
    const SlotPlan planned = plan_slots(field);
    const Rating& rating = planned.rating;
    FieldPlan plan{.rate = static_cast<int>(std::lround(rating.rate)),
                   .usual_rate = static_cast<int>(std::lround(rating.usual_rate)),
                   .narrowest = rating.behind.empty() ? no_node : rating.behind.front(),
                   .behind = rating.behind.size()};
    for (int node = 0; node < field.size(); ++node) {
        if (const NodeId id = field.nodes[node].id; std::ranges::count(survey, id, &SurveyedNode::id) > 0) {
            plan.slots[id] = planned.slots[node];
        }
    }
    return {std::move(plan), planned.work};
}

}  // namespace emberline
