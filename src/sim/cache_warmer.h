#pragma once

#include "sim/simulated_host.h"

namespace emberline {

// Prefetches a node's state before each of its events. In a large mesh it has left the cache since the last.
class CacheWarmer {
public:
    explicit CacheWarmer(std::size_t stations) : stations_(stations >= stations_min ? stations : 0) {}

    void warm(Station station, const SimulatedHost& host) {
        if (stations_.empty()) {
            return;
        }
        auto& [footprint, visits] = stations_[station];
        footprint.prefetch();
        if (visits++ % visits_per_trace == 0) {
            footprint.clear();
            host.trace(footprint);
        }
    }

private:
    // Fewer nodes stay in the cache, and prefetching them would only cost time.
    static constexpr std::size_t stations_min = 50;
    // A trace costs about as much as an event, and containers seldom move.
    static constexpr unsigned visits_per_trace = 32;

    struct Traced {
        Footprint footprint;
        unsigned visits = 0;
    };
    std::vector<Traced> stations_;
};

}  // namespace emberline
