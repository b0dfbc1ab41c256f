#pragma once

#include <utility>

#include "core/transport/plan/planning_host.h"

namespace emberline {

// Plans at once, and hands the plan over when a field unit's core would have finished.
class SimulatedPlanning final : public PlanningHost {
public:
    void start(Instant now, std::vector<SurveyedNode> survey) override {
        PlannedField planned = plan_field(survey);
        plan_ = std::move(planned.plan);
        done_ = now + Duration{planned.work / steps_per_microsecond};
    }
    [[nodiscard]] std::optional<FieldPlan> take_plan(Instant now) override {
        return now >= done_ ? std::exchange(plan_, std::nullopt) : std::nullopt;
    }

private:
    // Assumed: a fifth of the best that a server's core has done (journal/slot-planner.md).
    static constexpr std::uint64_t steps_per_microsecond = 40;

    std::optional<FieldPlan> plan_;
    Instant done_;
};

}  // namespace emberline
