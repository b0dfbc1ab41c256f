// When the log may void an urgent command. This goes by what the clients did, and reads no mark of an entry.
#pragma once

#include "sim/mesh.h"

namespace emberline {

// A try that its console took as a new command.
struct TakenTry {
    NodeId console{};
    Mesh::Label label = 0;  // they rise with time
    TrueTime at{};
    LogIndex logged = 0;              // the length of that console's log then
    std::optional<TrueTime> lost_at;  // with that console's disk
};

struct TriedCommand {
    bool is_urgent = false;
    std::vector<NodeId> targets;
    std::vector<TakenTry> tries;
    std::optional<LogIndex> index;  // of the try that counts
};

// Whether `newer` reached the entry's console after the entry's own command, and yet counts before the entry.
// Both must be urgent, and share a target.
[[nodiscard]] bool may_yield(const Entry& entry, const TriedCommand& own, const TriedCommand& newer);

}  // namespace emberline
