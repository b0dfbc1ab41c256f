#pragma once

#include "core/order/timeline.h"

namespace emberline::ordering {

// Notices voters that have stopped confirming. Marks travel only while there is work, so a voter is judged
// on one parcel only after a later one has given its mark a ride.
class VoterWatch {
public:
    void update(Instant now, const Timeline& timeline) {
        if (timeline.last_ordered() > probes_.back().stamp && now >= next_verdict()) {
            std::shift_left(probes_.begin(), probes_.end(), 1);
            probes_.back() = {timeline.last_ordered(), now + probe_gap};
        }
    }

    [[nodiscard]] SeatSet lost(Instant now, const Marks& marks) const {
        const Stamp owed = probes_[now >= next_verdict() ? 1 : 0].stamp;
        SeatSet seats = 0;
        for (std::size_t seat = 0; seat < marks.held.size(); ++seat) {
            seats |= marks.held[seat] < owed ? bit(seat) : 0;
        }
        return seats;
    }

    [[nodiscard]] Instant next_verdict() const { return probes_.back().ridden_out; }

private:
    struct Probe {
        Stamp stamp = 0;
        Instant ridden_out = Instant::min();  // marks that this parcel set moving have arrived by then
    };

    // Longer than a transport holds back the voters' marks to save airtime.
    static constexpr Duration probe_gap = std::chrono::seconds{5};

    std::array<Probe, 3> probes_;  // the oldest first
};

}  // namespace emberline::ordering
