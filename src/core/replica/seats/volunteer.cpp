#include "core/replica/seats/volunteer.h"

#include "core/replica/seats/agenda.h"
#include "core/replica/seats/placement.h"

namespace emberline::ordering {

namespace {

using namespace std::chrono_literals;

// Most of a crossing, so that the first offers silence most of the others.
constexpr Duration doubling_time = 600ms;
// The chance starts at one in 2^this: about one node of the largest mesh.
constexpr unsigned doublings_max = 11;
// Consoles move, and are switched off.
constexpr std::uint64_t drawback_console = 12;
// For a node whose turn came while it had a gap in its log, or a failing disk.
constexpr Duration unfit_time = 20s;
// Time for the call to be made again in the next view.
constexpr Duration wait_kept = 30s;

}  // namespace

std::uint64_t Volunteer::drawback() const {
    return (role_ == Role::console ? drawback_console : 0) +
           placement_drawback(common_.siting, silent_voter_indexes(common_.view_change));
}

Instant Volunteer::draw_turn(Instant now) {
    const std::uint64_t lot = random_.below(std::uint64_t{1} << doublings_max);
    const auto doublings =
        static_cast<Duration::rep>(static_cast<std::uint64_t>(std::bit_width(lot)) + drawback());
    return now + doubling_time * doublings + random_.between(1us, doubling_time);
}

// Views may follow each other faster than any turn comes.
void Volunteer::start_view(Instant now, const View& view) {
    const std::vector<Member>& before = common_.view_change.view().voters;
    if (!std::ranges::equal(view.voters, before, {}, &Member::node, &Member::node)) {
        wait_kept_until_ = Instant::min();
    } else if (turn_) {
        wait_left_ = std::max(*turn_ - now, Duration{});
        wait_kept_until_ = now + wait_kept;
    }
    turn_.reset();
}

void Volunteer::step(Timers& timers, bool is_leaving) {
    ViewChangeState& view_change = common_.view_change;
    const NodeId self = common_.self.node;
    // Where nobody is left to volunteer, such seats would add up until the rest were no majority.
    if (const auto seat = common_.view().voter_index_of(self);
        seat && common_.log.has_given_up_past() &&
        (silent_voter_indexes(view_change) & ~view_change.resigned() & bit(*seat)) != 0) {
        view_change.post(self, Offer{view_change.call().number, common_.self.boot, Offer::resignation});
    }
    const std::size_t open = open_seats(view_change);
    // Once it has offered, its turn stands, so that it answers a further call at once.
    if (open > 0 && view_change.offers().contains(self)) {
        return;
    }
    if (open == 0 || common_.view().number == 0 || common_.view().voter_index_of(self) || common_.has_twin ||
        is_leaving || view_change.barred().is_replaced || view_change.barred().unseats(self) ||
        open <= view_change.ranked_volunteers().size()) {
        turn_.reset();
        return;
    }
    if (!turn_) {
        const bool goes_on = timers.now() < std::exchange(wait_kept_until_, Instant::min());
        turn_ = goes_on ? timers.now() + wait_left_ : draw_turn(timers.now());
    }
    if (!timers.reached(*turn_)) {
        return;
    }
    if (common_.may_vouch() && !common_.records.is_failing()) {
        view_change.post(self, Offer{view_change.call().number, common_.self.boot, drawback()});
    } else {
        turn_ = draw_turn(timers.now() + unfit_time);
        timers.wake_at(*turn_);
    }
}

}  // namespace emberline::ordering
