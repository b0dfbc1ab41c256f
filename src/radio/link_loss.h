#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/base/random.h"
#include "radio/station.h"
#include "scenario/scenario.h"

namespace emberline {

// Which of the receptions that survived collisions each directed link drops.
class LinkLoss {
public:
    // `scenario` must outlive this.
    explicit LinkLoss(const Scenario& scenario);

    // Times on one link must not go back.
    [[nodiscard]] bool drops(Station from, Station to, TrueTime time);

private:
    struct LinkState {
        Random random;
        double loss = 0;
        std::optional<TrueTime> last_used;
        bool dropping = false;  // then
    };

    LinkState& link(Station from, Station to);

    const Scenario& scenario_;
    // Each link has a stream of its own, so what it drops does not depend on the order of other events.
    boost::unordered_flat_map<std::uint64_t, LinkState> links_;
};

}  // namespace emberline
