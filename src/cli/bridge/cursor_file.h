#pragma once

#include <chrono>
#include <filesystem>
#include <functional>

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

// The bridge's own memory: its cursor, and when the broker last held nothing older for it. That date is both
// the file's, as a time of day, and in a second file, on the boot's clock; the earlier counts.
// Losing either costs repeats and refusals only, so the bridge works on from memory when the disk fails.
class CursorFile {
public:
    using DayClock = std::filesystem::file_time_type::clock;
    using Complain = std::function<void(std::string_view)>;

    CursorFile(std::filesystem::path path, Complain complain);  // throws InputError if it holds anything else

    [[nodiscard]] const std::optional<OwnCursor>& cursor() const { return cursor_; }
    void save(const OwnCursor& cursor);  // an unchanged one costs no sync

    void save_date(DayClock::time_point date);
    [[nodiscard]] std::optional<std::chrono::milliseconds> age() const;

    // A later `drained_ms` than the mark's own, which holds only for a broker that still has this very mark.
    void save_drained(const Mark& mark, std::int64_t drained_ms);
    [[nodiscard]] std::optional<std::int64_t> drained_ms(const Mark& mark) const;

private:
    [[nodiscard]] std::filesystem::path folder() const { return absolute(path_).parent_path(); }
    [[nodiscard]] std::filesystem::path drained_path() const { return path_.string() + ".drained"; }
    bool write(const std::function<void()>& action);

    std::filesystem::path path_;
    Complain complain_;
    std::error_code complaint_;  // the last
    std::optional<OwnCursor> cursor_;
    bool is_saved_ = false;
    std::optional<DayClock::time_point> date_;
};

}  // namespace emberline
