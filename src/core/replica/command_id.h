#pragma once

#include <limits>

#include "core/base/bits.h"

namespace emberline {

// Names a stamped command across its console's boots.
struct CommandId {
    BootId boot{};
    ViewNumber admitted = 0;
    Stamp stamp = 0;
    bool operator==(const CommandId&) const = default;
};

// The records that hold one differ in the Exp-Golomb order of its stamp.
inline void write_command_id(BitWriter& out, const CommandId& id, unsigned stamp_order) {
    out.bits(static_cast<std::uint64_t>(id.boot), boot_bits);
    out.number(id.admitted);
    out.number(static_cast<std::uint64_t>(id.stamp), stamp_order);
}

[[nodiscard]] inline CommandId read_command_id(BitReader& in, unsigned stamp_order) {
    return {.boot = BootId{in.bits(boot_bits)},
            .admitted = static_cast<ViewNumber>(in.number_up_to(std::numeric_limits<ViewNumber>::max())),
            .stamp = static_cast<Stamp>(in.number_up_to(std::numeric_limits<Stamp>::max(), stamp_order))};
}

}  // namespace emberline
