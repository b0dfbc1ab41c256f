#pragma once

#include "core/base/types.h"

namespace emberline {

// The entries in order here with stamps after `since` were stamped by a clock that now reads `present`.
struct UnbrokenTime {
    Stamp since = 0;
    Stamp present = 0;
};

}  // namespace emberline
