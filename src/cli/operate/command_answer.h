#pragma once

#include "cli/operate/node_target.h"
#include "daemon/words/token.h"

namespace emberline {

// Prints a console's answer about one command, and gives the exit code for its fate. Throws CommandFailure or
// InputError if the answer names no command.
[[nodiscard]] ExitCode print_command_answer(const ApiReply& reply, Output& output);

// Asks a console for a job that sends commands, which count as given when `given` was made. `target` has a
// query. Throws unless it succeeds, and adds `hint` if the commands may still be delivered.
[[nodiscard]] nlohmann::json ask_for_job(const NodeTarget& node, const std::string& target,
                                         const Timeout& timeout, Token given, std::string_view hint);

// Of runs, sectors or warnings. It is undecided if the console knows too little.
[[nodiscard]] std::vector<nlohmann::json> ask_for_list(const NodeTarget& node, const std::string& target);

}  // namespace emberline
