#include "core/forward/frontier_news.h"

namespace emberline {

namespace {

// A forwarder that has not heard leaves all who depend on it waiting.
constexpr float unaware_forwarder_weight = 2;
// How far to count on the forwarders that a neighbour hears and I do not.
constexpr float news_trust_elsewhere = 0.7F;

}  // namespace

void FrontierNews::follow(std::uint64_t frontier) {
    if (frontier != frontier_) {
        frontier_ = frontier;
        unaware_.fill(1);
    }
}

void FrontierNews::hear(const Neighbours& neighbours, NeighbourIndex sender, std::uint64_t theirs,
                        std::uint64_t frontier) {
    follow(frontier);
    if (theirs < frontier) {
        unaware_[sender] = 1;
        return;
    }
    const PerNeighbour<float>& reach = neighbours.reach().from[sender];
    for (NeighbourIndex listener = 0; listener < neighbours.table().size(); ++listener) {
        unaware_[listener] *= 1 - reach[listener];
    }
    unaware_[sender] = 0;
}

void FrontierNews::expect_mine_heard(const Neighbours& neighbours, std::uint64_t frontier) {
    follow(frontier);
    const Reach& reach = neighbours.reach();
    for (NeighbourIndex listener = 0; listener < neighbours.table().size(); ++listener) {
        unaware_[listener] *= (1 - reach.from_me[listener]) *
                              (1 - news_trust_elsewhere * (1 - reach.missed_elsewhere[listener]));
    }
}

float FrontierNews::value(const Neighbours& neighbours, std::uint64_t frontier) {
    follow(frontier);
    float value = 0;
    for (NeighbourIndex listener = 0; listener < neighbours.table().size(); ++listener) {
        const float weight = neighbours.table()[listener].is_forwarder() ? unaware_forwarder_weight : 1;
        value += weight * neighbours.reach().from_me[listener] * unaware_[listener];
    }
    return value;
}

}  // namespace emberline
