#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/base/types.h"

namespace emberline {

// How long after their time in the slot the neighbours' frames seem to start. A delay that a radio does not
// report shows twice at the node whose clock leads, since the others follow that clock late.
class Lateness {
public:
    void note(Duration lateness) {
        // Further off is a node that has just started, and needs the time.
        if (std::chrono::abs(lateness) < slots_off_max * stamp_tick) {
            recent_.at(count_++ % recent_.size()) = lateness;
        }
    }

    // The median by size; negative if early. Nothing until enough frames have come.
    [[nodiscard]] std::optional<Duration> usual() const {
        if (count_ <= recent_.size() / 2) {
            return std::nullopt;
        }
        auto sorted = recent_;
        auto* const middle = sorted.begin() + (sorted.size() / 2);
        std::ranges::nth_element(sorted, middle, {}, [](Duration each) { return std::chrono::abs(each); });
        return *middle;
    }

private:
    static constexpr int slots_off_max = 32;

    std::array<Duration, 15> recent_{};
    std::uint64_t count_ = 0;
};

}  // namespace emberline
