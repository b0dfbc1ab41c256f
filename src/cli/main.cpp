#include "cli/commands.h"

namespace emberline {
namespace {

// In the order in which --help lists them.
void add_commands(Command program) {
    // Deploy
    add_plan_command(program);
    add_provision_command(program);
    add_install_command(program);

    // Operate
    add_node_command(program);
    add_send_command(program);
    add_status_command(program);
    add_log_command(program);
    add_sign_off_command(program);
    add_successor_command(program);

    // Simulate
    add_sim_command(program);
    add_swarm_command(program);

    // Run many processes
    add_medium_command(program);
    add_cluster_command(program);

    // Judge
    add_check_command(program);
    add_report_command(program);
}

}  // namespace
}  // namespace emberline

int main(int argc, char** argv) {
    return emberline::run_program({.name = "emberline",
                                   .summary = "Totally ordered, durable broadcast for a lossy radio mesh.",
                                   .example = "emberline plan site.csv --map site.svg"},
                                  emberline::add_commands, argc, argv);
}
