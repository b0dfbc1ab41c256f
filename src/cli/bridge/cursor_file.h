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

// The bridge's own memory: its cursor, and, as the file's date, when the broker last held nothing for it.
class CursorFile {
public:
    using Clock = std::filesystem::file_time_type::clock;

    explicit CursorFile(std::filesystem::path path);  // throws InputError if it holds anything else

    [[nodiscard]] const std::optional<Cursor>& cursor() const { return cursor_; }
    void save(const Cursor& cursor, Clock::time_point date);  // an unchanged one costs no sync
    [[nodiscard]] std::optional<std::chrono::milliseconds> age() const;

private:
    std::filesystem::path path_;
    std::optional<Cursor> cursor_;
};

}  // namespace emberline
