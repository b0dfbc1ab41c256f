#pragma once

#include <boost/circular_buffer.hpp>
#include <utility>

#include "core/wire/unicast.h"

namespace emberline {

// How far the latest unicasts are known to have got.
template <class Id>
class ProgressMemory {
public:
    ProgressMemory(std::size_t count_max, Slot lifetime) : seen_(count_max), lifetime_(lifetime) {}

    // Returns the lowest level that was known before, or level_max.
    Level note(Id id, Level level, Slot slot) {
        // Ids are short, so an old one would swallow a new unicast that happens to share it.
        while (!seen_.empty() && slot - seen_.front().since > lifetime_) {
            seen_.pop_front();
        }
        const auto seen = std::ranges::find(seen_, id, &Seen::id);
        if (seen == seen_.end()) {
            seen_.push_back({id, level, slot});
            return level_max;
        }
        return std::exchange(seen->level, std::min(seen->level, level));
    }

private:
    struct Seen {
        Id id;
        Level level = 0;
        Slot since = 0;
    };

    boost::circular_buffer<Seen> seen_;
    Slot lifetime_;
};

}  // namespace emberline
