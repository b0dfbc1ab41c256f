#include "core/wire/sweep.h"

#include "core/wire/ways.h"

namespace emberline {

namespace {

constexpr unsigned age_order = 7;
constexpr std::uint64_t age_max = 1U << 20U;

}  // namespace

void write_sweep(BitWriter& out, const SweepHead& head) {
    out.number(head.root);
    write_callees(out, head.callees);
    out.flag(head.is_inward);
    out.number(std::min<std::uint64_t>(head.age, age_max), age_order);
    if (head.is_inward) {
        write_distance(out, head.start.distance);
        out.bits(static_cast<std::uint64_t>(head.start.node), node_bits);
        out.number(head.passes, age_order);
    } else {
        out.bits(head.period_steps, sweep_period_bits);
    }
}

SweepHead read_sweep(BitReader& in) {
    SweepHead head{.root = static_cast<VoterIndex>(in.number_up_to(voters_max - 1)),
                   .callees = read_callees(in),
                   .is_inward = in.flag(),
                   .age = static_cast<std::int64_t>(in.number_up_to(age_max, age_order))};
    if (head.is_inward) {
        head.start = {read_distance(in), static_cast<NodeId>(in.bits(node_bits))};
        head.passes = static_cast<unsigned>(in.number_up_to(age_max, age_order));
    } else {
        head.period_steps = static_cast<unsigned>(in.bits(sweep_period_bits));
    }
    return head;
}

}  // namespace emberline
