// What a survey puts on the air.
#pragma once

#include <map>

#include "core/transport/plan/field_model.h"

namespace emberline {

// Of two calls, the greater is answered.
struct SurveyCall {
    Stamp at = 0;
    NodeId caller{};
    auto operator<=>(const SurveyCall&) const = default;
};

inline constexpr int survey_distance_max = 4095;
inline constexpr std::size_t survey_acknowledgements_max = 3;
// A frame has room for so much of answers, and no one answer is longer.
inline constexpr std::size_t survey_batch_bits_max = std::size_t{8} * 200;

// It rides on hellos too, which spreads the call.
struct SurveyBeacon {
    SurveyCall call;
    int distance = 0;  // to the caller
    bool operator==(const SurveyBeacon&) const = default;
};

struct SurveyFrame {
    SurveyBeacon beacon;
    std::map<NodeId, std::uint8_t> acknowledgements;  // of senders' serials
    std::vector<SurveyedNode> answers;
    // With answers:
    NodeId taker = no_node;
    std::uint8_t serial = 0;
    bool is_rerouted = false;  // they may come back to a node that has passed them on
    bool operator==(const SurveyFrame&) const = default;
};

void write_beacon(BitWriter& out, const std::optional<SurveyBeacon>& beacon);
[[nodiscard]] std::optional<SurveyBeacon> read_beacon(BitReader& in);

// Signals are rounded to whole decibels, and links are read in order of id.
[[nodiscard]] std::size_t answer_bits(const SurveyedNode& answer);
void write_survey_frame(BitWriter& out, const SurveyFrame& frame);
[[nodiscard]] SurveyFrame read_survey_frame(BitReader& in);

// Short for the few that most nodes own.
void write_slots(BitWriter& out, SlotSet slots);
[[nodiscard]] SlotSet read_slots(BitReader& in);

}  // namespace emberline
