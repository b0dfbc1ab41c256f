// A row of /v1/nodes, in words that are safe for a terminal.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace emberline {

// Empty if it is null.
[[nodiscard]] std::string text_in(const nlohmann::json& value);
[[nodiscard]] std::string heard_words(const nlohmann::json& unit);
// Empty if it is well.
[[nodiscard]] std::string condition_words(const nlohmann::json& unit, bool may_name_topic);
[[nodiscard]] bool is_in_trouble(const nlohmann::json& unit);
[[nodiscard]] std::string command_words(const nlohmann::json& unit);
[[nodiscard]] std::string state_words(const nlohmann::json& unit);
[[nodiscard]] std::string battery_words(const nlohmann::json& unit);

}  // namespace emberline
