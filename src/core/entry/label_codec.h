// A unit's label as admin records carry it, without its id.
#pragma once

#include "core/base/bits.h"
#include "core/port/directory.h"

namespace emberline {

template <typename Io, typename Label>
void code_label(Io& io, Label& label);  // as in two_way.h
// What a reader gets back: its place is rounded to about a centimetre. Throws InputError if it cannot travel.
[[nodiscard]] UnitLabel as_recorded(const UnitLabel& label);

}  // namespace emberline
