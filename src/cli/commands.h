// The subcommands of a field unit. Each lives in the file of its name.
#pragma once

#include "cli/frame/command.h"

namespace emberline {

void add_install_command(Command program);
void add_radio_test_command(Command program);
void add_node_command(Command program);
void add_send_command(Command program);
void add_run_command(Command program);
void add_sector_command(Command program);
void add_warn_command(Command program);  // in send.cpp
void add_test_command(Command program);  // in run.cpp
void add_status_command(Command program);
void add_nodes_command(Command program);
void add_log_command(Command program);
void add_timeline_command(Command program);
void add_sign_off_command(Command program);
void add_act_command(Command program);
void add_bridge_command(Command program);

// All of the above, in the order in which --help lists them.
inline void add_unit_commands(Command program) {
    add_install_command(program);
    add_radio_test_command(program);
    add_node_command(program);
    add_send_command(program);
    add_run_command(program);
    add_sector_command(program);
    add_warn_command(program);
    add_test_command(program);
    add_status_command(program);
    add_nodes_command(program);
    add_log_command(program);
    add_timeline_command(program);
    add_sign_off_command(program);
    add_act_command(program);
    add_bridge_command(program);
}

inline constexpr const char* program_summary = "Totally ordered, durable broadcast for a lossy radio mesh.";

}  // namespace emberline
