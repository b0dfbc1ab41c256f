// What a node tells a survey, which is a census of links.
#pragma once

#include <vector>

#include "core/wire/hello.h"

namespace emberline {

struct SurveyedLink {
    NodeId from{};
    float signal_db = 0;   // over the noise
    bool is_weak = false;  // neither end hears a third of the other's frames
    bool operator==(const SurveyedLink&) const = default;
};

// Signals are alike both ways, so each link is told by one end, and each node tells about half of its own.
struct SurveyedNode {
    NodeId id{};
    bool is_console = false;
    bool is_forwarder = false;
    bool is_voter = false;
    bool is_follower = false;
    bool is_crowded = false;
    SlotSet barred = 0;  // it may neither take nor drop these
    SlotSet fixed = 0;   // those of them that it owns
    std::vector<SurveyedLink> links;
    bool operator==(const SurveyedNode&) const = default;
};

// All but the id. Signals are rounded to whole decibels, and links are read in order of id.
void write_surveyed(BitWriter& out, const SurveyedNode& node);
[[nodiscard]] SurveyedNode read_surveyed(BitReader& in, NodeId id);

// Short for the few that most nodes own.
void write_slots(BitWriter& out, SlotSet slots);
[[nodiscard]] SlotSet read_slots(BitReader& in);

}  // namespace emberline
