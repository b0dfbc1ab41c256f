#pragma once

#include "cli/frame/command.h"
#include "record/report.h"

namespace emberline {

// How every subcommand that judges a run ends.
ExitCode print_report(Output& output, const RunReport& report);

}  // namespace emberline
