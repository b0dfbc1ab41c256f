// The one reader of a command's words. The core never calls it: there a topic is a field of the entry.
//
// A command with a topic is a JSON object, or "[TOPIC] ACTION [UNIT=SECONDS ...] [: remark]". A message is
// free text, and so is a command with no topic.
#pragma once

#include <functional>
#include <map>

#include "core/service/command/topics.h"

namespace emberline {

inline constexpr std::string_view all_other_units = "*";  // in place of a unit's name, in start times

struct Instruction {
    std::string topic;   // empty for none
    std::string action;  // a plain name. JSON need not have one. With a fault, it is only how the text began
    std::map<std::string, double> start_s;  // after the stamp, by a unit's plain name or id
    std::string fault;                      // why the words are no command of that topic
    bool operator==(const Instruction&) const = default;
};

// A topic as somebody typed it, in its one spelling. Throws InputError.
[[nodiscard]] std::string read_topic(std::string_view word);

// The topic of a command whose sender named none. "open" and "close" mean gates, and "sound" and "stop"
// sirens. Another first word is the topic if `is_at_a_target`.
[[nodiscard]] std::string topic_in(ByteView payload,
                                   const std::function<bool(const std::string& topic)>& is_at_a_target);

[[nodiscard]] Instruction read_instruction(ByteView payload, std::string_view topic);
// Releases before 4.0.0 let any words follow a safe action, and their commands may be logged or queued.
[[nodiscard]] Instruction read_loosely(ByteView payload, std::string_view topic);
// For a reader that does not know a unit's safe action.
[[nodiscard]] bool is_usually_safe(std::string_view action);
// An entry of an earlier release has no topic but in its words.
[[nodiscard]] Instruction instruction_of(const Entry& entry);

// Nothing if it gives that unit no time, or two. `name` may be empty.
[[nodiscard]] std::optional<double> start_for(const Instruction& instruction, NodeId id,
                                              std::string_view name);

}  // namespace emberline
