// Planning takes many seconds, so a node's host does it aside, and the node looks now and then.
#pragma once

#include <stop_token>

#include "core/transport/plan/plan_codec.h"

namespace emberline {

class PlanningHost {
public:
    virtual ~PlanningHost() = default;
    // Only while none is under way. It is to call plan_field().
    virtual void start(Instant now, std::vector<SurveyedNode> survey) = 0;
    [[nodiscard]] virtual std::optional<FieldPlan> take_plan(Instant now) = 0;
};

struct PlannedField {
    FieldPlan plan;
    std::uint64_t work = 0;  // as SlotPlan's
};

[[nodiscard]] PlannedField plan_field(std::span<const SurveyedNode> survey, const std::stop_token& stop = {});

}  // namespace emberline
