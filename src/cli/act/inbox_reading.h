// What `emberline act` learns from its node in one look.
#pragma once

#include "cli/act/choice.h"
#include "daemon/client/api_client.h"

namespace emberline::act {

using NodeCall = std::function<ApiReply(const std::string& method, const std::string& target)>;

struct NodeView {
    NodeId id{};
    std::vector<std::string> names;
    int slowdown = 1;
    bool is_caught_up = false;
    LogIndex delivered = 0;
    LogIndex newest = 0;  // that it knows of
    bool is_refilling = false;
    bool is_in_touch = false;    // it hears a working mesh
    bool lacks_nothing = false;  // and knows of nothing that is on its way
    double stamp_s = 0;
    std::optional<double> evidence_age_s;  // it knows of all that was ordered until so long ago
};

struct InboxReading {
    std::vector<Pending> commands;  // of the topic, oldest first
    std::string end;                // the cursor of the log's last entry
    LogIndex live = 0;              // the newest entry that shows the log to be recent
    LogIndex off_roster = 0;        // the newest at which commands for the unit's place passed it by
};

// All throw CommandFailure if the node gives no answer for now.
[[nodiscard]] NodeView view_node(const NodeCall& node);
[[nodiscard]] bool is_surely_unexpired(const NodeCall& node, const std::string& cursor);
// Nothing if the node has given up the history, or the mesh, of that cursor. An empty one is the log's start.
// A command that names this unit alone, and none of its topics, counts as the topic's, and is not understood.
[[nodiscard]] std::optional<InboxReading> read_inbox(const NodeCall& node, const NodeView& view,
                                                     const std::string& after, const Topic& topic,
                                                     std::span<const Topic> others);

}  // namespace emberline::act
