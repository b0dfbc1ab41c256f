#pragma once

#include "core/log/entry_store.h"

namespace emberline {

// A few milliseconds' worth, since the same thread serves the radio.
inline constexpr LogIndex entries_read_at_once_max = 1024;

// Judges "only if nothing has been sent to these targets since index N". A verdict depends only on the
// entries between N and the command, whatever their own verdicts, so every node that has them agrees.
class Conditions {
public:
    Conditions(EntryStore& entry_store, WriteQueue& writes, std::map<NodeId, LogIndex> last_named);

    // Takes each entry with targets, in order. Nothing if it has no condition.
    [[nodiscard]] std::optional<Verdict> judge_next(const Entry& entry);
    // For an entry that lost its verdict to damage. Its condition may span the whole log, so each call reads
    // only a little of that, and gives nothing until all is read. It waits at a gap.
    [[nodiscard]] std::optional<Verdict> judge_again(const Entry& entry);
    // Goes on with the oldest of those that are unfinished.
    void resume();
    [[nodiscard]] bool is_judging(LogIndex index) const { return unfinished_.contains(index); }
    [[nodiscard]] LogIndex last_named(NodeId target) const;

private:
    [[nodiscard]] Verdict verdict_if_none_named(LogIndex since) const;

    EntryStore& entry_store_;
    WriteQueue& writes_;
    std::map<NodeId, LogIndex> last_named_;    // bounded by the number of node ids
    std::map<LogIndex, LogIndex> unfinished_;  // an entry, and the next before it to read
};

}  // namespace emberline
