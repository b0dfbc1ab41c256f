#include "sim/swarm/yielding.h"

#include <algorithm>

namespace emberline {

bool may_yield(const Entry& entry, const TriedCommand& own, const TriedCommand& newer) {
    const LogIndex index = newer.index.value_or(entry.index);
    if (!own.is_urgent || !newer.is_urgent || index >= entry.index ||
        std::ranges::find_first_of(own.targets, newer.targets) == own.targets.end()) {
        return false;
    }
    return std::ranges::any_of(own.tries, [&](const TakenTry& first) {
        const auto follows = [&](const TakenTry& second) {
            return second.console == first.console && second.label > first.label &&
                   second.at <= first.lost_at.value_or(second.at);
        };
        return first.console == entry.console && first.logged < index &&
               std::ranges::any_of(newer.tries, follows);
    });
}

}  // namespace emberline
