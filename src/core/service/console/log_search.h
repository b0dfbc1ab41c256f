#pragma once

#include "core/disk/write_queue.h"
#include "core/replica/log/log_records.h"
#include "core/replica/order/command_id.h"

namespace emberline {

inline constexpr const char* last_id_key = "console/last-id";
inline constexpr const char* hole_key = "console/hole";
inline constexpr const char* known_base_key = "console/known-base";

// Whether this console knows every entry that the log has under its id. After a wipe, a restore, damage or a
// spell on another machine it does not, and has a hole until its own log has reached the admission that
// showed it. A successor mesh's console has one until it has the `inherited` entries.
class LogSearch {
public:
    LogSearch(const Records& records, bool damaged, const LogState& log, WriteQueue& writes,
              LogIndex inherited);

    void on_accepted(const CommandId& id);
    // False if this disk did not know the log's last command of this console's. `newest_own` is the index of
    // the last entry that this disk stamped, so that any which it does not know is later.
    bool on_admitted(std::optional<CommandId> last, LogIndex newest_own);
    // True if that closed the hole.
    bool on_log_changed();

    [[nodiscard]] bool has_hole() const { return hole_end_.has_value(); }
    // An admission of this boot's has shown that the log lacks a command that had been accepted.
    [[nodiscard]] bool has_lost_accepted() const { return has_lost_accepted_; }
    [[nodiscard]] LogIndex tip() const { return log_.tip.index; }
    [[nodiscard]] LogIndex base() const { return log_.base.index; }
    // A console that started late has given up entries, and may not know those of its own among them.
    [[nodiscard]] bool has_seen_all() const { return !has_hole() && log_.base.index <= known_base_; }

private:
    void open_hole(LogIndex end, LogIndex known_through = 0);
    void set_known_base(LogIndex base);

    const LogState& log_;
    WriteQueue& writes_;
    LogIndex inherited_;
    std::optional<CommandId> last_;  // this console's last command known to be in the log
    std::optional<LogIndex> hole_end_;
    LogIndex base_;            // the log's, when it last changed
    LogIndex known_base_ = 0;  // this disk knew all its id's entries through here, as it gave them up
    bool has_lost_accepted_ = false;
};

}  // namespace emberline
