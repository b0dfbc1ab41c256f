#pragma once

#include "cli/bridge/bridge_disk.h"
#include "cli/bridge/retained_cursor.h"

namespace emberline {

struct OwnCursor {
    std::string mesh;
    Bookmark taken;
    Bookmark origin;                // the entry before the first that the broker is to have
    bool has_started_over = false;  // so --from is an index of a history that was given up
    std::uint64_t node = 0;         // 0 if the file does not say
    std::uint64_t refusals = 0;     // raised before a sender is told of one
    bool operator==(const OwnCursor&) const = default;
};

[[nodiscard]] std::filesystem::path open_commands_path(const std::filesystem::path& cursor);

class CursorFile {
public:
    // A damaged one counts as lost. Throws InputError for a file of any other kind.
    CursorFile(std::filesystem::path path, BridgeDisk& disk);

    [[nodiscard]] const std::optional<OwnCursor>& cursor() const { return cursor_; }
    [[nodiscard]] bool is_damaged() const { return !cursor_ && exists(path_); }
    void save(const OwnCursor& cursor);  // an unchanged one costs no sync

private:
    std::filesystem::path path_;
    BridgeDisk& disk_;
    std::optional<OwnCursor> cursor_;
    bool is_saved_ = false;
};

}  // namespace emberline
