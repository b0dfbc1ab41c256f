// A scenario as timed actions, with overlapping faults already resolved. The simulator and the process
// cluster play the same script. Partitions, jams and mutes are not in it: the medium applies those.
#pragma once

#include "radio/station.h"
#include "scenario/scenario.h"

namespace emberline {

enum class ActionKind : std::uint8_t {
    boot,          // only while down; `item` counts this node's starts from 1
    power_off,     // only while up, paused or not
    pause,         // only while up
    resume,        // only while paused
    fill_disk,     // only while up; a boot says so itself
    free_disk,     // likewise
    wipe_disk,     // only while down
    copy_disk,     // up or down: keep a copy of the data folder, under the name `item`
    restore_disk,  // only while down: replace the data folder by the copy named `item`, needed no more
    pace_disk,     // up or down: syncs take at least `sync_time` from now on
    submit,        // only while up and not paused; `item` is a place in Scenario::commands
    rezone,        // likewise, in Scenario::rezonings
};
inline constexpr std::array<std::string_view, 12> action_kind_names{
    "boot",      "power_off", "pause",        "resume",    "fill_disk", "free_disk",
    "wipe_disk", "copy_disk", "restore_disk", "pace_disk", "submit",    "rezone"};

struct Action {
    TrueTime at{};
    ActionKind kind = ActionKind::boot;
    Station station = 0;
    std::size_t item = 0;
    bool install = false;    // boot: first write the founder's entry, if this node is a founder
    bool disk_full = false;  // boot: its writes fail from the start
    Duration sync_time{};
    bool operator==(const Action&) const = default;
};

// In time order, up to the scenario's duration. Play actions of equal time in the order given.
[[nodiscard]] std::vector<Action> script_of(const Scenario& scenario);

// When the station first boots, unless a fault keeps it down.
[[nodiscard]] TrueTime first_boot_time(const Scenario& scenario, Station station);

}  // namespace emberline
