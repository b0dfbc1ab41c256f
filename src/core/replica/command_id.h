#pragma once

#include "core/base/two_way.h"

namespace emberline {

// Names a stamped command across its console's boots.
struct CommandId {
    BootId boot{};
    ViewNumber admitted = 0;
    Stamp stamp = 0;
    bool operator==(const CommandId&) const = default;
};

// The records that hold one differ in the Exp-Golomb order of its stamp.
void code_command_id(auto& io, auto& id, unsigned stamp_order) {
    two_way::bits(io, id.boot, boot_bits);
    two_way::number(io, id.admitted);
    two_way::number(io, id.stamp, {std::numeric_limits<Stamp>::max(), stamp_order});
}

}  // namespace emberline
