#pragma once

#include "core/replica/log/log.h"
#include "core/service/console/command.h"
#include "core/service/roster/roster_revision.h"
#include "core/service/roster/zone_history.h"

namespace emberline {

// Adds what the roster knows: a zone's members, or the zones that a condition must cover. Gives the reason,
// in words, if it cannot.
// If the directory `is_outdated`, no_node stands for the members that it may lack, and never answers.
[[nodiscard]] std::optional<std::string> complete_address(Submission& submission, const Directory& directory,
                                                          bool is_outdated = false);
// Makes a condition cover what the log has under other names: a zone that a target has left, or a subject as
// an earlier release spelled it. `typed` is the subject before complete_address().
void cover_former_names(Submission& submission, std::string_view typed, const Log& log,
                        const ZoneHistory& zones);
// Why a console would have to guess at this command's meaning, in words; nothing if it would not.
[[nodiscard]] std::optional<std::string> roster_fault(const Submission& submission,
                                                      const RosterRevision& roster);

}  // namespace emberline
