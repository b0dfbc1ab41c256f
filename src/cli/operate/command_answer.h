#pragma once

#include "cli/frame/command.h"
#include "daemon/client/api_client.h"

namespace emberline {

// Prints a console's answer about one command, and gives the exit code for its fate. Throws CommandFailure or
// InputError if the answer names no command.
[[nodiscard]] ExitCode print_command_answer(const ApiReply& reply, Output& output);

}  // namespace emberline
