#pragma once

#include <algorithm>
#include <optional>

#include "core/base/types.h"

namespace emberline {

// Whom a node hears, by one carrier or by all.
struct Touch {
    std::size_t peers = 0;
    std::optional<Instant> last_heard;

    Touch operator+(const Touch& other) const {
        return {peers + other.peers, std::max(last_heard, other.last_heard)};
    }
};

}  // namespace emberline
