#include "core/wire/survey.h"

#include <cmath>
#include <map>
#include <utility>

#include "core/base/two_way.h"

namespace emberline {

namespace {

constexpr unsigned signal_bits = 5;  // decibels; stronger links are all alike
constexpr unsigned link_count_order = 3;
constexpr unsigned link_gap_order = 6;
constexpr unsigned slot_bits = 5;
constexpr std::uint64_t id_max = (1U << node_bits) - 1;

}  // namespace

void write_surveyed(BitWriter& out, const SurveyedNode& node) {
    for (const bool flag : {node.is_console, node.is_forwarder, node.is_voter, node.is_follower,
                            node.is_crowded, node.barred != 0}) {
        out.flag(flag);
    }
    if (node.barred != 0) {
        out.bits(node.barred, cycle_slots);
        write_slots(out, node.fixed);
    }
    std::map<NodeId, std::pair<long, bool>> kinds;
    for (const SurveyedLink& link : node.links) {
        kinds[link.from] = {std::clamp(std::lround(link.signal_db), 0L, (1L << signal_bits) - 1),
                            link.is_weak};
    }
    out.number(kinds.size(), link_count_order);
    std::uint64_t last = 0;
    std::pair<long, bool> last_kind;
    for (const auto& [id, kind] : kinds) {
        out.number(static_cast<std::uint64_t>(id) - std::exchange(last, static_cast<std::uint64_t>(id)),
                   link_gap_order);
        out.flag(kind != last_kind);
        if (std::exchange(last_kind, kind) != kind) {
            out.bits(kind.first, signal_bits);
            out.flag(kind.second);
        }
    }
}

SurveyedNode read_surveyed(BitReader& in, NodeId id) {
    SurveyedNode node{.id = id,
                      .is_console = in.flag(),
                      .is_forwarder = in.flag(),
                      .is_voter = in.flag(),
                      .is_follower = in.flag(),
                      .is_crowded = in.flag()};
    if (in.flag()) {
        node.barred = static_cast<SlotSet>(in.bits(cycle_slots));
        node.fixed = read_slots(in);
        two_way::check(in, node.barred != 0);
    }
    std::uint64_t from = 0;
    SurveyedLink link;
    for (auto left = in.number_up_to(neighbours_max, link_count_order); left > 0; --left) {
        from += in.number_up_to(id_max - from, link_gap_order);
        link.from = static_cast<NodeId>(from);
        two_way::check(in, node.links.empty() || node.links.back().from != link.from);
        if (in.flag()) {
            link.signal_db = static_cast<float>(in.bits(signal_bits));
            link.is_weak = in.flag();
        }
        node.links.push_back(link);
    }
    return node;
}

void write_slots(BitWriter& out, SlotSet slots) {
    out.number(std::popcount(slots), 2);
    for (; slots != 0; slots &= slots - 1) {
        out.bits(std::countr_zero(slots), slot_bits);
    }
}

SlotSet read_slots(BitReader& in) {
    SlotSet slots = 0;
    for (auto left = in.number_up_to(cycle_slots, 2); left > 0; --left) {
        slots |= only_slot(static_cast<int>(in.bits(slot_bits)));
    }
    return slots;
}

}  // namespace emberline
