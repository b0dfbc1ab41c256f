// Ways to draw that the fault search needs beyond Random's.
#pragma once

#include <cmath>

#include "core/base/random.h"
#include "scenario/scenario.h"

namespace emberline {

inline std::size_t draw_count(Random& random, std::size_t least, std::size_t most) {
    return least + random.below(most - least + 1);
}

// Each doubling is as likely as any other, since bugs live at every scale.
inline double draw_scale(Random& random, double least, double most) {
    return least * std::pow(most / least, random.fraction());
}

inline Duration draw_span(Random& random, Duration least, Duration most) {
    return from_seconds(draw_scale(random, to_seconds(least), to_seconds(most)));
}

template <typename Items>
const auto& draw_one(Random& random, const Items& items) {
    return items[random.below(items.size())];
}

template <typename Item>
void shuffle(Random& random, std::vector<Item>& items) {
    for (std::size_t left = items.size(); left > 1; --left) {
        std::swap(items[left - 1], items[random.below(left)]);
    }
}

}  // namespace emberline
