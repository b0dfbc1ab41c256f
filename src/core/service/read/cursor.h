// An index names an entry only within one mesh and one history. A cursor names it anywhere, since the entry's
// hash covers all before it.
#pragma once

#include <optional>
#include <string>

#include "core/base/types.h"

namespace emberline {

struct Cursor {
    MeshId mesh{};
    LogIndex index = 0;  // 0 is the start of the log, whatever the hash
    LogHash hash = 0;
    bool operator==(const Cursor&) const = default;
};

// An inbox may put more after this, which names no other entry.
inline constexpr char inbox_mark = '~';

// Opaque to clients. It needs no escaping in a URL, and is never a number.
[[nodiscard]] std::string cursor_text(const Cursor& cursor);
[[nodiscard]] std::optional<Cursor> parse_cursor(std::string_view text);

}  // namespace emberline
