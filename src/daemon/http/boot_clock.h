// The clock that dates commands. MQTT dates no message, and a sender's time of day may be anything. So the
// bridge publishes readings of this clock, and a message that echoes one cannot have been made before it.
// A node gives a reading with each answer, for the same purpose.
#pragma once

#include <optional>
#include <string>

#include "modem/this_boot.h"
#include "modem/wall_clock.h"

namespace emberline {

// Of every answer.
inline constexpr const char* clock_header = "Emberline-Clock";

// Since the machine's boot, so a reading outlasts a restart of the bridge, and no time of day is trusted.
[[nodiscard]] std::int64_t boot_time_ms();

struct BootReading {
    std::string boot = this_boot();
    std::int64_t ms = boot_time_ms();  // below 0 for a time before the boot

    [[nodiscard]] WallTime time() const { return WallTime{std::chrono::milliseconds{ms}}; }
};

// Between which two times of this machine's clock a command was given.
struct Given {
    std::optional<WallTime> start;  // nothing: at any time before its end
    WallTime end;
};

[[nodiscard]] std::string clock_reading(const BootReading& reading = {});
[[nodiscard]] std::optional<BootReading> parse_reading(std::string_view text);
// Nothing if it is of another boot. Throws InputError if it is no reading.
[[nodiscard]] std::optional<WallTime> time_of_reading(std::string_view reading);

}  // namespace emberline
