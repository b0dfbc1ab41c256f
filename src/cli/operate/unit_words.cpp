#include "cli/operate/unit_words.h"

#include <fmt/core.h>

#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>

#include "core/base/names.h"
#include "daemon/host/unit_condition.h"
#include "table/text.h"

namespace emberline {
namespace {

using nlohmann::json;

std::string ago(const json& age_s) {
    constexpr int minute = 60;
    const int seconds = age_s.get<int>();
    return seconds < 2 * minute ? fmt::format("{} s ago", seconds)
                                : fmt::format("{} min ago", seconds / minute);
}

// The command's own text comes last, so that it cannot pose as a remark.
std::string fate_words(const json& command) {
    // Only the unit itself can check a MAC.
    const bool may_apply = command.at("verdict") == "applies" || command.at("verdict") == "unproven";
    std::string fate = text_in(may_apply ? command.at("receipt") : command.at("verdict"));
    fate = fate == "unknown" ? "outcome unknown" : fate;
    if (!command.at("reason").is_null()) {
        fate += " " + in_quotes(command.at("reason").get<std::string>());
    }
    return fmt::format("{}, {}: {}", command.at("index").dump(), fate,
                       in_quotes(command.at("text").get<std::string>()));
}

}  // namespace

std::string text_in(const json& value) {
    return value.is_string() ? printable(value.get<std::string>()) : "";
}

std::string heard_words(const json& unit) {
    const json& age = unit.at("heard_age_s");
    if (unit.at("heard") == true) {
        return ago(age);
    }
    return (unit.at("heard") == false ? "SILENT" : "unknown") + (age.is_null() ? "" : ", last " + ago(age));
}

bool is_in_trouble(const json& unit) {
    const auto condition = from_name<Condition>(unit.at("condition").get<std::string>(), condition_names);
    return condition.value_or(Condition::unchecked) <= Condition::astray;
}

std::string condition_words(const json& unit, bool may_name_topic) {
    std::string words = text_in(unit.at("condition"));
    words = words == "astray" ? "not as wanted" : boost::replace_all_copy(words, "_", " ");
    if (words == "well") {
        return "";
    }
    const bool names_topic =
        may_name_topic && unit.at("by_topic").size() > 1 && !unit.at("condition_topic").is_null();
    return (names_topic ? text_in(unit.at("condition_topic")) + " " : "") +
           (is_in_trouble(unit) ? boost::to_upper_copy(words) : words);
}

std::string command_words(const json& unit) {
    const json& last = unit.at("last_command");
    if (last.is_null()) {
        return unit.at("last_command_known") == true ? "none" : "unknown";
    }
    const json& wanted = unit.at("wanted");
    const bool hides_trouble = !wanted.is_null() && wanted.at("index") != last.at("index") &&
                               wanted.at("receipt") != "done" && wanted.at("receipt") != "unknown";
    return hides_trouble ? fate_words(wanted) + "; then " + fate_words(last) : fate_words(last);
}

// The state is as old as the unit's last answer, unless this says otherwise.
std::string state_words(const json& unit) {
    std::string state = text_in(unit.at("state"));
    const json& age = unit.at("state_age_s");
    if (age == unit.at("heard_age_s")) {
        return state;
    }
    return age.is_null() ? "(unknown)" : fmt::format("(as of {}) {}", ago(age), state);
}

// A receipt brings a state, but no level.
std::string battery_words(const json& unit) {
    if (unit.at("battery").is_null()) {
        return "";
    }
    const json& age = unit.at("battery_age_s");
    return unit.at("battery").dump() + (age == unit.at("state_age_s") || age == unit.at("heard_age_s")
                                            ? "%"
                                            : fmt::format("% ({})", ago(age)));
}

}  // namespace emberline
