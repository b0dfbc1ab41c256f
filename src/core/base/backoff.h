#pragma once

#include <algorithm>

#include "core/base/random.h"

namespace emberline {

// Waits that stay short for a few tries, since a lost frame is the usual cause, and then double, since
// whatever else it is will not be mended by asking.
struct Backoff {
    Duration first{};
    unsigned quick_tries = 0;
    Duration longest{};
    unsigned tries_per_doubling = 1;

    [[nodiscard]] Duration least_after(unsigned tries) const {
        Duration wait = first;
        for (unsigned i = quick_tries + tries_per_doubling; i <= tries && wait < longest;
             i += tries_per_doubling) {
            wait = std::min(2 * wait, longest);
        }
        return wait;
    }
    [[nodiscard]] Duration after(unsigned tries, Random& random) const {
        const Duration wait = least_after(tries);
        return random.between(wait, wait + wait / 2);
    }
};

}  // namespace emberline
