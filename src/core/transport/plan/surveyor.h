#pragma once

#include "core/transport/mac/presence.h"
#include "core/transport/plan/plan_keeper.h"
#include "core/transport/plan/planning_host.h"

namespace emberline {

// A node's part in making a plan. While the mesh has none, or an outdated one, a console has every node's
// links surveyed, has its host plan, and posts the plan as notices. The view's first console calls, and each
// later one stands in some time after the one before it.
class Surveyor {
public:
    // The references outlive it.
    Surveyor(const TransportContext& context, const Neighbours& neighbours, Presence& presence,
             PlanKeeper& keeper);

    void tend(Instant now, Stamp mesh_time, const Load& load);
    [[nodiscard]] SurveyedNode own_links(Instant now) const;

private:
    [[nodiscard]] bool should_call(Instant now) const;
    void start_planning(Instant now, std::vector<SurveyedNode> survey);
    [[nodiscard]] PlanSummary as_next(PlanSummary summary) const;

    const NodeConfig& config_;
    const OrderFeed& order_;
    NoticeFeed& notices_;
    SurveyFeed* surveys_;
    PlanningHost* host_;
    const Neighbours& neighbours_;
    Presence& presence_;
    PlanKeeper& keeper_;

    std::uint32_t plan_number_;  // at the last look
    unsigned calls_ = 0;         // since the last plan
    Instant next_call_;          // by the first console
    std::optional<Instant> surveyed_since_;
    bool has_called_again_ = false;
    bool is_planning_ = false;
};

}  // namespace emberline
