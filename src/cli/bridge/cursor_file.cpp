#include "cli/bridge/cursor_file.h"

#include <nlohmann/json.hpp>

#include "bundle/private_files.h"
#include "core/base/require.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

std::optional<OwnCursor> parse_cursor(const std::string& text) {
    try {
        const auto document = nlohmann::json::parse(text);
        if (!document.at("index").is_number_unsigned()) {
            return std::nullopt;
        }
        return OwnCursor{.mesh = document.at("mesh"),
                         .taken = {document.at("index"), document.value("hash", "")},
                         .origin = {document.value("origin", LogIndex{0}), document.value("origin_hash", "")},
                         .has_started_over = document.value("started_over", false),
                         .node = document.value("node", std::uint64_t{0}),
                         .refusals = document.value("refusals", std::uint64_t{0})};
    } catch (const nlohmann::json::exception&) {
        return std::nullopt;
    }
}

// A mistyped path must not cost another file its content.
bool was_a_cursor(const fs::path& path, const std::string& text) {
    constexpr std::string_view start = R"({"mesh":")";
    const bool is_blank = text.find_first_not_of(std::string{'\0', '\xff'}) == std::string::npos;
    return is_blank || exists(open_commands_path(path)) ||
           (start.starts_with(text.substr(0, start.size())) && !nlohmann::json::accept(text));
}

}  // namespace

fs::path open_commands_path(const fs::path& cursor) {
    return cursor.string() + ".open";
}

CursorFile::CursorFile(fs::path path, BridgeDisk& disk) : path_(std::move(path)), disk_(disk) {
    if (exists(path_)) {
        const std::string text = read_small_file(path_);
        cursor_ = parse_cursor(text);
        if (!cursor_ && !was_a_cursor(path_, text)) {
            throw InputError(path_.string() + " is not a bridge's cursor");
        }
    } else if (!is_directory(disk.folder())) {
        throw InputError("there is no folder for " + path_.string());
    }
}

void CursorFile::save(const OwnCursor& cursor) {
    std::error_code unknown;
    if (cursor_ == cursor && is_saved_ && exists(path_, unknown)) {
        return;
    }
    cursor_ = cursor;
    const nlohmann::ordered_json document{{"mesh", cursor.mesh},
                                          {"index", cursor.taken.index},
                                          {"hash", cursor.taken.hash},
                                          {"origin", cursor.origin.index},
                                          {"origin_hash", cursor.origin.hash},
                                          {"started_over", cursor.has_started_over},
                                          {"node", cursor.node},
                                          {"refusals", cursor.refusals}};
    is_saved_ = disk_.write([&] { write_private_file(path_, document.dump() + '\n'); });
}

}  // namespace emberline
