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
    const auto is_misspelled = [](const TopicReport& topic) {
        return short_text_fault(topic.name).has_value();
    };
    if (state.topics.size() > topics_max || std::ranges::any_of(state.topics, is_misspelled)) {
        return fmt::format("a unit has at most {} topics, and each is a short text", topics_max);
    }
    return std::nullopt;
}

}  // namespace emberline
