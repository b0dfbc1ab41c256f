// The slots that are kept quiet for lifelines. They have one order everywhere, so nodes that disagree on a
// hush's width agree on its first slots.
#pragma once

#include <cstdint>

namespace emberline {

inline constexpr int hush_width_max = 7;

struct HushPlace {
    int place = 0;

    static constexpr HushPlace of(std::int64_t slot) {
        // Not the slots' cycle, so that every owner gives up the same share.
        constexpr int period = 31;
        constexpr int stride = 12;
        return {static_cast<int>(slot % period * stride % period)};
    }
    // The first is for the node that hangs on the lifeline.
    [[nodiscard]] constexpr bool is_suppliers() const { return place > 0 && place < hush_width_max; }
};

}  // namespace emberline
