#include "core/wire/plan_summary.h"

#include <limits>

namespace emberline {

namespace {

constexpr unsigned pace_bits = 7;

}  // namespace

void write_plan_summary(BitWriter& out, const PlanSummary& summary) {
    out.number(summary.number);
    if (summary.number > 0) {
        out.bits(static_cast<std::uint64_t>(summary.planner), node_bits);
        out.bits(summary.pace, pace_bits);
        out.bits(static_cast<std::uint64_t>(summary.narrowest), node_bits);
        out.number(summary.behind);
        out.flag(summary.is_outdated);
    }
}

PlanSummary read_plan_summary(BitReader& in) {
    const auto number =
        static_cast<std::uint32_t>(in.number_up_to(std::numeric_limits<std::uint32_t>::max()));
    if (number == 0) {
        return {};
    }
    return {.number = number,
            .planner = static_cast<NodeId>(in.bits(node_bits)),
            .pace = static_cast<int>(in.bits(pace_bits)),
            .narrowest = static_cast<NodeId>(in.bits(node_bits)),
            .behind = static_cast<std::size_t>(in.number_up_to(1U << node_bits)),
            .is_outdated = in.flag()};
}

}  // namespace emberline
