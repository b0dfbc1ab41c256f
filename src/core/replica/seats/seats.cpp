#include "core/replica/seats/seats.h"

#include "core/replica/seats/agenda.h"

namespace emberline::ordering {

namespace {
// With no source a live voter's `held` follows the time, and rides on hellos: slowly, but at no cost.
// With much less patience, live voters would be called so often that the idle bound broke.
constexpr Duration unheard_max = std::chrono::seconds{70};
// The last pulse's outcome goes to its source, and the next one's message, clocks, votes and outcome follow.
constexpr int unheard_stretches = 5;
}  // namespace

void Seats::Seat::hear(Instant now, Stamp given) {
    if (!sign || given > sign->given) {
        sign = Sign{given, now};
    }
}

VoterSet Seats::where(const auto& holds) const {
    VoterSet voter_indexes = 0;
    for (std::size_t voter_index = 0; voter_index < seats_.size(); ++voter_index) {
        voter_indexes |= holds(seats_[voter_index]) ? bit(voter_index) : 0;
    }
    return voter_indexes;
}

Instant Seats::time_of(const Sign& sign) const {
    return std::min(sign.heard, mesh_time_zero_ + sign.given * stamp_tick);
}

// What became of a voter after an earlier sign, only an earlier boot could have noticed.
bool Seats::is_known(const Seat& seat) const {
    return seat.sign && time_of(*seat.sign) >= booted_;
}

bool Seats::is_missing(const Seat& seat, Instant now) const {
    return seat.called && now >= *seat.called + call_time(common_.stretch());
}

void Seats::start_view(Instant now, Stamp mesh_time, const View& view) {
    const ViewChangeState& ended = common_.view_change;
    // An answer outlives its boot, so only those of the round that ended the view count.
    const auto is_among = [&](const auto& answers, NodeId node) {
        const std::optional<VoterIndex> voter_index = ended.view().voter_index_of(node);
        const auto answer = voter_index ? answers.find(*voter_index) : answers.end();
        return ended.decision() && ended.is_view_frozen() && answer != answers.end() &&
               answer->second.ballot.round >= ended.latest_round_number();
    };
    const std::vector<Seat> before = std::exchange(seats_, {});
    for (const Member& voter : view.voters) {
        const auto known = std::ranges::find(before, voter.node, &Seat::node);
        Seat& seat = seats_.emplace_back(known == before.end() ? Seat{voter.node, now} : *known);
        if (is_among(ended.promises(), voter.node) || is_among(ended.acceptances(), voter.node)) {
            seat.hear(now, mesh_time);
            seat.called.reset();
        } else if (const auto offer = ended.offers().find(voter.node); offer != ended.offers().end()) {
            seat.hear(now, offer->second.made_at);
        }
    }
}

void Seats::update(Instant now, Stamp mesh_time) {
    const ViewChangeState& view_change = common_.view_change;
    const auto& held = common_.timeline.watermarks().held;
    const VoterSet silent = silent_voter_indexes(view_change);
    if (const std::uint64_t ordered = common_.timeline.watermarks().commit_point.messages;
        std::exchange(ordered_, ordered) != ordered) {
        ordered_at_ = now;
    }
    mesh_time_zero_ = now - mesh_time * stamp_tick;
    for (VoterIndex voter_index = 0; voter_index < seats_.size(); ++voter_index) {
        Seat& seat = seats_[voter_index];
        if (voter_index < held.size() && held[voter_index] > common_.view().start.through) {
            seat.hear(now, held[voter_index]);
        }
        if (seat.node == common_.self.node && common_.may_vouch()) {
            seat.hear(now, mesh_time);
        }
        if (const auto offer = view_change.offers().find(seat.node); offer != view_change.offers().end()) {
            seat.hear(now, offer->second.made_at);
            seat.called.reset();
        }
        const bool is_silent = (silent & bit(voter_index)) != 0;
        if (seat.called &&
            ((seat.sign && time_of(*seat.sign) > *seat.called) || (!is_silent && !is_missing(seat, now)))) {
            seat.called.reset();
        }
        if (is_silent && !seat.called) {
            seat.called = now;
        }
    }
}

VoterSet Seats::unknown() const {
    return where([this](const Seat& seat) { return !is_known(seat); });
}

VoterSet Seats::missing(Instant now) const {
    return where([&](const Seat& seat) { return is_missing(seat, now); });
}

VoterSet Seats::unheard(Timers& timers) const {
    const Duration patience = unheard_max + unheard_stretches * common_.stretch();
    if (common_.view().number == 0 || common_.view_change.is_view_frozen() ||
        !timers.reached(ordered_at_ + patience)) {
        return 0;
    }
    return where([&](const Seat& seat) {
        return timers.reached((seat.sign ? seat.sign->heard : seat.seated) + patience);
    });
}

VoterSet Seats::staying() const {
    return ~leaving_voter_indexes(common_.view_change) &
           where([this](const Seat& seat) { return is_known(seat) && !seat.called; });
}

std::optional<Instant> Seats::oldest_sign(VoterSet lost) const {
    std::optional<Instant> oldest;
    for (std::size_t voter_index = 0; voter_index < seats_.size(); ++voter_index) {
        if (const Seat& seat = seats_[voter_index]; is_known(seat) && (lost & bit(voter_index)) == 0) {
            oldest = std::min(oldest.value_or(Instant::max()), time_of(seat.sign.value()));
        }
    }
    return oldest;
}

}  // namespace emberline::ordering
