#include "core/transport/plan/plan_codec.h"

#include <cmath>
#include <utility>

namespace emberline {

namespace {

constexpr unsigned signal_bits = 5;  // decibels; stronger links are all alike
constexpr unsigned link_gap_order = 6;
constexpr unsigned slot_bits = 5;
constexpr unsigned rate_bits = 7;
constexpr std::uint64_t id_max = (1U << node_bits) - 1;
constexpr std::size_t page_bits_max = 8 * (notice_bytes_max - 32);  // with room for one more node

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

}  // namespace

Bytes encode_links(const SurveyedNode& node) {
    BitWriter out;
    out.flag(node.is_console);
    out.flag(node.is_forwarder);
    out.flag(node.barred != 0);
    if (node.barred != 0) {
        out.bits(node.barred, cycle_slots);
        write_slots(out, node.fixed);
    }
    std::map<NodeId, long> signals;
    for (const SurveyedLink& link : node.links) {
        signals[link.from] = std::clamp(std::lround(link.signal_db), 0L, (1L << signal_bits) - 1);
    }
    out.number(signals.size(), 3);
    std::uint64_t last = 0;
    long last_signal = 0;
    for (const auto& [id, signal] : signals) {
        out.number(static_cast<std::uint64_t>(id) - std::exchange(last, static_cast<std::uint64_t>(id)),
                   link_gap_order);
        const bool differs = std::exchange(last_signal, signal) != signal;
        out.flag(differs);
        out.bits(signal, differs ? signal_bits : 0);
    }
    return std::move(out).take();
}

std::optional<SurveyedNode> decode_links(NodeId id, ByteView bytes) {
    BitReader in{bytes};
    SurveyedNode node{.id = id, .is_console = in.flag(), .is_forwarder = in.flag()};
    if (in.flag()) {
        node.barred = static_cast<SlotSet>(in.bits(cycle_slots));
        node.fixed = read_slots(in);
    }
    std::uint64_t from = 0;
    float signal_db = 0;
    for (auto left = in.number_up_to(neighbours_max, 3); left > 0; --left) {
        from += in.number_up_to(id_max - from, link_gap_order);
        signal_db = in.flag() ? static_cast<float>(in.bits(signal_bits)) : signal_db;
        node.links.push_back({static_cast<NodeId>(from), signal_db});
    }
    return in.ok() ? std::optional{std::move(node)} : std::nullopt;
}

std::vector<Notice> plan_notices(const FieldPlan& plan, Stamp surveyed, NodeId caller) {
    const std::uint64_t version =
        static_cast<std::uint64_t>(surveyed) << node_bits | static_cast<unsigned>(caller);
    std::vector<Notice> pages;
    for (auto next = plan.slots.begin(); next != plan.slots.end() && pages.size() < plan_pages_max;) {
        BitWriter out;
        for (const int rate : {plan.rate, plan.usual_rate}) {
            out.bits(std::min(rate, (1 << rate_bits) - 1), rate_bits);
        }
        out.bits(static_cast<std::uint64_t>(plan.narrowest), node_bits);
        out.number(plan.behind);
        for (std::uint64_t last = 0; next != plan.slots.end() && out.bit_count() < page_bits_max; ++next) {
            const auto id = static_cast<std::uint64_t>(next->first);
            out.number(id - std::exchange(last, id));
            write_slots(out, next->second);
        }
        out.number(0);
        pages.push_back({{Topic::slot_plan, no_node, pages.size()}, version, std::move(out).take()});
    }
    return pages;
}

bool is_plan_notice(const Notice& notice) {
    return notice.key == outdated_plan_key ? notice.body.empty() : read_plan_page(notice).has_value();
}

std::optional<FieldPlan> read_plan_page(const Notice& notice) {
    BitReader in{notice.body};
    FieldPlan page{.rate = static_cast<int>(in.bits(rate_bits)),
                   .usual_rate = static_cast<int>(in.bits(rate_bits)),
                   .narrowest = static_cast<NodeId>(in.bits(node_bits)),
                   .behind = in.number_up_to(id_max)};
    std::uint64_t id = 0;
    while (const std::uint64_t gap = in.number_up_to(id_max - id)) {
        id += gap;
        page.slots[static_cast<NodeId>(id)] = read_slots(in);
    }
    const bool is_sound = in.ok() && notice.key.author == no_node && notice.key.detail < plan_pages_max;
    return is_sound ? std::optional{std::move(page)} : std::nullopt;
}

}  // namespace emberline
