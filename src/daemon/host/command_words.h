// What a console can tell from the usual kinds of unit, and the usual words of a command.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/base/types.h"

namespace emberline {

enum class Family : std::uint8_t { none, barrier, alarm, passive, other };

[[nodiscard]] Family family_of_kind(std::string_view kind);
[[nodiscard]] Family family_of_action(std::string_view action);
// In lower case.
[[nodiscard]] std::vector<std::string> words_in(const Bytes& payload, const char* separators);
// The command's first word, or its second after a kind.
[[nodiscard]] std::string action_in(const Bytes& payload);
// As "light on" does.
[[nodiscard]] bool names_other_topic(const Bytes& payload);
// Its first word, or in JSON its topic, or else its action.
[[nodiscard]] std::string topic_or_action_in(const Bytes& payload);

}  // namespace emberline
