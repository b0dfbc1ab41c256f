#pragma once

#include <future>
#include <thread>

#include "core/transport/plan/planning_host.h"

namespace emberline {

// Plans on a thread of its own. The destructor cuts that short.
class ThreadedPlanning final : public PlanningHost {
public:
    void start(Instant /*now*/, std::vector<SurveyedNode> survey) override {
        std::packaged_task<FieldPlan(std::stop_token)> task{
            [survey = std::move(survey)](const std::stop_token& stop) {
                return plan_field(survey, stop).plan;
            }};
        plan_ = task.get_future();
        thread_ = std::jthread{std::move(task)};
    }
    [[nodiscard]] std::optional<FieldPlan> take_plan(Instant /*now*/) override {
        const bool is_ready = plan_.valid() && plan_.wait_for(Duration{}) == std::future_status::ready;
        return is_ready ? std::optional{plan_.get()} : std::nullopt;
    }

private:
    std::future<FieldPlan> plan_;
    std::jthread thread_;
};

}  // namespace emberline
