#include "core/transport/plan/survey_codec.h"

#include <cmath>
#include <utility>

namespace emberline {

namespace {

constexpr unsigned signal_bits = 5;  // decibels; stronger links are all alike
constexpr unsigned link_gap_order = 6;
constexpr unsigned slot_bits = 5;
constexpr unsigned stamp_order = 12;
constexpr unsigned distance_order = 5;
constexpr unsigned serial_bits = 8;
constexpr std::uint64_t id_max = (1U << node_bits) - 1;
constexpr std::uint64_t call_stamp_max = std::uint64_t{1} << 48U;

void write_answer(BitWriter& out, const SurveyedNode& node) {
    out.bits(static_cast<std::uint64_t>(node.id), node_bits);
    out.flag(node.is_console);
    out.flag(node.is_forwarder);
    out.flag(node.is_voter);
    out.flag(node.is_beside_a_crowd);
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
}

SurveyedNode read_answer(BitReader& in) {
    SurveyedNode node{.id = static_cast<NodeId>(in.bits(node_bits)),
                      .is_console = in.flag(),
                      .is_forwarder = in.flag(),
                      .is_voter = in.flag(),
                      .is_beside_a_crowd = in.flag()};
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
    return node;
}

}  // namespace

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

void write_beacon(BitWriter& out, const std::optional<SurveyBeacon>& beacon) {
    out.flag(beacon.has_value());
    if (beacon) {
        out.number(static_cast<std::uint64_t>(beacon->call.at), stamp_order);
        out.bits(static_cast<std::uint64_t>(beacon->call.caller), node_bits);
        out.number(beacon->distance, distance_order);
    }
}

std::optional<SurveyBeacon> read_beacon(BitReader& in) {
    if (!in.flag()) {
        return std::nullopt;
    }
    return SurveyBeacon{{static_cast<Stamp>(in.number_up_to(call_stamp_max, stamp_order)),
                         static_cast<NodeId>(in.bits(node_bits))},
                        static_cast<int>(in.number_up_to(survey_distance_max, distance_order))};
}

std::size_t answer_bits(const SurveyedNode& answer) {
    BitWriter out;
    write_answer(out, answer);
    return out.bit_count();
}

void write_survey_frame(BitWriter& out, const SurveyFrame& frame) {
    write_beacon(out, frame.beacon);
    out.number(frame.acknowledgements.size());
    for (const auto& [sender, serial] : frame.acknowledgements) {
        out.bits(static_cast<std::uint64_t>(sender), node_bits);
        out.bits(serial, serial_bits);
    }
    out.number(frame.answers.size());
    for (const SurveyedNode& answer : frame.answers) {
        write_answer(out, answer);
    }
    if (!frame.answers.empty()) {
        out.bits(static_cast<std::uint64_t>(frame.taker), node_bits);
        out.bits(frame.serial, serial_bits);
        out.flag(frame.is_rerouted);
    }
}

SurveyFrame read_survey_frame(BitReader& in) {
    const std::optional<SurveyBeacon> beacon = read_beacon(in);
    if (!beacon) {
        in.fail();
        return {};
    }
    SurveyFrame frame{.beacon = *beacon};
    for (auto left = in.number_up_to(survey_acknowledgements_max); left > 0; --left) {
        const auto sender = static_cast<NodeId>(in.bits(node_bits));
        frame.acknowledgements[sender] = static_cast<std::uint8_t>(in.bits(serial_bits));
    }
    for (auto left = in.number_up_to(survey_batch_bits_max / node_bits); left > 0; --left) {
        frame.answers.push_back(read_answer(in));
    }
    if (!frame.answers.empty()) {
        frame.taker = static_cast<NodeId>(in.bits(node_bits));
        frame.serial = static_cast<std::uint8_t>(in.bits(serial_bits));
        frame.is_rerouted = in.flag();
    }
    return frame;
}

}  // namespace emberline
