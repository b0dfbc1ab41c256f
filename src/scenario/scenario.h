// A run's field, radio, load and faults. docs/maintainers/scenarios.md describes the files.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "core/port/directory.h"
#include "core/port/radio.h"
#include "core/service/console/command.h"

namespace emberline {

// True time since the end of the warm-up. No node ever sees it.
using TrueTime = Duration;
inline constexpr TrueTime forever = TrueTime::max();
// Nodes first boot at random times within this much of the warm-up's start.
inline constexpr Duration boot_spread = std::chrono::seconds{10};

// Files give times in seconds, to the microsecond.
inline constexpr int time_decimals = 6;

constexpr double to_seconds(Duration time) {
    return std::chrono::duration<double>{time}.count();
}
constexpr Duration from_seconds(double seconds) {
    return std::chrono::round<Duration>(std::chrono::duration<double>{seconds});
}

struct Point {
    double x_m = 0;
    double y_m = 0;
    bool operator==(const Point&) const = default;
};

struct Waypoint {
    TrueTime at{};
    Point place;
};

struct ScenarioNode {
    NodeId id{};
    Role role = Role::relay;
    Point place;                  // until time 0
    std::vector<Waypoint> moves;  // in time order, none before time 0
    UnitLabel label;
    std::optional<int> wave;  // of the drop
};

struct ListedLink {
    NodeId from{};
    NodeId to{};
    double loss = 0;
    bool operator==(const ListedLink&) const = default;
};

inline constexpr double standard_range_m = 520;  // 12 neighbours each, with 600 nodes on 40 km²

enum class RadioModel : std::uint8_t { disc, sinr };
inline constexpr std::array<std::string_view, 2> radio_model_names{"disc", "sinr"};

// What the ground does to a signal under sinr.
struct Terrain {
    double path_loss_exponent = 3.5;
    double shadowing_db = 4;                          // the standard deviation of each pair's fixed offset
    double fading_db = 0;                             // and of one that wanders
    Duration fading_time = std::chrono::seconds{20};  // between its independent draws
    bool operator==(const Terrain&) const = default;
};

struct RadioSpec {
    RadioModel model = RadioModel::disc;
    double range_m = 0;
    double loss_min = 0;  // each directed link draws its loss uniformly from loss_min to loss_max
    double loss_max = 0;
    std::optional<Duration> burst;                 // the mean length of a spell of loss
    std::optional<std::vector<ListedLink>> links;  // in place of range and loss; the model is then disc
    // A worse radio than the standard one, to measure what it would cost. Never a better one.
    Duration turnaround = radio_turnaround;
    Duration timing_error = timestamp_error_max;
    Terrain terrain;
    bool operator==(const RadioSpec&) const = default;
};

struct OfferedCommand {
    TrueTime at{};
    NodeId console{};
    std::size_t bytes = 0;
    std::vector<NodeId> targets;  // rising; each reports "done" once it has acted
    bool urgent = false;
    std::string zone;  // if it goes to one; `targets` then has every node that is ever in it
};

// The authority moves some nodes, and gives that console the record.
struct Rezoning {
    TrueTime at{};
    NodeId console{};
    std::vector<NodeId> nodes;       // sorted, without repeats
    std::vector<std::string> zones;  // all that they are in from then on
};

enum class FaultKind : std::uint8_t {
    crash,
    wipe,
    rollback,
    pause,
    partition,
    jam,
    mute,
    disk_full,
    slow_disk
};
inline constexpr std::array<std::string_view, 9> fault_kind_names{
    "crash", "wipe", "rollback", "pause", "partition", "jam", "mute", "disk_full", "slow_disk"};

struct Fault {
    TrueTime at{};
    TrueTime until = forever;  // exclusive
    FaultKind kind = FaultKind::crash;
    std::vector<NodeId> nodes;  // sorted, without repeats
    Duration age{};             // of the data folder that a rollback restores
    Duration sync_time{};       // of a slow disk

    [[nodiscard]] bool is_active(TrueTime time) const { return at <= time && time < until; }
    [[nodiscard]] bool cuts_power() const {
        return kind == FaultKind::crash || kind == FaultKind::wipe || kind == FaultKind::rollback;
    }
    [[nodiscard]] bool leaves_connected() const {
        return kind == FaultKind::disk_full || kind == FaultKind::slow_disk;
    }
};

// A stream beside the radio. No fault of the radio touches it.
struct IpLink {
    NodeId dialler{};
    NodeId listener{};
    std::array<Duration, 2> delays{};                    // one way, from the dialler and to it
    Duration jitter{};                                   // at most, on top
    double kbit_s = 0;                                   // each way
    std::vector<std::pair<TrueTime, TrueTime>> outages;  // in time order, and apart
    bool operator==(const IpLink&) const = default;
};

struct Scenario {
    std::string name;  // for reports
    std::uint64_t seed = 1;
    Duration warmup = std::chrono::seconds{120};
    Duration duration = std::chrono::seconds{300};
    RadioSpec radio;
    std::vector<ScenarioNode> nodes;       // sorted by id
    std::vector<OfferedCommand> commands;  // in time order
    std::vector<Fault> faults;             // in order of their start
    std::vector<Rezoning> rezonings;       // in time order
    std::vector<IpLink> ip_links;
    std::array<Duration, 2> acting{};  // the least and most that a target takes to act
    bool has_group_keys = true;        // in no file; a test clears it for bundles as before release 3.0.0

    std::vector<Bytes> texts;    // if any: the commands' payloads, in their order
    std::vector<Bytes> samples;  // if any: what the mesh's dictionary is made from

    // A node's place in `nodes`.
    [[nodiscard]] std::optional<std::size_t> find(NodeId id) const;
    [[nodiscard]] std::size_t index_of(NodeId id) const;  // of a node that exists
};

inline constexpr std::string_view scenario_file_name = "scenario.toml";

// Reads a scenario's TOML file, or the scenario.toml in a folder. Throws InputError.
[[nodiscard]] Scenario load_scenario(const std::filesystem::path& path);

// Writes scenario.toml and its tables into `folder`. Loading them gives the same scenario.
void save_scenario(const Scenario& scenario, const std::filesystem::path& folder);

// The payload of scenario.commands[command]: its text, or else random bytes, the same on every machine.
[[nodiscard]] Bytes command_payload(const Scenario& scenario, std::size_t command);
// How long that target takes to act on the payload with that digest.
[[nodiscard]] Duration acting_time(const Scenario& scenario, NodeId target, std::uint64_t digest);
// What its client submits: as `emberline send` does, but never to expire. The retry key is `command`.
[[nodiscard]] Submission submission_of(const Scenario& scenario, std::size_t command);

}  // namespace emberline
