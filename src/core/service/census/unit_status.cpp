#include "core/service/census/unit_status.h"

#include <fmt/format.h>

#include "core/base/short_text.h"

namespace emberline {

std::optional<std::string> state_fault(const UnitState& state) {
    if (const std::optional<std::string> fault = short_text_fault(state.text)) {
        return "the state " + *fault;
    }
    if (state.battery_percent > battery_percent_max) {
        return "a battery's level is a percentage, from 0 to 100";
    }
    return std::nullopt;
}

}  // namespace emberline
