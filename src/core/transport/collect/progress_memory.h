#pragma once

#include <boost/circular_buffer.hpp>
#include <utility>

#include "core/wire/unicast.h"

namespace emberline {

// How far the latest unicasts are known to have got.
template <class Id>
class ProgressMemory {
public:
    explicit ProgressMemory(std::size_t count_max) : seen_(count_max) {}

    // Returns the lowest level that was known before, or level_max.
    Level note(Id id, Level level) {
        const auto seen = std::ranges::find(seen_, id, &std::pair<Id, Level>::first);
        if (seen == seen_.end()) {
            seen_.push_back({id, level});
            return level_max;
        }
        return std::exchange(seen->second, std::min(seen->second, level));
    }

private:
    boost::circular_buffer<std::pair<Id, Level>> seen_;
};

}  // namespace emberline
