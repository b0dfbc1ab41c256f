// Works out which submitted command each entry of the log is. On air a command has no id, only its console,
// its stamp and its bytes; stamps change when a console restamps, and short payloads repeat.
#pragma once

#include "record/rows.h"

namespace emberline {

// An entry as at least one node handed it over.
struct SeenEntry {
    LogIndex index = 0;
    NodeId console{};
    Stamp stamp = 0;
    Digest digest = 0;
    bool has_admin_mark = false;
    auto operator<=>(const SeenEntry&) const = default;
};

// A console said that it gave this stamp to this command.
struct StampClaim {
    CommandNumber command = no_command;
    Stamp stamp = 0;
    bool accepted = false;
};

// The command of each entry, or else mesh_entry or no_command. A wrong entry is given the command that it
// most resembles, so that the judge can say what is wrong with it.
[[nodiscard]] std::vector<CommandNumber> name_entries(std::span<const SeenEntry> entries,
                                                      std::span<const CommandRow> commands,
                                                      std::span<const StampClaim> claims);

}  // namespace emberline
