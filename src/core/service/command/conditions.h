#pragma once

#include <functional>

#include "core/replica/log/entry_store.h"

namespace emberline {

// A few milliseconds' worth, since the same thread serves the radio.
inline constexpr LogIndex entries_read_at_once_max = 1024;

// The zones through which an entry inside this one's condition may have reached this node, if it is a target.
using OwnZones = std::function<std::vector<NameKey>(const Entry&)>;

// Judges "only if nothing has been sent to these targets, or about this subject, since index N". A verdict
// depends only on the entries between N and the command, whatever their own verdicts, so every node that has
// them agrees. But a target calls it `unknown` if one of them was to a zone of its own that the sender did
// not know of.
class Conditions {
public:
    Conditions(EntryStore& entry_store, WriteQueue& writes, std::map<NameKey, LogIndex> last_named);

    void mind(OwnZones own_zones) { own_zones_ = std::move(own_zones); }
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
    [[nodiscard]] std::vector<NameKey> zones_named() const;

private:
    struct Rereading {
        LogIndex next = 0;
        Verdict verdict{};  // so far
    };

    [[nodiscard]] Verdict verdict_if_none_named(LogIndex since) const;

    EntryStore& entry_store_;
    WriteQueue& writes_;
    OwnZones own_zones_ = [](const Entry&) { return std::vector<NameKey>{}; };
    std::map<NameKey, LogIndex> last_named_;    // bounded by the number of ids and codes
    std::map<LogIndex, Rereading> unfinished_;  // by the entry's index
};

}  // namespace emberline
