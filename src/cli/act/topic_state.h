#pragma once

#include <filesystem>

#include "cli/act/topic.h"
#include "core/base/types.h"
#include "store/files.h"

namespace emberline::act {

struct Report {
    std::string cursor;
    bool is_done = false;
    std::string reason;
};

// The move that gave the unit its position, or a safe one that failed to. An output may lose its position
// with its power, so each boot repeats this.
struct LastMove {
    std::string boot;  // of the machine; empty if there is no such move
    std::string action;
    Bytes payload;
    LogIndex index = 0;
    std::string expiring;  // its cursor, if it has an expiry
};

inline constexpr const char* unknown_position = "unknown";

// All that survives a kill.
struct TopicState {
    Topic topic;
    NodeId unit = no_node;  // whose commands these are: the machine may later be given another's bundle
    std::string boot;       // of the machine, when this was saved
    // Every command through the last has been dealt with. The others are to go back to, if the node gives up
    // the history of that one.
    std::vector<std::string> cursors;
    bool has_gone_back = false;  // and has yet to deal with what it then found
    std::vector<Report> owed;    // oldest first
    std::string position = unknown_position;
    LastMove last_move;
    std::string timely;  // the cursor of a command that came before its expiry, and waits for its start time
    std::string begun;   // that of an event which may have happened
};

[[nodiscard]] std::string to_text(const TopicState& state);
// Nothing if it is damaged.
[[nodiscard]] std::optional<TopicState> parse_topic_state(std::string_view text);

// A file for each of a unit's topics, by which they also know of each other.
class StateFolder {
public:
    // Throws InputError if another process has that topic.
    StateFolder(const std::filesystem::path& folder, const std::string& topic);

    [[nodiscard]] TopicState load() const;
    void save(const TopicState& state) const;  // throws std::system_error
    [[nodiscard]] std::vector<TopicState> others() const;

private:
    std::filesystem::path file_;
    std::optional<File> lock_;
};

}  // namespace emberline::act
