#include "core/service/read/cursor.h"

#include "core/base/names.h"
#include "core/entry/command_body.h"

namespace emberline {

std::string cursor_text(const Cursor& cursor) {
    return fmt::format("{}-{}-{}", hex_name(cursor.mesh), cursor.index, hex_name(cursor.hash));
}

std::optional<Cursor> parse_cursor(std::string_view text) {
    text = text.substr(0, text.find(inbox_mark));
    const std::size_t first = text.find('-');
    const std::size_t last = text.rfind('-');
    if (first == last) {
        return std::nullopt;
    }
    Cursor cursor{.mesh = from_hex_name<MeshId>(text.substr(0, first)).value_or(MeshId{}),
                  .hash = from_hex_name<LogHash>(text.substr(last + 1)).value_or(0)};
    std::from_chars(text.data() + first + 1, text.data() + last, cursor.index);
    return cursor.index <= log_index_max && cursor_text(cursor) == text ? std::optional{cursor}
                                                                        : std::nullopt;
}

}  // namespace emberline
