#pragma once

#include <map>
#include <set>

#include "core/node.h"
#include "daemon/host/command_words.h"

namespace emberline {

// Finds the command by which a crew should judge each unit. journal/wanted-command.md has the rule's reasons.
//
// That is its last, leaving out those that nobody acts on, and a zone's that are for other kinds. But one for
// another topic, such as "light on", hides an "open" or a "close" only while that is done, and it is not. Nor
// does it hide a "sound", or a siren's "stop", that has failed. And nothing else hides the failure
// that left a topic `unknown` in the unit's state.
class WantedCommands {
public:
    struct Wanted {
        std::optional<LastCommand> command;
        bool is_known = true;
    };

    [[nodiscard]] Wanted find(Node& node, Instant now, NodeId unit, const UnitStatus& status);
    // Takes what find() gave, with its proof checked. False if nobody acts on it, so find() will pass it
    // over.
    [[nodiscard]] bool stands(NodeId unit, const Entry& checked);
    [[nodiscard]] std::uint64_t entries_read() const { return entries_read_; }

private:
    // Among some of a unit's commands. 0 for none.
    struct Choice {
        LogIndex newest = 0;
        LogIndex usual = 0;    // the newest that names no other topic
        bool has_gap = false;  // behind those that it has, there may be others
    };
    struct Memory {
        LogPosition through;  // of `choice`
        Choice choice;
        // A census tells only of a unit's last command.
        std::map<LogIndex, LastCommand> outcomes;
        // The newest command for each topic that is unknown, as of that last command and state.
        std::pair<LogHash, std::string> suspects_of;
        std::vector<LogIndex> suspects;
    };

    [[nodiscard]] Wanted find_by_words(Node& node, Instant now, NodeId unit, const UnitStatus& status);
    // False if the log cannot be read.
    [[nodiscard]] bool finish(Node& node, EntrySearch& search);
    void find_suspects(Node& node, Instant now, NodeId unit, const Entry& last, const std::string& state);
    [[nodiscard]] bool is_for(const RosterLog& roster, NodeId unit, bool is_gate, const LastCommand& command);
    [[nodiscard]] const std::set<NodeId>& bystanders_of(const RosterLog& roster, const Entry& entry);
    [[nodiscard]] Choice look_back(Node& node, Instant now, NodeId unit, Family family,
                                   const std::string& state, LogIndex through);
    [[nodiscard]] std::optional<LastCommand> read(Node& node, Instant now, NodeId unit, LogIndex index);

    std::map<NodeId, Memory> memories_;
    std::map<LogHash, std::set<NodeId>> bystanders_;
    std::set<LogHash> void_;
    std::uint64_t entries_read_ = 0;
};

}  // namespace emberline
