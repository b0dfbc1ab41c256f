#pragma once

#include "core/service/command/try_index.h"
#include "core/service/console/command_record.h"

namespace emberline {

inline constexpr std::string_view ending_page_prefix = "console/endings/";

// How a command ended that its console will never send.
struct CommandEnding {
    CommandState state = CommandState::in_doubt;
    bool predates_tags = false;  // as at CommandRecord
};

// The endings of the keyed commands that a console's book has forgotten. No log has those, so without this a
// retry would pass for a new command.
class Endings {
public:
    Endings(const Records& records, WriteQueue& writes) : pages_(records, writes, ending_page_prefix) {}

    // It passes over one that was accepted, or has no key.
    void keep(const CommandRecord& command);
    [[nodiscard]] std::optional<CommandEnding> find(const Submission& retry) const;

private:
    TryIndex pages_;
};

}  // namespace emberline
