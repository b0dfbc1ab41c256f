// Each subcommand lives in the file of its name.
#pragma once

#include "cli/frame/command.h"

namespace emberline {

// Deploy
void add_plan_command(Command program);
void add_provision_command(Command program);
void add_install_command(Command program);

// Operate

// Simulate
void add_sim_command(Command program);
void add_swarm_command(Command program);

// Run many processes

// Judge
void add_check_command(Command program);
void add_report_command(Command program);

}  // namespace emberline
