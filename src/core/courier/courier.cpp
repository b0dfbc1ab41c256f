#include "core/courier/courier.h"

#include "core/wire/frame_head.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

// In pieces a second. Errands run a little past the load at which relays rely on them, so that nodes whose
// measures differ still work together.
constexpr float trust_rate_max = 6;
constexpr float errand_rate_max = 6.4F;
// In a mesh only a few hops wide, errands cost more than the floods that they save.
constexpr float remoteness_min = 3.5F;
// Takers give way by sensing each other, which weak links make unreliable, and a slow radio impossible.
constexpr float weak_share_max = 0.05F;

// A round costs about as much as one more command, so it waits for several to share it. The cost promise
// starts at one command a second; well below that, nothing is gained by waiting.
constexpr float pieces_per_wait = 4;
constexpr float free_wait_s = 0.5F;
constexpr float thrift_rate_min = 0.4F;
constexpr Duration wait_min = 500ms;  // for the parcel to reach the consoles
constexpr Duration wait_max = 3800ms;
constexpr Duration spread = 100ms;  // errands that leave together jam the hub

constexpr Duration round_time = 2300ms;  // from its start until the whole mesh knows, with one repeat
constexpr Duration resend_time = 1700ms;
constexpr Duration reopen_time = 900ms;
constexpr Duration same_round = 450ms;

constexpr unsigned serials = 1U << 16U;

Slot slots_in(Duration span) {
    return span / stamp_tick;
}

template <class Index>
std::optional<Index> place_in(const std::vector<NodeId>& nodes, NodeId node) {
    const auto found = std::ranges::find(nodes, node);
    return found == nodes.end() ? std::nullopt : std::optional{static_cast<Index>(found - nodes.begin())};
}

}  // namespace

Courier::Courier(const TransportContext& context, const Neighbours& neighbours, const Stock& stock,
                 const Tempo& tempo, Seed seed)
    : order_(context.order),
      neighbours_(neighbours),
      turns_quickly_(context.config.radio.turnaround + carrier_window <= delay_step),
      self_(neighbours.self()),
      stock_(stock),
      tempo_(tempo),
      random_(seed),
      routes_(neighbours, order_),
      porter_(routes_, self_, random_.split()) {
    on_view_change();
}

void Courier::on_view_change() {
    lane_ = place_in<Lane>(order_.lineup().lanes, self_);
    seat_ = place_in<Seat>(order_.lineup().seats, self_);
    clock_sent_ = 0;
    opened_ = {};
    vote_.reset();
    porter_.clear();
    routes_.refresh();
}

bool Courier::is_in_use(Instant now, float rate_max) const {
    const auto hub = routes_.hub();
    return turns_quickly_ && neighbours_.weak_share() < weak_share_max && hub &&
           routes_.ways()[*hub].remoteness >= remoteness_min && tempo_.is_below(now, rate_max);
}

Duration Courier::round_wait(Instant now) const {
    const float rate = tempo_.steady_rate(now);
    if (!tempo_.is_running(now) || rate < thrift_rate_min) {
        return wait_min;
    }
    const std::chrono::duration<float> wait{pieces_per_wait / rate - free_wait_s};
    return std::clamp(std::chrono::duration_cast<Duration>(wait), wait_min, wait_max);
}

std::optional<Duration> Courier::patience(Instant now) const {
    return is_in_use(now, trust_rate_max) && !tempo_.is_starting(now)
               ? std::optional{round_wait(now) + round_time}
               : std::nullopt;
}

// Books a wake-up if it has not.
bool Courier::has_come(Slot slot, Slot due) {
    if (slot < due) {
        next_due_ = std::min(next_due_.value_or(due), due);
    }
    return slot >= due;
}

void Courier::send(Errand errand, Seat target, Slot slot) {
    // Each lane has a shape of its own, as all consoles' errands are on their way at once.
    const auto serial = random_.below(serials / errand_shapes) * errand_shapes +
                        (errand.holders == 0 ? errand.lane % errand_shapes : random_.below(errand_shapes));
    errand.id = {static_cast<std::uint16_t>(serial), target};
    porter_.start(errand, slot);
}

