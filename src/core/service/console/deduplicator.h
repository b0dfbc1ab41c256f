#pragma once

#include "core/service/console/command_record.h"
#include "core/service/console/own_log.h"

namespace emberline {

// Finds a console's commands in its log, whoever sent them. That only spares the air a retry, and gets its
// sender an answer sooner: the log judges whatever is sent. But it finds no try of an earlier release.
class Deduplicator {
public:
    Deduplicator(NodeId self, const OwnLog& log) : self_(self), log_(log) {}

    // `none` only if this console has read its whole log. `clear` is its entry, once that has been kept
    // clear.
    [[nodiscard]] EarlierTry earlier_try(const CommandRecord& command, const Entry* clear = nullptr) const;
    [[nodiscard]] std::vector<Entry> countermands_of(const CommandRecord& command) const;
    [[nodiscard]] bool is_own(const Entry& entry) const { return entry.console == self_; }
    // Among the judged entries of earlier releases alone.
    [[nodiscard]] EarlierTry former_try(const CommandRecord& command) const;
    // The newest index that may hold a try from an earlier release, though former_try() cannot find one: an
    // entry with no tag, one that was given up, or one whose names may have moved. 0 for none.
    [[nodiscard]] LogIndex hidden_former_try(const CommandRecord& command, bool knows_own_skipped) const;
    // Takes each entry that another disk sent under this console's id, as it joins the log's prefix.
    void note_unbooked(const Entry& entry) const;
    void note_forgotten(const CommandRecord& command) const;
    // With the flags that follow from the command itself.
    [[nodiscard]] TryTag tag_of(const CommandRecord& command) const;
    // Those by which an urgent entry cancels any try of it.
    void add_marks(const CommandRecord& command, std::set<TryMark>& marks) const;
    // Those by which it only keeps a try from following it at a unit.
    void add_passing_marks(const CommandRecord& command, std::set<TryMark>& marks) const;
    // How far before `stamp` this console's word on a checked entry ends, at least. A node that starts after
    // an urgent command has passed that one cannot judge it.
    [[nodiscard]] Stamp unvouched_ticks(const Entry& entry, Stamp stamp) const;
    // Whether this console can have made that entry of the command.
    [[nodiscard]] bool is_entry_of(const CommandRecord& command, const Entry& entry) const;

private:
    [[nodiscard]] EarlierTry try_with_tag(const CommandRecord& command, const TryTag& tag,
                                          const Entry* clear) const;
    [[nodiscard]] LogIndex try_under_former_names(const CommandRecord& command) const;
    [[nodiscard]] bool may_decide(const Entry& entry, const Submission& retry) const;
    [[nodiscard]] EarlierTry find(std::uint64_t hash, const std::function<bool(const Entry&)>& is_try) const;

    NodeId self_;
    const OwnLog& log_;
};

}  // namespace emberline
