// What the system says of another process on this machine.
#pragma once

#include "airlink/link/messages.h"

namespace emberline::airlink {

// False if it has been stopped by a signal, or has ended. A process that waits for a core or a disk runs.
[[nodiscard]] bool is_running_here(ProcessId process);

}  // namespace emberline::airlink
