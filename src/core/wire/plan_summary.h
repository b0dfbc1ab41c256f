#pragma once

#include "core/base/bits.h"

namespace emberline {

// What every node knows of the latest slot plan. It rides on hellos, and of two the greater stands.
struct PlanSummary {
    std::uint32_t number = 0;  // 0 until a survey has ended
    NodeId planner{};
    int pace = 0;        // the fragments a second that the field carries. 0 if no plan suits it
    NodeId narrowest{};  // a node behind its narrowest cut
    std::size_t behind = 0;
    bool is_outdated = false;  // the field has changed since
    auto operator<=>(const PlanSummary&) const = default;
};

inline constexpr int planned_pace_max = 127;

void write_plan_summary(BitWriter& out, const PlanSummary& summary);
[[nodiscard]] PlanSummary read_plan_summary(BitReader& in);

}  // namespace emberline
