// What `emberline act` learns from its node in one look.
#pragma once

#include "cli/act/choice.h"
#include "daemon/client/api_client.h"

namespace emberline::act {

// The lines of a successful answer may go to `on_line`, if there is one, and then not into the reply.
using NodeCall =
    std::function<ApiReply(const std::string& method, const std::string& target, const LineHandler& on_line)>;

struct NodeView {
    NodeId id{};
    UnitGeneration generation = 0;
    std::string name;
    int slowdown = 1;
    bool is_caught_up = false;
    LogIndex first_index = 1;
    LogIndex incident = 0;  // the entries up to here are of earlier incidents
    std::optional<Stamp> installed;
    LogIndex delivered = 0;
    LogIndex newest = 0;  // that it knows of
    bool is_refilling = false;
    bool is_retired = false;
    bool is_in_touch = false;    // it hears a working mesh
    bool lacks_nothing = false;  // and knows of nothing that is on its way
    double stamp_s = 0;
    std::optional<double> evidence_age_s;  // it knows of all that was ordered until so long ago
};

struct InboxReading {
    std::vector<Pending> commands;  // of the topic, oldest first. Of a long history, those that may matter
    std::string end;                // the cursor of the log's last entry
    std::string run;                // changes when the node restarts
    double clock_s = 0;             // steady within that
    LogIndex live = 0;              // as in Situation
    LogIndex off_roster = 0;
    LogIndex newest = 0;   // of any topic, or of none
    LogIndex skipped = 0;  // the newest command to the unit that its node knows it has skipped
};

// This and Inbox throw CommandFailure if the node gives no answer for now.
[[nodiscard]] NodeView view_node(const NodeCall& node);

// One topic's commands.
struct Inbox {
    const NodeCall& node;
    const NodeView& view;
    const Topic& topic;

    // Both give nothing if the node has given up the history, or the mesh, of that cursor.
    // An empty one is the log's start.
    [[nodiscard]] std::optional<InboxReading> read_after(const std::string& cursor) const;
    // A damaged entry must not hold up a command that follows it, so its times then only become unknown.
    [[nodiscard]] std::optional<Pending> read_again(Pending command, bool is_followed) const;
};

}  // namespace emberline::act
