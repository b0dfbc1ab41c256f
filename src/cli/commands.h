// Each subcommand lives in the file of its name.
#pragma once

#include "cli/frame/command.h"

namespace emberline {

// Deploy

// Operate

// Simulate

// Run many processes

// Judge
void add_check_command(Command program);

}  // namespace emberline
