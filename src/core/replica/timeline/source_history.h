#pragma once

#include <algorithm>
#include <optional>

#include "core/base/types.h"

namespace emberline::ordering {

// The stamps of one source's messages just behind the commit point, so that a transport can still count them.
class SourceHistory {
public:
    void restart(Stamp known_from) {
        known_from_ = known_from;
        stamps_.clear();
    }

    void add(Stamp stamp) {
        stamps_.push_back(stamp);
        const std::size_t half = stamps_.size() / 2;
        if (half >= stamps_min && (half >= stamps_max || stamps_[half] + age_max < stamp)) {
            known_from_ = stamps_[half - 1];
            stamps_.erase(stamps_.begin(), stamps_.begin() + static_cast<std::ptrdiff_t>(half));
        }
    }

    [[nodiscard]] std::optional<std::uint64_t> count_after(Stamp stamp) const {
        if (stamp < known_from_) {
            return std::nullopt;
        }
        return static_cast<std::uint64_t>(stamps_.end() - std::ranges::upper_bound(stamps_, stamp));
    }

private:
    // A neighbour more than a minute behind is served by a checkpoint instead.
    static constexpr Stamp age_max = 8192;
    static constexpr std::size_t stamps_min = 32;
    static constexpr std::size_t stamps_max = 2048;

    Stamp known_from_ = 0;
    std::vector<Stamp> stamps_;
};

}  // namespace emberline::ordering
