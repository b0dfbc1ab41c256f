#pragma once

#include <optional>
#include <string>

#include "core/base/types.h"

namespace emberline {

// One thing that happened. All its text is printable.
struct TimelineRow {
    std::string time;  // as utc_text() gives it, so that it sorts; empty if unknown
    std::string time_from;
    std::string kind;
    LogIndex index = 0;  // of its entry; 0 if it is a console's note
    LogIndex after = 0;  // a note's console had the log this far
    NodeId console{};
    NodeId unit{};                            // that raised it, if it is an event
    std::optional<std::string> console_name;  // at its index; nothing for its newest
    std::string text;
    std::string targets;
    std::string subject;
    std::string outcome;
    std::string detail;
};

}  // namespace emberline
