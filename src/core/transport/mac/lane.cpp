#include "core/transport/mac/lane.h"

#include <algorithm>

namespace emberline {

namespace {

// A forwarder in the same lane can never hear this node's floods, nor this node its.
constexpr float deaf_harm = 3;
// Two that meet at a listener do so only if a flood reaches both at once.
constexpr float leaf_harm = 1;
constexpr float forwarder_harm = 1.3F;
constexpr float tie_spread = 0.05F;

using PerLane = std::array<float, lane_count>;

PerLane harm_to(const Hello& listener, const Neighbours& neighbours) {
    PerLane harm{};
    for (const Link& link : listener.links) {
        if (const Schedule other = neighbours.newest_schedule(link);
            other.forwarder && link.from != neighbours.self()) {
            harm[other.lane] = listener.schedule.forwarder ? forwarder_harm : leaf_harm;
        }
    }
    if (listener.schedule.forwarder) {
        harm[listener.schedule.lane] = deaf_harm;
    }
    return harm;
}

}  // namespace

int choose_lane(const Neighbours& neighbours, int present, Random& random) {
    PerLane harm{};
    std::ranges::generate(harm, [&] { return tie_spread * static_cast<float>(1 + random.fraction()); });
    harm[present] = 0;
    for (const Neighbour& listener : neighbours.table()) {
        // A console will soon be elsewhere, and nobody plans for a follower.
        if (listener.hello && !listener.is_follower() && (!listener.is_mobile() || listener.is_forwarder())) {
            std::ranges::transform(harm, harm_to(*listener.hello, neighbours), harm.begin(), std::plus{});
        }
    }
    return static_cast<int>(std::ranges::min_element(harm) - harm.begin());
}

}  // namespace emberline
