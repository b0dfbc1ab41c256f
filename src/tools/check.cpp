#include "record/recorder.h"
#include "tools/commands.h"
#include "tools/print_report.h"

namespace emberline {

void add_check_command(Command program) {
    Command command = program.subcommand(
        {.name = "check",
         .summary = "Judge a run's record against each promise. Exits with 1 if the run failed.",
         .example = "emberline check out/demo"});
    auto& folder = command.state<std::filesystem::path>();
    command.option("DIR", folder, "The --out folder of `sim` or `cluster run`").required();
    command.on_run([&folder](Output& output) { return print_report(output, check_record(folder)); });
}

}  // namespace emberline
