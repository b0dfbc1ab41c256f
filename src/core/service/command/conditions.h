#pragma once

#include "core/entry/address.h"
#include "core/replica/log/entry_store.h"
#include "core/service/command/repeats.h"

namespace emberline {

// Judges "only if nothing has been sent to these targets, or about this subject, since index N". A verdict
// depends only on the entries between N and the command, so every node that has them agrees. Each of those
// counts, whatever its own verdict, unless it is a repeat.
class Conditions {
public:
    Conditions(EntryStore& entry_store, WriteQueue& writes, Repeats& repeats,
               std::map<NameKey, LogIndex> last_named);

    // Takes each entry that has a tag or an address, in order, and gives it its links and any verdict. False
    // if it needs another call, after the next write or refill.
    [[nodiscard]] bool judge_next(const Entry& entry, StoredEntry& stored);
    // For an entry that lost its verdict to damage. Its condition may span the whole log, so each call reads
    // only a little of that, and gives false until all is read. It waits at a gap.
    [[nodiscard]] bool judge_again(LogIndex index, StoredEntry& stored);
    // Goes on with the oldest of those that are unfinished.
    void resume();
    [[nodiscard]] bool is_judging(LogIndex index) const { return unfinished_.contains(index); }
    [[nodiscard]] std::uint64_t verdicts_renewed() const { return verdicts_renewed_; }  // by judge_again()
    [[nodiscard]] LogIndex last_named(NameKey key) const;
    [[nodiscard]] std::vector<NodeId> units_named() const;  // rising
    [[nodiscard]] std::vector<NameKey> zones_named() const;

private:
    struct Rereading {
        LogIndex next = 0;
        Verdict verdict{};  // so far
    };

    // Reads back from `newest`, or goes on where the last call stopped. Nothing until it has finished.
    [[nodiscard]] std::optional<Verdict> read_back(const Entry& entry, LogIndex newest);
    [[nodiscard]] Verdict verdict_if_none_named(LogIndex since) const;

    EntryStore& entry_store_;
    WriteQueue& writes_;
    Repeats& repeats_;
    std::map<NameKey, LogIndex> last_named_;    // bounded by the number of ids and codes
    std::map<LogIndex, Rereading> unfinished_;  // by the entry's index
    std::uint64_t verdicts_renewed_ = 0;
};

}  // namespace emberline
