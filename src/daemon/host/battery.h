#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace emberline {

inline constexpr const char* power_supply_class = "/sys/class/power_supply";

// The level of the emptiest battery that powers this machine, in percent. Nothing if none tells its level.
[[nodiscard]] std::optional<std::uint8_t> read_battery(const std::filesystem::path& supplies);

}  // namespace emberline
