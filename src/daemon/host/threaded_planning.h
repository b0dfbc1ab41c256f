#pragma once

#include <future>

#include "core/transport/plan/planning_host.h"

namespace emberline {

// Plans on a thread of its own. The destructor waits for that.
class ThreadedPlanning final : public PlanningHost {
public:
    void start(Instant /*now*/, std::vector<SurveyedNode> survey) override {
        plan_ =
            std::async(std::launch::async, [survey = std::move(survey)] { return plan_field(survey).plan; });
    }
    [[nodiscard]] std::optional<FieldPlan> take_plan(Instant /*now*/) override {
        const bool is_ready = plan_.valid() && plan_.wait_for(Duration{}) == std::future_status::ready;
        return is_ready ? std::optional{plan_.get()} : std::nullopt;
    }

private:
    std::future<FieldPlan> plan_;
};

}  // namespace emberline
