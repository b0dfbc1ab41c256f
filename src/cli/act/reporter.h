// What `emberline act` tells its node. A unit has one state and one report on each command, so its topics
// share them.
#pragma once

#include <map>

#include "cli/act/inbox_reading.h"
#include "cli/act/topic_state.h"

namespace emberline::act {

// Adds to what the topic owes. `reports` are oldest first.
void owe(TopicState& state, std::vector<Report> reports);

// Its calls throw CommandFailure if the node does not take the position.
class Reporter {
public:
    Reporter(NodeCall node, std::function<double()> now_s)
        : node_(std::move(node)), now_s_(std::move(now_s)) {}

    void tell_position(const TopicState& state, std::span<const OtherTopic> others) const;
    // Tells the position, and pays what is owed and ready, for so long.
    void pay(TopicState& state, std::span<const OtherTopic> others, double allowed_s, int slowdown);

private:
    // The whole unit's report. Nothing while a partner may yet give its part.
    [[nodiscard]] std::optional<Report> joined(Report report, std::span<const OtherTopic> others,
                                               int slowdown) const;
    [[nodiscard]] bool has_room_for(const Report& report, int slowdown);

    NodeCall node_;
    std::function<double()> now_s_;
    std::map<std::string, double> silent_since_s_;  // of the topics that do not run, or cannot save
    double burst_began_s_ = 0;
    std::size_t burst_ = 0;  // of failures without a reason
};

}  // namespace emberline::act
