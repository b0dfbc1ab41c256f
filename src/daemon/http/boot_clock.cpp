#include "daemon/http/boot_clock.h"

#include <fmt/format.h>

#include "core/base/require.h"
#include "table/text.h"

namespace emberline {

std::int64_t boot_time_ms() {
    return std::chrono::floor<std::chrono::milliseconds>(WallClock::now().time_since_epoch()).count();
}

std::string clock_reading(const BootReading& reading) {
    return fmt::format("{}.{}", reading.boot, reading.ms);
}

std::optional<BootReading> parse_reading(std::string_view text) {
    constexpr std::int64_t ms_max = std::chrono::years{100} / std::chrono::milliseconds{1};
    const std::size_t dot = text.find('.');
    const auto ms =
        dot == std::string_view::npos ? std::nullopt : parse_number<std::int64_t>(text.substr(dot + 1));
    if (!ms || *ms < -ms_max || *ms > ms_max) {
        return std::nullopt;
    }
    return BootReading{std::string{text.substr(0, dot)}, *ms};
}

std::optional<WallTime> time_of_reading(std::string_view reading) {
    const std::optional<BootReading> read = parse_reading(reading);
    const bool is_ours = read && read->boot == this_boot();
    if (!read || read->ms < 0 || (is_ours && read->ms > boot_time_ms())) {
        throw InputError("clock must be a message from the topic `clock`, unchanged");
    }
    return is_ours ? std::optional{read->time()} : std::nullopt;
}

}  // namespace emberline
