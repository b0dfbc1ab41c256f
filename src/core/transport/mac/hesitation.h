#pragma once

#include <cmath>

#include "core/base/random.h"

namespace emberline {

// Where many nodes see the same need, all would meet it at once. So each waits for a chance that starts at
// one over its rivals and doubles every turn, and most hear first that another has acted.
class Hesitation {
public:
    // Called once a turn.
    [[nodiscard]] bool acts(bool wants_to, float rivals, Random& random) {
        const bool acts = wants_to && random.chance(std::exp2(turns_) / double{rivals});
        turns_ = wants_to && !acts ? turns_ + 1 : 0;
        return acts;
    }
    [[nodiscard]] bool is_waiting() const { return turns_ > 0; }

private:
    int turns_ = 0;
};

}  // namespace emberline