void Courier::send_clock(Instant now, Slot slot) {
    const Stamp frontier = order_.marks().frontier.through;
    // The last round's outcome is the same at every console, so counting from it keeps them in step.
    const bool is_answered = clock_sent_ - frontier < slots_in(same_round);
    const auto oldest = stock_.oldest_after(is_answered ? frontier : clock_sent_);
    const bool is_due = oldest && has_come(slot, std::max(*oldest + slots_in(round_wait(now)) + spread_,
                                                          clock_sent_ + slots_in(wait_min)));
    const bool is_overdue = !is_answered && stock_.oldest_after(frontier).value_or(slot) <= clock_sent_ &&
                            has_come(slot, clock_sent_ + slots_in(resend_time));
    // A console that is named in a lane but is not its source has a clock that stands still.
    const Mark mark = order_.marks().sources[*lane_];
    if ((is_due || is_overdue) && mark.clock > clock_sent_) {
        clock_sent_ = mark.clock;
        spread_ = slots_in(random_.between({}, spread));
        if (routes_.hub() != seat_) {
            send({.lane = *lane_, .mark = mark}, *routes_.hub(), slot);
        }
    }
}

void Courier::open_vote(Instant now, Slot slot) {
    const Marks& marks = order_.marks();
    if (opened_.through <= marks.stable || has_come(slot, opened_at_ + slots_in(reopen_time))) {
        opened_ = marks.frontier;
    }
    const auto oldest = stock_.oldest_after(opened_.through);
    if (marks.holding.parcels <= opened_.parcels || !oldest) {
        return;
    }
    // Clocks also arrive by chance, and each vote sets off a flood, so it waits for the round's own.
    const Slot start = *oldest + slots_in(round_wait(now));
    if (has_come(slot, start) && (marks.holding.through >= start - slots_in(same_round) ||
                                  has_come(slot, start + slots_in(reopen_time)))) {
        vote_ = opened_ = marks.holding;
        opened_at_ = slot;
    }
}

SeatSet Courier::holders_of(Stamp stamp) const {
    SeatSet holders = 0;
    for (Seat seat = 0; seat < order_.marks().held.size(); ++seat) {
        holders |= static_cast<SeatSet>(order_.marks().held[seat] >= stamp) << seat;
    }
    return holders;
}

void Courier::pass_vote(Slot slot) {
    const SeatSet holders = holders_of(vote_->through);
    const bool is_stable = vote_->through <= order_.marks().stable;
    if (!is_stable && (holders >> *seat_ & 1U) == 0) {
        return;
    }
    if (const auto next = routes_.nearest_outside(holders); next && !is_stable) {
        send({.holders = holders, .mark = {vote_->through, vote_->parcels}}, *next, slot);
    }
    vote_.reset();
    passed_at_ = slot;
}

bool Courier::is_announcing(Slot slot) const {
    return slot - passed_at_ < slots_in(reopen_time);
}

void Courier::tend(Instant now, Slot slot) {
    next_due_.reset();
    if ((lane_ || seat_) && is_in_use(now, errand_rate_max)) {
        if (lane_) {
            send_clock(now, slot);
        }
        if (seat_ == routes_.hub()) {
            open_vote(now, slot);
        }
    }
    if (vote_) {
        pass_vote(slot);
    }
}

bool Courier::hear(const Origin& origin, BitReader& in) {
    const ErrandFrame frame = read_errand(in, origin, order_.lineup());
    if (!in.ok()) {
        return false;
    }
    const auto errand = porter_.hear(frame, origin.slot, seat_ == frame.id.target);
    if (errand && errand->holders == 0) {
        order_.hear_mark(errand->lane, errand->mark);
    } else if (errand) {
        vote_ = Tally{errand->mark.clock, errand->mark.count};
        order_.hear_tally(*vote_);
        for (SeatSet left = errand->holders; left != 0; left &= left - 1) {
            order_.hear_held(static_cast<Seat>(std::countr_zero(left)), vote_->through);
        }
    }
    return true;
}

std::optional<Slot> Courier::next_slot() const {
    const auto errand = porter_.next_slot();
    return errand && next_due_ ? std::min(errand, next_due_) : std::max(errand, next_due_);
}

}  // namespace emberline
