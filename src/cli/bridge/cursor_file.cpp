#include "cli/bridge/cursor_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "bundle/private_files.h"
#include "core/base/require.h"
#include "store/files.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

// Root writes as the folder's owner, so that a service which runs as that user can go on from its files.
class AsOwnerOf {
public:
    explicit AsOwnerOf(const fs::path& folder) {
        struct stat status {};
        if (is_root_ && ::stat(folder.c_str(), &status) == 0) {
            setfsuid(status.st_uid);
            if (::faccessat(AT_FDCWD, folder.c_str(), W_OK, AT_EACCESS) != 0) {
                setfsuid(0);  // the owner cannot get there
            }
        }
    }
    ~AsOwnerOf() {
        if (is_root_) {
            setfsuid(0);
        }
    }
    AsOwnerOf(const AsOwnerOf&) = delete;
    AsOwnerOf& operator=(const AsOwnerOf&) = delete;

private:
    bool is_root_ = geteuid() == 0;
};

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

}  // namespace

CursorFile::CursorFile(fs::path path, Complain complain)
    : path_(std::move(path)), complain_(std::move(complain)) {
    if (exists(path_)) {
        cursor_ = parse_cursor(read_small_file(path_));
        if (!cursor_) {
            throw InputError(path_.string() + " is not a bridge's cursor");
        }
        date_ = last_write_time(path_);
    } else if (!is_directory(folder())) {
        throw InputError("there is no folder for " + path_.string());
    }
}

bool CursorFile::write(const std::function<void()>& action) {
    try {
        const AsOwnerOf owner{folder()};
        action();
        return true;
    } catch (const std::system_error& error) {
        if (error.code() == std::errc::permission_denied) {
            throw;
        }
        if (std::exchange(complaint_, error.code()) != error.code()) {
            complain_(error.what());
        }
        return false;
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
    is_saved_ = write([&] { write_private_file(path_, document.dump() + '\n'); });
    if (date_) {
        save_date(*date_);
    }
}

void CursorFile::save_date(DayClock::time_point date) {
    date_ = date;
    write([&] { last_write_time(path_, date); });
}

// A clock that was set back is wrong by at least as much as the date lies ahead.
std::optional<std::chrono::milliseconds> CursorFile::age() const {
    if (!date_) {
        return std::nullopt;
    }
    return std::chrono::ceil<std::chrono::milliseconds>(abs(DayClock::now() - *date_));
}

// Once a second, and of no use after a power cut; so in place, at one length, and with no sync.
void CursorFile::save_drained(const Mark& mark, std::int64_t drained_ms) {
    write([&] {
        File{drained_path(), O_WRONLY | O_CREAT}.write_at_start(
            fmt::format("{} {:20} {:20}\n", mark.boot, mark.sent_ms, drained_ms));
    });
}

std::optional<std::int64_t> CursorFile::drained_ms(const Mark& mark) const {
    std::string boot;
    std::int64_t sent_ms = 0;
    std::int64_t later_ms = 0;
    const bool is_read = static_cast<bool>(std::ifstream{drained_path()} >> boot >> sent_ms >> later_ms);
    return is_read && boot == mark.boot && sent_ms == mark.sent_ms ? later_ms : mark.drained_ms;
}

}  // namespace emberline
