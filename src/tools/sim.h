#pragma once

#include "cli/frame/command.h"
#include "core/transport/transport.h"

namespace emberline {

// Adds `sim` for nodes with any transport, and returns it so that the caller can add options of its own.
// `transport` is first called once the options have been parsed.
Command add_sim_command(Command program, TransportFactory transport);

}  // namespace emberline
