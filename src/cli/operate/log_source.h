#pragma once

#include "cli/operate/node_target.h"
#include "daemon/api/log_line.h"

namespace emberline {

struct LogRange {
    std::optional<LogIndex> from;       // nothing: where the node's log begins
    std::optional<LogHash> after_hash;  // of the entry before that
    std::optional<std::uint64_t> limit;
    std::optional<std::string> mesh;  // refuse any other
    bool follow = false;
    bool stale = false;                 // take the log of a node that has not caught up
    bool with_record = false;           // times of day and receipts
    std::optional<std::uint64_t> tail;  // begin with the last so many that match
    std::optional<std::string> target;
    std::optional<std::string> subject;
    bool has_awaited_node = false;
    bool of_this_incident = false;  // without `from`, begin where that does
    bool is_quiet = false;          // make no remark on that
    bool ends_at_damage = false;    // in a stopped node's log, which is otherwise an error
};

// How much of the log a node has.
struct LogExtent {
    NodeId node{};
    LogIndex first = 1;
    LogIndex delivered = 0;
    LogIndex incident_began_at = 0;
    LogIndex skipped = 0;  // the entries up to this one were left out, as being of earlier incidents
    LogIndex known = 0;    // past `delivered` while it refills, or cannot save
    bool is_refilling = false;
    bool is_console = false;
    bool is_caught_up = false;
    bool is_out_of_touch = false;  // the order may have gone on without it
    bool is_running = false;
    bool is_salvaged = false;  // as SavedLog says
    double stamp_s = 0;        // the length of a stamp's tick

    // A stopped node's log is whole as far as that node goes. A running one may be about to fetch more.
    [[nodiscard]] bool is_lagging() const { return is_running && (!is_caught_up || is_out_of_touch); }
};

[[nodiscard]] LogExtent log_extent(const NodeTarget& node);
[[nodiscard]] Directory read_directory(const NodeTarget& node);
// The zones under which its entries were sent, as far as it knows them.
[[nodiscard]] FormerRoster read_past_zones(const NodeTarget& node, LogIndex through = end_of_log);

// `newest` is the last index that the node had delivered when the reading began.
using EntryHandler = std::function<void(const LogLine& line, LogIndex newest)>;

// Reads a running node's log, or with --bundle a stopped one's. A followed log is taken up again, with no
// gap or repeat, when its node comes back, and ends if that has another history. Gives what the node had when
// the reading began.
LogExtent read_log(const NodeTarget& node, LogRange range, Output& output, const EntryHandler& on_entry);

// Waits until a running node has seen the order work after this call began, and has delivered all that was in
// it then. A cut looks like silence at first, so nothing less shows that its log is whole.
[[nodiscard]] bool is_seen_current(const NodeTarget& node);

// Does read_log()'s wait for the node to catch up, so that a roster that is read first is as new as the log.
void await_node(const NodeTarget& node, LogRange& range, Output& output);

}  // namespace emberline
