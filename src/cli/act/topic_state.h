#pragma once

#include "cli/act/choice.h"
#include "daemon/words/position.h"

namespace emberline::act {

struct Report {
    std::string cursor;
    bool is_done = false;
    std::string reason;
};

// All that survives a kill.
struct TopicState {
    Topic topic;
    NodeId unit = no_node;  // whose commands these are: the machine may later be given another's bundle
    std::optional<UnitGeneration> generation;  // of its bundle
    bool has_whole_record = false;  // it has once read to the log's end, so it knows what has moved since
    std::string boot;               // of the machine, when this was saved
    // Every command through the last has been read. The others are to go back to, if the node gives up the
    // history of that one.
    std::vector<std::string> cursors;
    bool has_gone_back = false;  // and has yet to read to the log's end
    bool was_lost = false;       // the same, after a damaged file
    // The one in force, and those that have yet to be dealt with, in the log's order. An output may lose its
    // position with its power, so each boot repeats the one in force.
    std::vector<Pending> commands;
    std::vector<std::pair<std::string, bool>> outcomes;  // the latest cursors, and whether each was done
    std::vector<std::string> overtaken;                  // failed only for a later command, or in a safe move
    std::vector<Report> owed;                            // oldest first
    std::string position = unknown_position;
    std::uint64_t moves = 0;  // that it has begun
    LogIndex incident = 0;    // it has dropped the commands up to here
    std::string timely;  // from 3.0.0: the cursor of a command that came before its expiry, and may be unread
    std::string begun;   // the cursor of an unsafe move which may have happened
    Traces traces;
    std::vector<std::string> events;  // that its node has yet to take

    [[nodiscard]] std::optional<bool> was_done(const std::string& cursor) const;
};

[[nodiscard]] std::string to_text(const TopicState& state);
// It also reads the files of 3.0.0. Nothing if it is damaged.
[[nodiscard]] std::optional<TopicState> parse_topic_state(std::string_view text);

template <typename T>
void keep_last(std::vector<T>& list, std::size_t count) {
    list.erase(list.begin(), list.end() - static_cast<std::ptrdiff_t>(std::min(count, list.size())));
}

}  // namespace emberline::act
