#pragma once

#include <set>

#include "core/disk/write_queue.h"
#include "core/service/console/command.h"

namespace emberline {

inline constexpr const char* former_failures_key = "failures";

// The failures that no longer fit a target's sheet. After a long absence nearly all of its commands fail, as
// superseded, and their consoles may ask for any of them.
class FormerFailures {
public:
    static constexpr std::size_t kept_max = history_commands_max;  // a console forgets older commands

    // It drops a record that reaches past the log, which may then get another history.
    FormerFailures(const Records& records, WriteQueue& writes, LogIndex delivered);

    void add(LogIndex index);
    [[nodiscard]] bool has(LogIndex index) const { return indexes_.contains(index); }

private:
    WriteQueue& writes_;
    std::set<LogIndex> indexes_;
};

}  // namespace emberline
