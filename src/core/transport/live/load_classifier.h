#pragma once

#include "core/transport/live/nack_timer.h"
#include "core/transport/live/rate_estimator.h"
#include "core/transport/mac/presence.h"
#include "core/transport/transport.h"

namespace emberline {

// Judges how hard the mesh is working here, and what this node therefore wants of the slot game.
class LoadClassifier {
public:
    LoadClassifier(const TransportContext& context, const Neighbours& neighbours,
                   const NackTimer& nack_timer);

    // `own`: they start from this node.
    void count(Instant now, int fragments, bool own);
    void note_worst_backlog(int backlog) { worst_backlog_ = backlog; }
    // Called in each of this node's slots. `lag` is the number of rows by which its neighbours lead.
    void update(Instant now, bool has_straggler, int lag);

    // Whether the load calls for every slot.
    [[nodiscard]] bool is_loaded(Instant now) const;
    // Whether this node uses every slot: for the load, or for a neighbour that is falling behind.
    [[nodiscard]] bool is_heavy() const { return heavy_; }
    // What a frame costs in the receptions that it destroys, however much budget is left.
    [[nodiscard]] float price_min(Instant now) const;
    // Whether live traffic could do with a quarter of the slots for a while.
    [[nodiscard]] bool has_room(Instant now) const;
    [[nodiscard]] Load load(Instant now) const;
    [[nodiscard]] const RateEstimator& rate_estimator() const { return rate_estimator_; }

private:
    [[nodiscard]] bool is_starved(Instant now) const;
    [[nodiscard]] int slots_needed(Instant now) const;

    const OrderFeed& order_;
    const Neighbours& neighbours_;
    const NackTimer& nack_timer_;
    bool console_;
    RateEstimator rate_estimator_;
    RateEstimator own_rate_estimator_;
    std::uint64_t fragments_ = 0;
    int worst_backlog_ = 0;
    float hunger_ = 0;
    bool heavy_ = false;
};

}  // namespace emberline
