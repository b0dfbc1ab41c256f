// What the planner believes of a field: who can read whom, and how strongly.
#pragma once

#include <span>
#include <vector>

#include "core/wire/survey.h"

namespace emberline {

// The share that a link is taken to deliver, of the frames that do not collide.
inline constexpr float usual_delivery = 0.7F;

// Nodes and links are named by their places in the model. Powers are multiples of the noise.
struct FieldModel {
    static constexpr int no_link = -1;
    static constexpr float capture = 3.981F;  // a frame must be 6 dB over all else

    struct Link {
        int from = 0;
        int to = 0;
        float gain = 0;
        float delivery = 0;  // the share that arrives, of the frames that do not collide
        int back = no_link;
    };
    struct Path {
        int to = 0;
        float gain = 0;
        int link = no_link;
    };
    struct Node {
        NodeId id{};
        bool is_forwarder = false;
        bool is_console = false;
        float share = 0;         // of the load, that starts here
        bool is_served = false;  // links that work under load lead here, so the plan's rate covers it
        SlotSet barred = 0;
        SlotSet fixed = 0;
        std::vector<Path> paths;
        std::vector<int> links_in;  // strongest first
    };

    std::vector<Node> nodes;  // by rising id
    std::vector<Link> links;

    [[nodiscard]] int size() const { return static_cast<int>(nodes.size()); }
};

// Signals are taken to be the same both ways, so a node that did not answer is known by its neighbours'
// lists. The consoles share the load evenly. A little starts at each voter, since votes must get out. If
// there is neither, the first node has it all.
[[nodiscard]] FieldModel model_field(std::span<const SurveyedNode> survey);

}  // namespace emberline
