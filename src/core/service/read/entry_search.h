// Finds the entries that name a unit, a zone or a subject. Each saved entry links to the last before it with
// the same name, so a search reads little more than what it finds.
#pragma once

#include <map>

#include "core/entry/entry.h"

namespace emberline {

class Log;
class NodeRoster;
enum class NameKey : std::uint32_t;

// An entry must match every part that is given.
struct EntryFilter {
    std::optional<NodeId> unit;  // by its id, or by a zone that it was in
    // As former_name() spells them. They match that, and the plain_name() of it.
    std::string zone;
    std::string subject;

    [[nodiscard]] bool is_empty() const { return !unit && zone.empty() && subject.empty(); }
    [[nodiscard]] bool matches(const Entry& entry, const NodeRoster& roster) const;
    // This node cannot tell whether the entry matches.
    [[nodiscard]] bool doubts(const Entry& entry, const NodeRoster& roster) const;
    // Why it may doubt some entries, in words; nothing if it doubts none.
    [[nodiscard]] std::optional<std::string> fault(const NodeRoster& roster) const;
};

class EntrySearch {
public:
    enum class Progress : std::uint8_t {
        finished,
        unfinished,
        damaged,  // it waits for an entry that is being refilled, or for a record of the roster
    };

    // Seeks the newest `count_max` entries from `first` to `last`. The filter is not empty. An entry that it
    // doubts counts as a match.
    EntrySearch(EntryFilter filter, LogIndex first, LogIndex last, std::uint64_t count_max);

    // Only the oldest `count` are wanted. Links lead backwards, so it then also scans from `first`, and ends
    // with whichever way ends sooner.
    void stop_at_oldest(std::uint64_t count) { oldest_wanted_ = count; }
    // Once it is finished, it has looked this far.
    [[nodiscard]] LogIndex last() const { return last_; }

    // Reads a few milliseconds' worth.
    [[nodiscard]] Progress advance(Log& log, const NodeRoster& roster);
    [[nodiscard]] const EntryFilter& filter() const { return filter_; }
    // Newest first. Taking some changes nothing.
    [[nodiscard]] std::vector<LogIndex>& found() { return found_; }
    // Once it is finished: whether the oldest `count` that it found include one that the filter doubts.
    [[nodiscard]] bool has_doubt_within(std::uint64_t count) const { return sure_ && *sure_ < count; }

private:
    void begin(const Log& log, const NodeRoster& roster);
    [[nodiscard]] bool scan_finishes(Log& log, const NodeRoster& roster);
    // False if it must wait for a record of the roster.
    [[nodiscard]] bool judge(const Entry& entry, const NodeRoster& roster);

    EntryFilter filter_;
    LogIndex first_;
    LogIndex last_;
    std::uint64_t count_left_;
    std::optional<std::uint64_t> sure_;  // matches before the oldest doubt
    std::map<NameKey, LogIndex> next_;   // no later entry with that key is still unread
    std::vector<LogIndex> found_;
    std::uint64_t oldest_wanted_ = 0;  // 0 unless it scans
    std::vector<LogIndex> oldest_;     // rising
    LogIndex scanned_ = 0;             // entries from `first_` on
};

}  // namespace emberline
