// What `emberline act` tells its node.
#pragma once

#include "cli/act/inbox_reading.h"
#include "cli/act/topic_state.h"

namespace emberline::act {

// Adds to what the topic owes. `reports` are oldest first.
void owe(TopicState& state, std::vector<Report> reports);

// Its calls throw CommandFailure if the node does not take the position.
class Reporter {
public:
    Reporter(NodeCall node, std::function<double()> now_s, bool has_sensor)
        : node_(std::move(node)), now_s_(std::move(now_s)), has_sensor_(has_sensor) {}

    // With no sensor the position is a guess. It takes on what another program has posted since the last
    // move, so that this outlives the node's data folder.
    void tell_position(TopicState& state) const;
    // Tells the position, and pays what is owed, for so long.
    void pay(TopicState& state, double allowed_s, int slowdown);

private:
    [[nodiscard]] bool has_room_for(const Report& report, int slowdown);

    NodeCall node_;
    std::function<double()> now_s_;
    bool has_sensor_;
    double burst_began_s_ = 0;
    std::size_t burst_ = 0;  // of failures without a reason
};

}  // namespace emberline::act
