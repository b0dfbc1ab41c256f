// The subcommands that a field unit lacks. Each lives in the file of its name, and cli/main.cpp lists it.
#pragma once

#include "cli/frame/command.h"

namespace emberline {

// Deploy
void add_plan_command(Command program);
void add_provision_command(Command program);
void add_revoke_command(Command program);
void add_new_incident_command(Command program);
void add_go_on_command(Command program);
void add_successor_command(Command program);

// Simulate
void add_sim_command(Command program);
void add_swarm_command(Command program);

// Run many processes
void add_medium_command(Command program);
void add_cluster_command(Command program);

// Judge
void add_check_command(Command program);
void add_report_command(Command program);

}  // namespace emberline
