#include "cli/bridge/cursor_file.h"

#include <nlohmann/json.hpp>

#include "bundle/private_files.h"
#include "core/base/require.h"

namespace emberline {

namespace fs = std::filesystem;

std::string to_text(const Cursor& cursor) {
    return nlohmann::ordered_json{{"mesh", cursor.mesh}, {"index", cursor.index}}.dump();
}

std::optional<Cursor> parse_cursor(const std::string& text) {
    const auto document = nlohmann::json::parse(text, nullptr, false);
    if (!document.contains("mesh") || !document.contains("index") || !document.at("mesh").is_string() ||
        !document.at("index").is_number_unsigned()) {
        return std::nullopt;
    }
    return Cursor{document.at("mesh"), document.at("index")};
}

CursorFile::CursorFile(fs::path path) : path_(std::move(path)) {
    if (exists(path_)) {
        cursor_ = parse_cursor(read_small_file(path_));
        if (!cursor_) {
            throw InputError(path_.string() + " is not a bridge's cursor");
        }
    } else if (!is_directory(fs::absolute(path_).parent_path())) {
        throw InputError("there is no folder for " + path_.string());
    }
}

void CursorFile::save(const Cursor& cursor, Clock::time_point date) {
    if (cursor_ != cursor || !exists(path_)) {
        write_private_file(path_, to_text(cursor) + '\n');
        cursor_ = cursor;
    }
    last_write_time(path_, date);
}

// A clock that was set back is wrong by at least as much as the date lies ahead.
std::optional<std::chrono::milliseconds> CursorFile::age() const {
    std::error_code missing;
    const Clock::time_point date = last_write_time(path_, missing);
    if (missing) {
        return std::nullopt;
    }
    return std::chrono::ceil<std::chrono::milliseconds>(abs(Clock::now() - date));
}

}  // namespace emberline
