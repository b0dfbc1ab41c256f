#pragma once
#include "core/base/random.h"
#include "core/transport/mac/neighbours.h"
#include "core/transport/trial.h"
namespace emberline {
inline int lane_in(Schedule s, int cycle) { return s.lanes >> (cycle==6?0:cycle==8?4:8) & 15; }
inline std::uint16_t choose_lanes(const Neighbours& neighbours, Schedule own, Random& random) {
    const auto choose = [&](int cycle) {
        std::array<float, 16> harm{};
        for (const Neighbour& listener : neighbours.table()) {
            if (!listener.hello || listener.is_follower() || listener.is_mobile()) continue;
            std::array<int, 16> senders{};
            for (const Link& link : listener.hello->links) {
                const Schedule theirs = neighbours.newest_schedule(link);
                senders[lane_in(theirs, cycle)] += link.from != neighbours.self() && theirs.forwarder ? 1 : 0;
            }
            for (int lane = 0; lane < cycle; ++lane) {
                const bool is_deaf = listener.is_forwarder() && lane_in(listener.hello->schedule, cycle) == lane;
                harm[lane] += is_deaf ? 3.F : senders[lane] > 0 ? (listener.is_forwarder() ? 1.3F : 1.F) : 0.F;
            }
        }
        for (int lane = 0; lane < cycle; ++lane) harm[lane] += lane == lane_in(own, cycle) ? 0 : 0.01F + 0.05F * static_cast<float>(random.fraction());
        return std::min_element(harm.begin(), harm.begin() + cycle) - harm.begin();
    };
    const auto a = choose(6); const auto b = choose(8);
    return static_cast<std::uint16_t>(a | b << 4 | choose(10) << 8);
}
}
