#include "daemon/host/battery.h"

#include <fstream>

#include "core/service/census/unit_status.h"
#include "table/text.h"

namespace emberline {

std::optional<std::uint8_t> read_battery(const std::filesystem::path& supplies) {
    std::optional<std::uint8_t> lowest;
    std::error_code error;
    for (std::filesystem::directory_iterator supply{supplies, error}; supply != end(supply);
         supply.increment(error)) {
        const auto attribute = [&](const char* name) {
            std::string word;
            std::ifstream{supply->path() / name} >> word;
            return word;
        };
        // The scope of a mouse's battery is "Device". A gauge may give a little over 100.
        const bool is_own = (attribute("type") == "Battery" || attribute("type") == "UPS") &&
                            attribute("scope") != "Device" && attribute("present") != "0";
        if (const auto level = is_own ? parse_number<std::uint8_t>(attribute("capacity")) : std::nullopt) {
            lowest = std::min(lowest.value_or(battery_percent_max), *level);
        }
    }
    return lowest;
}

}  // namespace emberline
