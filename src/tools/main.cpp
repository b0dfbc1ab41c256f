#include "cli/commands.h"
#include "tools/commands.h"

namespace emberline {
namespace {

// In the order in which --help lists them.
void add_commands(Command program) {
    add_plan_command(program);
    add_provision_command(program);
    add_unit_commands(program);
    add_revoke_command(program);
    add_new_incident_command(program);
    add_go_on_command(program);
    add_successor_command(program);
    add_sim_command(program);
    add_swarm_command(program);
    add_medium_command(program);
    add_cluster_command(program);
    add_check_command(program);
    add_report_command(program);
}

}  // namespace
}  // namespace emberline

int main(int argc, char** argv) {
    return emberline::run_program({.name = "emberline",
                                   .summary = emberline::program_summary,
                                   .example = "emberline plan site.csv --map site.svg"},
                                  emberline::add_commands, argc, argv);
}
