#pragma once

#include "core/forward/budget.h"
#include "core/forward/frontier_news.h"
#include "core/forward/mark_sharing.h"
#include "core/stock/tempo.h"

namespace emberline {

// Decides whether a frame is worth its cost: whether what it would bring the neighbours, in pieces and
// marks, reaches the price that the budget and the load set.
class Pricing {
public:
    Pricing(Instant now, const OrderFeed& order, const Neighbours& neighbours, const MarkSharing& marks,
            const Tempo& tempo);

    void earn(Instant now, int pieces);
    void hear_frontier(NeighbourIndex sender, std::uint64_t parcels);
    void note_spoken(Instant now);
    [[nodiscard]] Instant spoke() const { return spoke_; }
    [[nodiscard]] Budget& budget() { return budget_; }

    struct Bid {
        Slot slot = 0;
        float symbol_value = 0;
        float price_min = 0;
        Stamp newest_parcel = 0;
        bool forwarder = false;
        bool has_own_marks = false;  // as a console or a voter
        bool in_rounds = false;
        bool announces = false;  // the outcome of a round starts here
        bool stuck = false;
    };
    [[nodiscard]] bool is_worth_sending(Instant now, const Bid& bid);

private:
    [[nodiscard]] bool has_outcome() const;
    [[nodiscard]] float marks_value(Instant now, const Bid& bid);
    [[nodiscard]] bool is_draining(Instant now, const Bid& bid) const;
    [[nodiscard]] float price(Instant now, const Bid& bid) const;
    [[nodiscard]] bool is_overdue(Instant now, const Bid& bid) const;

    const OrderFeed& order_;
    const Neighbours& neighbours_;
    const MarkSharing& marks_;
    const Tempo& tempo_;
    Budget budget_;
    FrontierNews frontier_news_;
    Instant spoke_;
    int pieces_since_spoke_ = 0;
    std::uint64_t frontier_when_spoke_ = 0;
    std::optional<Instant> news_since_;
};

}  // namespace emberline
