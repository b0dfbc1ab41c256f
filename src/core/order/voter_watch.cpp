#include "core/order/voter_watch.h"

namespace emberline::ordering {

namespace {
// At light load a transport may let the marks of the four spare voters trail by a quarter of a minute.
// That shows as all four behind at once, or as one that is behind and yet advances. Then the verdict
// waits.
constexpr int quick_verdicts_max = 3;
constexpr Duration trailing_remembered = std::chrono::minutes{5};
constexpr std::uint64_t trailing_parcels_max = 60;
constexpr Duration trailing_time_max = std::chrono::seconds{18};
}  // namespace

void VoterWatch::start_view(const View& before, const View& view) {
    start_ = view.start.through;
    for (std::size_t seat = 0; seat < view.voters.size(); ++seat) {
        if (view.number != before.number + 1 || seat >= before.voters.size() ||
            before.voters[seat] != view.voters[seat]) {
            confirmed_[seat] = start_;
            were_behind_ &= ~bit(seat);
        }
    }
}

Stamp VoterWatch::confirmed(const Marks& marks, std::size_t seat) const {
    return marks.held[seat] > start_ ? marks.held[seat] : confirmed_[seat];
}

SeatSet VoterWatch::behind(const Marks& marks, Stamp owed) const {
    SeatSet seats = 0;
    for (std::size_t seat = 0; seat < marks.held.size(); ++seat) {
        seats |= confirmed(marks, seat) < owed ? bit(seat) : 0;
    }
    return seats;
}

void VoterWatch::add_probe(Instant now, const Timeline& timeline) {
    const Marks& marks = timeline.marks();
    for (std::size_t seat = 0; seat < marks.held.size(); ++seat) {
        const Stamp held = confirmed(marks, seat);
        if (std::exchange(confirmed_[seat], held) < held && (were_behind_ & bit(seat)) != 0) {
            trailing_until_ = now + trailing_remembered;
        }
    }
    were_behind_ = probes_.empty() ? 0 : behind(marks, probes_.back().stamp);

    constexpr auto probes_max = static_cast<std::size_t>(trailing_time_max / probe_gap) + 2;
    if (probes_.size() == probes_max) {
        probes_.erase(probes_.begin());
    }
    probes_.push_back({timeline.last_ordered(), marks.frontier.parcels, now});
}

SeatSet VoterWatch::late(Timers& timers, const Marks& marks) const {
    Stamp owed = 0;
    for (std::size_t at = 0; at + 1 < probes_.size() && timers.reached(probes_[at + 1].at + probe_gap);
         ++at) {
        owed = probes_[at].stamp;
    }
    return behind(marks, owed);
}

SeatSet VoterWatch::lost(Timers& timers, const Marks& marks) const {
    const SeatSet seats = late(timers, marks);
    if (std::popcount(seats) <= quick_verdicts_max && timers.now() >= trailing_until_) {
        return seats;
    }
    Stamp long_owed = 0;
    for (const Probe& probe : probes_) {
        if (marks.frontier.parcels >= probe.parcels + trailing_parcels_max ||
            timers.reached(probe.at + trailing_time_max)) {
            long_owed = probe.stamp;
        }
    }
    return seats & behind(marks, long_owed);
}

}  // namespace emberline::ordering
