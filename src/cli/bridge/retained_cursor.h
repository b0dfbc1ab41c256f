// The message on `cursor`. A broker that crashes goes back to its last save, and loses what it had
// acknowledged since. This message goes back with the rest, so it always describes the broker that holds it.
#pragma once

#include <optional>
#include <string>

#include "cli/bridge/bookmark.h"
#include "core/service/console/command.h"

namespace emberline {

struct Mark {
    std::string boot;
    std::int64_t sent_ms = 0;                // on that boot's clock
    std::optional<std::int64_t> drained_ms;  // likewise: whatever the broker holds came later
    std::uint64_t refusals = 0;              // OwnCursor's, once the broker holds none of those commands
    Ticket retell_from = 0;                  // of each command before this, the broker has the last answer
    std::optional<std::uint32_t> giver;      // of its commands so far, if the rest will come in their order
    bool operator==(const Mark&) const = default;
};

struct RetainedCursor {
    std::string mesh;
    Bookmark taken;
    std::optional<Mark> mark;  // of the last bridge that took commands
    std::string event;         // the cursor of the last that the broker took
    bool operator==(const RetainedCursor&) const = default;
};

[[nodiscard]] std::string to_text(const RetainedCursor& cursor);
[[nodiscard]] std::optional<RetainedCursor> parse_retained_cursor(const std::string& text);

}  // namespace emberline
