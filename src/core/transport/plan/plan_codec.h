// What a plan puts on the air.
#pragma once

#include <map>

#include "core/replica/gossip_store.h"
#include "core/transport/plan/field_model.h"
#include "core/wire/plan_summary.h"

namespace emberline {

// A plan as the mesh gets it. Each page stands alone, so a node may have its own and no other.
struct FieldPlan {
    PlanSummary summary;
    std::map<NodeId, SlotSet> slots;
    bool operator==(const FieldPlan&) const = default;
};

inline constexpr std::size_t plan_pages_max = 16;

// A page's version is the time at which it was posted.
[[nodiscard]] std::vector<Notice> plan_notices(const FieldPlan& plan, Stamp posted);
[[nodiscard]] std::optional<FieldPlan> read_plan_page(const Notice& notice);

// Pages are held only while they spread, or every node that reboots would fetch them all.
void hear_plan_page(GossipStore& store, Stamp mesh_time, const Notice& page);
void retire_plan_pages(GossipStore& store, Stamp mesh_time);

}  // namespace emberline
