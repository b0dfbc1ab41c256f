// A unit has one state, which is a short text. With several positions it names each: "gate close, light on".
#pragma once

#include <map>
#include <set>
#include <string>

namespace emberline {

inline constexpr const char* unknown_position = "unknown";

// By topic. If they do not all fit, each is cut to its first word. Those in trouble are the last to be left
// out, and then the gate's.
[[nodiscard]] std::string state_of(std::map<std::string, std::string> positions,
                                   const std::set<std::string>& troubled = {});
// Empty if the state gives none. One that names no topic is that of the unit's main one.
[[nodiscard]] std::string position_in(std::string_view state, std::string_view topic, bool is_main);
// The action that leads there: "close" for "Closed" and for "closed, 12 V".
[[nodiscard]] std::string action_for(std::string_view position);
[[nodiscard]] bool is_result_of(std::string_view position, std::string_view action);

}  // namespace emberline
