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
        const auto attribute = [&](const std::string& name) {
            std::string word;
            std::ifstream{supply->path() / name} >> word;
            return word;
        };
        // The scope of a mouse's battery is "Device". A gauge may give a little over 100.
        const bool is_own = (attribute("type") == "Battery" || attribute("type") == "UPS") &&
                            attribute("scope") != "Device" && attribute("present") != "0";
        std::optional<std::uint64_t> level = parse_number<std::uint64_t>(attribute("capacity"));
        for (const std::string measure : {"energy", "charge"}) {  // not every gauge gives a percentage
            const auto left = parse_number<std::uint32_t>(attribute(measure + "_now"));
            const auto full = parse_number<std::uint32_t>(attribute(measure + "_full"));
            if (!level && left && full.value_or(0) > 0) {
                level = std::uint64_t{battery_percent_max} * *left / full.value();
            }
        }
        if (is_own && level) {
            lowest = static_cast<std::uint8_t>(
                std::min<std::uint64_t>(lowest.value_or(battery_percent_max), *level));
        }
    }
    return lowest;
}

}  // namespace emberline
