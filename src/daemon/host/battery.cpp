#include "daemon/host/battery.h"

#include <fstream>
#include <functional>
#include <ranges>
#include <thread>

#include "core/service/census/unit_status.h"
#include "table/text.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds reading_gap{30};  // a gauge may sit on a slow bus

std::string attribute(const fs::path& supply, const std::string& name) {
    std::string word;
    std::ifstream{supply / name} >> word;
    return word;
}

// The scope of a mouse's battery is "Device", and asking for its level wakes the mouse.
bool is_own(const fs::path& supply) {
    const std::string type = attribute(supply, "type");
    return (type == "Battery" || type == "UPS") && attribute(supply, "scope") != "Device" &&
           attribute(supply, "present") != "0";
}

// Not every gauge gives a percentage, and one may give a little over 100, or under 0.
std::optional<std::int64_t> level_of(const fs::path& supply) {
    const auto number = [&](const std::string& name) {
        return parse_number<std::int32_t>(attribute(supply, name));
    };
    if (const auto percent = number("capacity")) {
        return *percent;
    }
    for (const std::string measure : {"energy", "charge"}) {
        const auto left = number(measure + "_now");
        for (const char* const full_name : {"_full", "_full_design"}) {
            if (const std::int32_t full = left ? number(measure + full_name).value_or(0) : 0; full > 0) {
                return std::int64_t{battery_percent_max} * left.value() / full;
            }
        }
    }
    return attribute(supply, "capacity_level") == "Critical" ? std::optional<std::int64_t>{0} : std::nullopt;
}

}  // namespace

BatteryLevels read_batteries(const fs::path& supplies, const BatteryLevels& before) {
    BatteryLevels levels;
    std::error_code error;
    for (fs::directory_iterator supply{supplies, error}; supply != end(supply); supply.increment(error)) {
        const fs::path& path = supply->path();
        if (!is_own(path)) {
            continue;
        }
        if (const std::optional<std::int64_t> level = level_of(path)) {
            levels[path] =
                static_cast<std::uint8_t>(std::clamp<std::int64_t>(*level, 0, battery_percent_max));
        } else if (before.contains(path) && attribute(path, "capacity_level").empty()) {
            levels[path] = before.at(path);
        }
    }
    return levels;
}

std::optional<std::uint8_t> BatteryGauge::level() {
    if (reading_.valid() && reading_.wait_for(std::chrono::seconds{}) == std::future_status::ready) {
        levels_ = reading_.get();
    }
    if (!reading_.valid() && !supplies_.empty() && WallClock::now() >= due_) {
        due_ = WallClock::now() + reading_gap;
        std::packaged_task<BatteryLevels()> task{std::bind_front(read_batteries, supplies_, levels_)};
        reading_ = task.get_future();
        std::thread{std::move(task)}.detach();  // or one that hangs would keep the node from stopping
    }
    return levels_.empty() ? std::nullopt : std::optional{std::ranges::min(levels_ | std::views::values)};
}

}  // namespace emberline
