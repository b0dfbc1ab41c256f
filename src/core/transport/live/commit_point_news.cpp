#include "core/transport/live/commit_point_news.h"

namespace emberline {

namespace {

// A forwarder that has not heard leaves all who depend on it waiting.
constexpr float unaware_forwarder_weight = 2;
// How far to count on the forwarders that a neighbour hears and I do not.
constexpr float news_trust_elsewhere = 0.7F;

}  // namespace

void CommitPointNews::follow(std::uint64_t commit_point) {
    if (commit_point != commit_point_) {
        commit_point_ = commit_point;
        unaware_.fill(1);
    }
}

void CommitPointNews::hear(const Neighbours& neighbours, NeighbourIndex sender, std::uint64_t theirs,
                           std::uint64_t commit_point) {
    follow(commit_point);
    if (theirs < commit_point) {
        unaware_[sender] = 1;
        return;
    }
    const PerNeighbour<float>& reach = neighbours.reach().from[sender];
    for (NeighbourIndex listener = 0; listener < neighbours.table().size(); ++listener) {
        unaware_[listener] *= 1 - reach[listener];
    }
    unaware_[sender] = 0;
}

void CommitPointNews::expect_mine_heard(const Neighbours& neighbours, std::uint64_t commit_point) {
    follow(commit_point);
    const Reach& reach = neighbours.reach();
    for (NeighbourIndex listener = 0; listener < neighbours.table().size(); ++listener) {
        unaware_[listener] *= (1 - reach.from_me[listener]) *
                              (1 - news_trust_elsewhere * (1 - reach.missed_elsewhere[listener]));
    }
}

float CommitPointNews::value(const Neighbours& neighbours, std::uint64_t commit_point, float neck_factor) {
    follow(commit_point);
    float value = 0;
    for (NeighbourIndex listener = 0; listener < neighbours.table().size(); ++listener) {
        const float weight = (neighbours.table()[listener].is_forwarder() ? unaware_forwarder_weight : 1) *
                             (neighbours.reach().missed_without_me[listener] == 1 ? neck_factor : 1);
        value += weight * neighbours.reach().from_me[listener] * unaware_[listener];
    }
    return value;
}

}  // namespace emberline
