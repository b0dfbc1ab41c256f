// Which topics a unit has, by its kind in the roster, and so who owes a report of a command.
#pragma once

#include "core/entry/entry.h"

namespace emberline {

// A silent test has the topic that it tests with this ending, so it undoes no command there.
inline constexpr std::string_view test_ending = "-test";
// In any topic, this moves nothing. A unit drops the earlier commands with its remark that it still holds.
inline constexpr std::string_view call_off_action = "call-off";

// Whether the command is just "TOPIC call-off: remark".
[[nodiscard]] bool is_call_off(std::string_view topic, std::string_view text);
// Whether a unit may carry the command out though it is superseded there, as its safe action. Only the unit
// knows which that is, so this rules out just what plainly opens or sounds.
[[nodiscard]] bool may_be_safe(std::string_view topic, ByteView payload);
// A unit's reason for not carrying out a command that is superseded there.
inline constexpr std::string_view superseded_reason = "superseded";
// From the colon on; empty if it has none.
[[nodiscard]] std::string remark_in(std::string_view text);

// A "barrier" and a "door" are gates, and a "horn" is a siren. Any other word is its own topic.
[[nodiscard]] std::string topic_of_word(std::string_view word);
// One for each word of the kind, as in "gate siren". A console has messages, and a relay or a sensor nothing.
// Words are parted by spaces, commas, semicolons, slashes, plus signs and ampersands.
[[nodiscard]] std::vector<std::string> topics_of_kind(std::string_view kind);
// A blank or unknown kind may be a gate's or a siren's too. A topic may be several words, as "flood-light"
// is.
[[nodiscard]] bool has_topic(std::string_view kind, std::string_view topic);

// Whether its last command is what the unit should be doing. A message's and a test's are not.
[[nodiscard]] bool sets_something(std::string_view topic);

// Of a unit that only a zone brings in. It does unless its kind rules the topic out.
[[nodiscard]] bool member_owes_report(std::string_view kind, std::string_view topic);
// Of any target, with its kind at the entry's index.
[[nodiscard]] bool owes_report(const Entry& entry, NodeId target, std::string_view kind);

}  // namespace emberline
