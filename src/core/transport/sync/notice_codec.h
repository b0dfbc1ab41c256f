#pragma once

#include "core/base/bits.h"
#include "core/replica/gossip_store.h"

namespace emberline {

[[nodiscard]] Bytes encode_notice(const Notice& notice);
// Reads what encode_notice() gave, from a whole byte on.
[[nodiscard]] Notice read_notice(BitReader& in);

}  // namespace emberline
