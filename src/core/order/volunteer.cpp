#include "core/order/volunteer.h"

#include "core/order/agenda.h"

namespace emberline::ordering {

namespace {

// About one crossing, so that the first offers silence most of the others.
constexpr Duration doubling_time = std::chrono::seconds{1};
// The chance starts at one in 2^this: about one node of the largest mesh.
constexpr unsigned doublings = 11;

// Voters this far apart are not lost to one fire.
constexpr unsigned hops_apart_min = 3;
constexpr std::uint64_t drawback_per_hop_too_near = 4;
// Beyond that, each hop of mean distance slows every command, and costs one doubling.
constexpr std::uint64_t drawback_unsited = 4;
// Consoles move, and are switched off.
constexpr std::uint64_t drawback_console = 12;

}  // namespace

std::uint64_t Volunteer::drawback() const {
    const SeatSet silent = silent_seats(common_.board);
    unsigned nearest = hops_apart_min;
    std::uint64_t total = 0;
    std::uint64_t known = 0;
    for (std::size_t seat = 0; seat < std::min(common_.siting.hops_to_voters.size(), voters_max); ++seat) {
        if (const auto hops = common_.siting.hops_to_voters[seat]; hops && (silent & bit(seat)) == 0) {
            nearest = std::min<unsigned>(nearest, *hops);
            total += std::max<unsigned>(*hops, hops_apart_min) - hops_apart_min;
            ++known;
        }
    }
    return (role_ == Role::console ? drawback_console : 0) +
           (hops_apart_min - nearest) * drawback_per_hop_too_near +
           (known == 0 ? drawback_unsited : total / known);
}

Duration Volunteer::draw_delay() {
    const auto steps =
        static_cast<std::uint64_t>(std::bit_width(random_.below(std::uint64_t{1} << doublings)));
    return doubling_time * static_cast<Duration::rep>(steps + drawback()) +
           random_.between({}, doubling_time);
}

void Volunteer::step(Timers& timers) {
    Board& board = common_.board;
    if (!wants_volunteers(board) || common_.view().seat_of(common_.self.node) ||
        board.offers().contains(common_.self.node)) {
        turn_.reset();
        return;
    }
    if (!turn_ || turn_->call != board.call().number) {
        turn_ = Turn{board.call().number, timers.now() + draw_delay()};
    }
    if (!timers.reached(turn_->at)) {
        return;
    }
    if (common_.may_vouch() && !common_.records.is_failing()) {
        board.post(common_.self.node, Offer{turn_->call, common_.self.boot, drawback()});
    } else {
        turn_->at = timers.now() + doubling_time + draw_delay();
        static_cast<void>(timers.reached(turn_->at));
    }
}

}  // namespace emberline::ordering
