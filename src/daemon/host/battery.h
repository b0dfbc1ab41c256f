#pragma once

#include <cstdint>
#include <filesystem>
#include <future>
#include <map>
#include <optional>

#include "modem/wall_clock.h"

namespace emberline {

inline constexpr const char* power_supply_class = "/sys/class/power_supply";

using BatteryLevels = std::map<std::filesystem::path, std::uint8_t>;  // in percent

// Of the batteries that power this machine. One that is there and tells nothing keeps its level of `before`.
[[nodiscard]] BatteryLevels read_batteries(const std::filesystem::path& supplies,
                                           const BatteryLevels& before);

// Reads them on a thread of its own, since a gauge may take seconds to answer, or never do so.
class BatteryGauge {
public:
    explicit BatteryGauge(std::filesystem::path supplies) : supplies_(std::move(supplies)) {}

    // The emptiest one's, as last read. It begins the next reading if that is due, and never waits.
    [[nodiscard]] std::optional<std::uint8_t> level();

private:
    std::filesystem::path supplies_;
    BatteryLevels levels_;
    std::future<BatteryLevels> reading_;
    WallTime due_{};
};

}  // namespace emberline
