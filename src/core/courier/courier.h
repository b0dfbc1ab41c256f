#pragma once

#include "core/courier/porter.h"
#include "core/courier/round_wait.h"
#include "core/stock/stock.h"
#include "core/stock/tempo.h"
#include "core/transport.h"

namespace emberline {

// At light load too few frames are leaving for marks to ride on, and the budget cannot pay to flood them.
// So they go in rounds, along thin paths, and only the outcome is flooded:
//
//      consoles --(clocks)--> hub --(tally, held)--> voter --> ... --> voter ==(stable)==> everyone
//
// A round starts when the oldest waiting parcel reaches an age that every console works out alike. The hub
// is only a meeting place: it assigns nothing, and if rounds fail, marks spread as at any other load.
class Courier {
public:
    Courier(const TransportContext& context, const Neighbours& neighbours, const Stock& stock,
            const Tempo& tempo, Seed seed);

    // Reads an errand frame of our own view. False if it is malformed.
    [[nodiscard]] bool hear(const Origin& origin, BitReader& in);
    // Starts the errands that are due.
    void tend(Instant now, Slot slot);
    void on_view_change();

    // The age by which a round should have made a parcel stable everywhere; nothing if rounds are not in use.
    [[nodiscard]] std::optional<Duration> patience() const;
    // How long this node can do without the waiting parcels. Later floods often mend a lack by then, for
    // free.
    [[nodiscard]] Duration until_outcome(Slot slot) const;
    // Whether a vote has just passed this voter, so that the news of its outcome may start here.
    [[nodiscard]] bool is_announcing(Slot slot) const;
    // Whether a parcel has waited longer than that.
    [[nodiscard]] bool has_failed(Slot slot) const;
    [[nodiscard]] std::optional<Slot> next_slot() const;
    [[nodiscard]] Routes& routes() { return routes_; }
    [[nodiscard]] Porter& porter() { return porter_; }

private:
    [[nodiscard]] bool suits_rounds(Instant now, bool in_use, float rate_margin) const;
    [[nodiscard]] std::optional<Slot> round_start(Stamp after) const;
    [[nodiscard]] Duration allowance() const;
    [[nodiscard]] Slot spread() const;
    [[nodiscard]] SeatSet holders_of(Stamp stamp) const;
    [[nodiscard]] bool has_come(Slot slot, Slot due);
    void send_held(Slot slot);
    void take(const ClockErrand& errand, Slot slot);
    void take(const VoteErrand& errand, Slot slot);
    void take(const HeldErrand& errand, Slot slot);
    void send(const Errand& errand, Seat target, Slot slot);
    void send_clock(Slot slot);
    void open_vote(Slot slot);
    void pass_vote(Slot slot);

    OrderFeed& order_;
    const Neighbours& neighbours_;
    bool suits_mesh_;
    NodeId self_;
    const Stock& stock_;
    const Tempo& tempo_;
    Random random_;
    Routes routes_;
    Porter porter_;
    RoundWait wait_;

    bool trusts_rounds_ = false;
    bool runs_errands_ = false;
    std::optional<Lane> lane_;
    std::optional<Seat> seat_;
    std::optional<Slot> next_due_;
    Stamp clock_sent_ = 0;
    Tally opened_;
    Slot opened_at_ = 0;
    Slot passed_at_ = 0;
    Stamp held_sent_ = 0;
    Slot held_sent_at_ = 0;
    std::optional<Tally> vote_;  // it waits here until this voter holds through it
};

}  // namespace emberline
