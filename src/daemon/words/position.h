// A unit has one state, which is a short text. With several positions it names each: "gate close, light on".
#pragma once

#include <map>
#include <string>

namespace emberline {

inline constexpr const char* unknown_position = "unknown";

// By topic. If they do not all fit, the gate's is the last to be left out.
[[nodiscard]] std::string state_of(std::map<std::string, std::string> positions);
// Empty if the state gives none. One that names no topic is that of the unit's main one.
[[nodiscard]] std::string position_in(std::string_view state, std::string_view topic, bool is_main);
// The action that leads there: "close" for "Closed" and for "closed, 12 V".
[[nodiscard]] std::string action_for(std::string_view position);
[[nodiscard]] bool is_result_of(std::string_view position, std::string_view action);

}  // namespace emberline
