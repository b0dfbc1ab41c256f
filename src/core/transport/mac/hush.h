// The slots that are kept quiet for lifelines. They have one order everywhere, so nodes that disagree on a
// hush's width agree on its first slots.
#pragma once

#include <cstddef>
#include <cstdint>

namespace emberline {

inline constexpr int hush_width_max = 7;

struct HushPlace {
    std::size_t depth = 0;
    int place = 0;

    static constexpr HushPlace of(std::int64_t slot) {
        // Not the slots' cycle, so that every owner gives up the same share.
        constexpr int period = 31;
        constexpr int stride = 12;
        const auto rank = static_cast<int>(slot % period * stride % period);
        return rank <= period / 2 ? HushPlace{0, rank} : HushPlace{1, period - 1 - rank};
    }
    // The first is for the node that hangs on the lifeline.
    [[nodiscard]] constexpr bool is_suppliers() const { return place > 0 && place < hush_width_max; }
};

}  // namespace emberline
