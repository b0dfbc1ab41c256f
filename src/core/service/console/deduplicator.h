#pragma once

#include "core/service/console/command_record.h"
#include "core/service/console/own_log.h"

namespace emberline {

// Finds a console's commands in its log, whoever sent them. That only spares the air a retry, and gets its
// sender an answer sooner: the log judges whatever is sent.
class Deduplicator {
public:
    Deduplicator(NodeId self, const OwnLog& log) : self_(self), log_(log) {}

    [[nodiscard]] NodeId self() const { return self_; }
    // `none` only if this console has read its whole log.
    [[nodiscard]] EarlierTry earlier_try(const CommandRecord& command) const;
    // With the flags that follow from the command itself.
    [[nodiscard]] TryTag tag_of(const CommandRecord& command) const;
    // Whether this console can have made that entry of the command.
    [[nodiscard]] bool is_entry_of(const CommandRecord& command, const Entry& entry) const;

private:
    [[nodiscard]] EarlierTry try_with_tag(const Submission& submission, const TryTag& tag) const;
    [[nodiscard]] EarlierTry try_to_any_units(const Submission& submission, const TryTag& tag) const;

    NodeId self_;
    const OwnLog& log_;
};

}  // namespace emberline
