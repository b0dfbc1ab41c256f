#pragma once

#include "core/log/entry_store.h"

namespace emberline {

// Judges "only if nothing has been sent to these targets since index N". A verdict depends only on the
// entries between N and the command, whatever their own verdicts, so every node that has them agrees.
class Conditions {
public:
    Conditions(EntryStore& entry_store, WriteQueue& writes, std::map<NodeId, LogIndex> last_named);

    // Takes each entry with targets, in order. Nothing if it has no condition.
    [[nodiscard]] std::optional<Verdict> judge_next(const Entry& entry);
    // For an entry that lost its verdict to damage. Nothing until the entries before it are refilled too.
    [[nodiscard]] std::optional<Verdict> judge_again(const Entry& entry);
    [[nodiscard]] LogIndex last_named(NodeId target) const;

private:
    [[nodiscard]] Verdict verdict_if_none_named(LogIndex since) const;

    EntryStore& entry_store_;
    WriteQueue& writes_;
    std::map<NodeId, LogIndex> last_named_;  // bounded by the number of node ids
};

}  // namespace emberline
