// A unit's label as admin records carry it, without its id.
#pragma once

#include "core/base/bits.h"
#include "core/port/directory.h"

namespace emberline {

void write_label(BitWriter& out, const UnitLabel& label);
[[nodiscard]] UnitLabel read_label(BitReader& in, NodeId id);
// What a reader gets back: its place is rounded to about a centimetre. Throws InputError if it cannot travel.
[[nodiscard]] UnitLabel as_recorded(const UnitLabel& label);

}  // namespace emberline
