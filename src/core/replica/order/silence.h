#pragma once

#include "core/replica/order/common.h"
#include "core/replica/order/timers.h"

namespace emberline::ordering {

// How long each voter has given no sign of life, however many views have passed meanwhile. With no source
// there are no messages to confirm, so this is all that the voters have to judge each other by.
class Silence {
public:
    explicit Silence(const Common& common) : common_(common) {}

    void start_view();
    // Call it at every step of a voter.
    void update(Instant now);
    [[nodiscard]] VoterSet long_unheard(Timers& timers) const;

private:
    // The newest of each kind in this view.
    struct Words {
        Stamp held = 0;
        std::optional<std::uint64_t> call;
        std::uint64_t round = 0;
        bool operator==(const Words&) const = default;
    };
    struct Sign {
        Member voter;
        Words words;
        std::optional<Instant> at;
    };

    const Common& common_;
    std::vector<Sign> signs_;  // by voter index; none at a node that is no voter
};

}  // namespace emberline::ordering
