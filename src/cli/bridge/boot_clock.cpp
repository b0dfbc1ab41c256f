#include "cli/bridge/boot_clock.h"

#include <fmt/format.h>

#include <utility>

#include "core/base/require.h"
#include "table/text.h"

namespace emberline {

std::int64_t boot_time_ms() {
    return std::chrono::floor<std::chrono::milliseconds>(WallClock::now().time_since_epoch()).count();
}

std::string clock_reading() {
    return fmt::format("{}.{}", this_boot(), boot_time_ms());
}

std::optional<WallTime> time_of_reading(std::string_view reading) {
    const std::size_t dot = reading.find('.');
    const auto ms =
        dot == std::string_view::npos ? std::nullopt : parse_number<std::uint64_t>(reading.substr(dot + 1));
    const bool is_ours = reading.substr(0, dot) == this_boot();
    if (!ms || (is_ours && std::cmp_greater(*ms, boot_time_ms()))) {
        throw InputError("clock must be a message from the topic `clock`, unchanged");
    }
    return is_ours ? std::optional{WallTime{std::chrono::milliseconds{*ms}}} : std::nullopt;
}

}  // namespace emberline
