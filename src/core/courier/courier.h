#pragma once

#include <map>

#include "core/courier/porter.h"
#include "core/forward/tempo.h"

namespace emberline {

// At light load the budget pays for one flood a command, and no more. So the order is settled first, along
// thin paths, and the flood then carries both the command and the news that it is stable:
//
//      consoles --(clocks, parcels)--> hub --(parcel, tally)--> voter --> ... --> voter ==(flood)==>
//
// The hub is only a meeting place. It assigns nothing, and if an errand is lost, the parcel is flooded and
// the marks follow as at any other load.
class Courier {
public:
    Courier(OrderFeed& order, const Neighbours& neighbours, const Tempo& tempo, Seed seed);

    // Takes one of this console's parcels, unless it should be flooded at once.
    [[nodiscard]] bool carry(Instant now, Slot slot, const Parcel& parcel);
    // Reads an errand frame of our own view. False if it is malformed.
    [[nodiscard]] bool hear(const Origin& origin, BitReader& in);
    // Starts the errands that are due, and returns the parcels whose time to be flooded has come.
    [[nodiscard]] std::vector<Parcel> tend(Instant now, Slot slot, Stamp newest_flooded);
    void on_view_change(bool lanes_known);

    // How long errands may take to make a parcel stable; nothing if the load is too high for them.
    [[nodiscard]] std::optional<Duration> patience(Instant now) const;
    [[nodiscard]] std::optional<Slot> next_slot() const;
    [[nodiscard]] Routes& routes() { return routes_; }
    [[nodiscard]] Porter& porter() { return porter_; }

private:
    struct Parked {
        Parcel parcel;
        bool own = false;
    };

    [[nodiscard]] bool is_worthwhile() const;
    [[nodiscard]] Duration beat_gap(Instant now) const;
    [[nodiscard]] SeatSet holders_of(Stamp stamp) const;
    [[nodiscard]] std::optional<Tally> tally_at(Stamp stamp) const;
    void learn(const Errand& errand);
    void send(Errand errand, Seat target, Slot slot);
    void send_to_hub(Slot slot, Lane lane, std::optional<Parcel> parcel);
    void beat(Instant now, Slot slot, Stamp newest_flooded);
    void plan_beat(Instant now, Slot slot);
    void open_votes(Slot slot);
    void pass_votes(Slot slot);

    OrderFeed& order_;
    NodeId self_;
    const Tempo& tempo_;
    Random random_;
    Routes routes_;
    Porter porter_;
    std::map<std::pair<Stamp, Lane>, Parked> parked_;
    std::vector<Errand> votes_;  // each waits here until this voter holds through its tally

    std::optional<Lane> lane_;
    std::optional<Seat> seat_;
    Stamp beaten_ = 0;
    std::optional<Slot> next_beat_;
    Tally opened_;
    Slot opened_at_ = 0;
    Slot next_start_ = 0;
    bool reopened_ = false;
};

}  // namespace emberline
