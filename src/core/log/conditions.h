#pragma once

#include "core/log/entry_store.h"

namespace emberline {

// A few milliseconds' worth, since the same thread serves the radio.
inline constexpr LogIndex entries_read_at_once_max = 1024;

// Judges "only if nothing has been sent to these targets, or about this subject, since index N". A verdict
// depends only on the entries between N and the command, whatever their own verdicts, so every node that has
// them agrees.
class Conditions {
public:
    Conditions(EntryStore& entry_store, WriteQueue& writes, std::map<NameKey, LogIndex> last_named);

    // Takes each entry that may name anything, in order, and gives it its links and any verdict.
    void judge_next(LogIndex index, StoredEntry& stored);
    // For an entry that lost its verdict to damage. Its condition may span the whole log, so each call reads
    // only a little of that, and gives nothing until all is read. It waits at a gap.
    [[nodiscard]] std::optional<Verdict> judge_again(const Entry& entry);
    // Goes on with the oldest of those that are unfinished.
    void resume();
    [[nodiscard]] bool is_judging(LogIndex index) const { return unfinished_.contains(index); }
    [[nodiscard]] LogIndex last_named(NameKey key) const;
    [[nodiscard]] std::vector<NodeId> units_named() const;  // rising
    [[nodiscard]] bool has_named_a_zone() const;

private:
    [[nodiscard]] Verdict verdict_if_none_named(LogIndex since) const;

    EntryStore& entry_store_;
    WriteQueue& writes_;
    std::map<NameKey, LogIndex> last_named_;   // bounded by the number of ids and codes
    std::map<LogIndex, LogIndex> unfinished_;  // an entry, and the next before it to read
};

}  // namespace emberline
