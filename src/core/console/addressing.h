#pragma once

#include "core/console/command.h"
#include "core/port/directory.h"

namespace emberline {

// Adds what the roster knows: a zone's members, or the zones that a condition must cover. Gives the reason,
// in words, if it cannot.
// If the directory `is_outdated`, no_node stands for the members that it may lack, and never answers.
[[nodiscard]] std::optional<std::string> complete_address(Submission& submission, const Directory& directory,
                                                          bool is_outdated = false);

}  // namespace emberline
