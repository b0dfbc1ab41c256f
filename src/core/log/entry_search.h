// Finds the entries that name a unit, a zone or a subject. Each saved entry links to the last before it with
// the same name, so a search reads little more than what it finds.
#pragma once

#include <map>

#include "core/log/entry.h"

namespace emberline {

class Log;
class ZoneHistory;
enum class NameKey : std::uint32_t;

// An entry must match every part that is given.
struct EntryFilter {
    std::optional<NodeId> unit;  // by its id, or by a zone that it was in
    // As former_name() spells them. They match that, and the plain_name() of it.
    std::string zone;
    std::string subject;

    [[nodiscard]] bool is_empty() const { return !unit && zone.empty() && subject.empty(); }
    [[nodiscard]] bool matches(const Entry& entry, const ZoneHistory& zones) const;
    // Why this node would leave entries out, in words; nothing if it would not.
    [[nodiscard]] std::optional<std::string> fault(const Log& log, const ZoneHistory& zones) const;
};

class EntrySearch {
public:
    enum class Progress : std::uint8_t {
        finished,
        unfinished,
        damaged,  // it waits for an entry that is being refilled, or for the date of a zone
    };

    // Seeks the newest `count_max` entries from `first` to `last`. The filter is not empty.
    EntrySearch(EntryFilter filter, LogIndex first, LogIndex last, std::uint64_t count_max);

    // Reads a few milliseconds' worth.
    [[nodiscard]] Progress advance(Log& log, const ZoneHistory& zones);
    [[nodiscard]] const EntryFilter& filter() const { return filter_; }
    // Newest first. Taking some changes nothing.
    [[nodiscard]] std::vector<LogIndex>& found() { return found_; }

private:
    EntryFilter filter_;
    LogIndex first_;
    LogIndex last_;
    std::uint64_t count_left_;
    std::map<NameKey, LogIndex> next_;  // no later entry with that key is still unread
    std::vector<LogIndex> found_;
};

}  // namespace emberline
