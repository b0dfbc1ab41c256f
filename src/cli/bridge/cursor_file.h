#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>

#include "core/base/types.h"

namespace emberline {

struct Cursor {
    std::string mesh;
    LogIndex index = 0;  // the last entry that the broker has taken
    bool operator==(const Cursor&) const = default;
};

[[nodiscard]] std::string to_text(const Cursor& cursor);
[[nodiscard]] std::optional<Cursor> parse_cursor(const std::string& text);

// The bridge's own memory: its cursor, and, as the file's date, when it was last at work.
class CursorFile {
public:
    explicit CursorFile(std::filesystem::path path);  // throws InputError if it holds anything else

    [[nodiscard]] const std::optional<Cursor>& cursor() const { return cursor_; }
    void save(const Cursor& cursor);  // an unchanged one costs no sync
    [[nodiscard]] bool was_saved_within(std::chrono::seconds span) const;

private:
    std::filesystem::path path_;
    std::optional<Cursor> cursor_;
};

}  // namespace emberline
