// A new command's topic, and whether its words and its targets fit that.
#pragma once

#include <set>

#include "core/service/console/command.h"
#include "core/service/roster/roster_log.h"

namespace emberline {

// `named` is the option `topic`. Throws InputError if that is no topic.
[[nodiscard]] std::string topic_of(const Submission& submission, const std::optional<std::string>& named,
                                   const RosterLog& roster);

// Throws InputError if its words are no command of the topic, a target is not on the roster or lacks the
// topic, nobody would owe a report, or a start time is for no target. `expected` is checksum_of() the units
// that its sender takes to owe one. A bundle of the first release lists only the units that have labels.
void check_targets(const Submission& submission, std::string_view topic,
                   const std::optional<std::string>& expected, const RosterLog& roster, bool is_roster_whole,
                   const std::set<NodeId>& consoles = {});

// As `expect_targets` may give them, since a request has no room for a large zone's ids.
[[nodiscard]] std::string checksum_of(const std::set<NodeId>& units);

// A unit that has its start time by name counts as named, so the command is overridden if that name is lost.
void bind_names_in_starts(Submission& submission, const RosterLog& roster);

}  // namespace emberline
