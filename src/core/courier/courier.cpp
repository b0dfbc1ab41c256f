#include "core/courier/courier.h"

#include "core/wire/frame_head.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

// In pieces a second. Rounds end above the first rate, and begin again only below the second, since each
// change costs seconds.
constexpr float leaving_rate = 6.1F;
constexpr float entering_rate = 5;
// Errands run a little past the loads at which relays rely on them, so that nodes whose measures differ
// still work together.
constexpr float errand_rate_margin = 0.25F;
// In a mesh only a few hops wide, errands cost more than the floods that they save.
constexpr float remoteness_min = 3.5F;
// Errands cost about as many frames in any mesh. Shared among fewer nodes than this, they cannot keep the
// cost promise, so it is not worth making commands wait and noticing failures later.
constexpr std::size_t nodes_min = 200;

// A round starts early once this many parcels wait.
constexpr int round_parcels_max = 8;
constexpr Duration round_gap_min = 500ms;
// Errands that leave together get in each other's way, so a round with time to spare spreads them out.
constexpr float spread_share = 0.13F;
constexpr Duration spread_max = 200ms;

constexpr Duration round_time = 2300ms;  // from its start until the whole mesh knows, with one repeat
constexpr Duration outcome_time = 400ms;
constexpr Duration lazy_wait_min = 1000ms;
constexpr Duration held_gap = 8s;
constexpr Duration resend_time = 1900ms;
constexpr Duration reopen_time = 900ms;
constexpr Duration same_round = 450ms;

constexpr Slot receipt_slots = 2;  // a target acknowledges an errand before it starts one
constexpr unsigned serials = 1U << 16U;

Slot slots_in(Duration span) {
    return span / stamp_tick;
}

}  // namespace

Courier::Courier(const TransportContext& context, const Neighbours& neighbours, const Stock& stock,
                 const Tempo& tempo, Seed seed)
    : order_(context.order),
      neighbours_(neighbours),
      suits_mesh_(context.config.nodes_at_founding >= nodes_min &&
                  context.config.radio.turnaround + carrier_window <= delay_step),
      self_(neighbours.self()),
      stock_(stock),
      tempo_(tempo),
      random_(seed),
      routes_(neighbours, order_, context.config.role == Role::console),
      porter_(routes_, self_, random_.split()) {
    on_view_change();
}

void Courier::on_view_change() {
    lane_ = order_.lineup().lane_of(self_);
    seat_ = order_.lineup().seat_of(self_);
    clock_sent_ = 0;
    opened_ = {};
    vote_.reset();
    porter_.clear();
    routes_.refresh();
}

bool Courier::suits_rounds(Instant now, bool in_use, float rate_margin) const {
    const auto hub = routes_.hub();
    // Takers give way by sensing each other, which weak links make unreliable, and a slow radio impossible.
    return suits_mesh_ && !neighbours_.spills() && hub && routes_.ways()[*hub].remoteness >= remoteness_min &&
           !tempo_.is_starting(now) &&
           tempo_.is_below(now, (in_use ? leaving_rate : entering_rate) + rate_margin);
}

std::optional<Slot> Courier::round_start(Stamp after) const {
    const auto oldest = stock_.stamp_after(after, 0);
    const auto enough = stock_.stamp_after(after, round_parcels_max - 1);
    if (!oldest) {
        return std::nullopt;
    }
    const Slot due = *oldest + slots_in(wait_.get());
    return enough ? std::min(due, *enough + slots_in(round_gap_min)) : due;
}

// A failed round costs a flood of marks, which a lighter load can less afford, so it is given longer.
Duration Courier::allowance() const {
    return wait_.get() + 2 * spread() * stamp_tick + round_time;
}

// Then marks are spreading on their own, and more errands would only get in their way.
bool Courier::has_failed(Slot slot) const {
    const auto waiting = stock_.oldest_after(order_.marks().frontier.through);
    return waiting && slot - *waiting > slots_in(allowance());
}

Slot Courier::spread() const {
    return std::min(static_cast<Slot>(spread_share * static_cast<float>(slots_in(wait_.get()))),
                    slots_in(spread_max));
}

Duration Courier::until_outcome(Slot slot) const {
    const auto start = round_start(order_.marks().frontier.through);
    const bool is_hurried = lane_ || seat_ || wait_.get() < lazy_wait_min;
    return is_hurried
               ? Duration{}
               : (start.value_or(slot + slots_in(wait_.get())) + spread() - slot) * stamp_tick + outcome_time;
}

std::optional<Duration> Courier::patience() const {
    return trusts_rounds_ ? std::optional{allowance()} : std::nullopt;
}

// Books a wake-up if it has not.
bool Courier::has_come(Slot slot, Slot due) {
    if (slot < due) {
        next_due_ = std::min(next_due_.value_or(due), due);
    }
    return slot >= due;
}

void Courier::send(const Errand& errand, Seat target, Slot slot) {
    // Each lane has a shape of its own, as all consoles' errands are on their way at once.
    const auto* const clock = std::get_if<ClockErrand>(&errand);
    const auto shape = clock != nullptr ? clock->lane % errand_shapes : random_.below(errand_shapes);
    const auto serial = random_.below(serials / errand_shapes) * errand_shapes + shape;
    porter_.start({static_cast<std::uint16_t>(serial), target}, errand, slot);
}

void Courier::send_held(Slot slot) {
    const Stamp held = order_.marks().held[*seat_];
    if (held > held_sent_ && held <= order_.marks().stable &&
        slot - std::max(passed_at_, held_sent_at_) > slots_in(held_gap)) {
        held_sent_ = held;
        held_sent_at_ = slot;
        send(HeldErrand{*seat_, held}, *routes_.hub(), slot);
    }
}

void Courier::send_clock(Slot slot) {
    const Stamp frontier = order_.marks().frontier.through;
    // The next round often starts before the last one's outcome is known. Counting them all from the
    // frontier, and not from this console's own errands, keeps the consoles in step.
    auto start = round_start(frontier);
    while (start && *start - slots_in(same_round) <= clock_sent_) {
        start = round_start(*start);
    }
    const bool is_due =
        start && has_come(slot, std::max(*start + spread() * *lane_ / std::ssize(order_.lineup().lanes),
                                         clock_sent_ + slots_in(round_gap_min)));
    const bool is_overdue =
        stock_.oldest_after(frontier).value_or(slot) <= clock_sent_ - slots_in(same_round) &&
        has_come(slot, clock_sent_ + spread() + slots_in(resend_time));
    // A console that is named in a lane but is not its source has a clock that stands still.
    const Mark mark = order_.marks().sources[*lane_];
    if ((is_due || is_overdue) && mark.clock > clock_sent_) {
        clock_sent_ = mark.clock;
        if (routes_.hub() != seat_) {
            send(ClockErrand{*lane_, mark}, *routes_.hub(), slot);
        }
    }
}

void Courier::open_vote(Slot slot) {
    const Marks& marks = order_.marks();
    if (opened_.through <= marks.stable || has_come(slot, opened_at_ + slots_in(reopen_time))) {
        opened_ = marks.frontier;
    }
    const auto round = round_start(opened_.through);
    if (marks.holding.parcels <= opened_.parcels || !round) {
        return;
    }
    // Clocks also arrive by chance, and each vote sets off a flood, so it waits for the round's own.
    const Slot start = *round;
    if (has_come(slot, start) && (marks.holding.through >= start - slots_in(same_round) ||
                                  has_come(slot, start + spread() + slots_in(reopen_time)))) {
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
        send(VoteErrand{*vote_, holders, std::ranges::min(order_.marks().held)}, *next, slot);
    }
    vote_.reset();
    passed_at_ = slot;
}

bool Courier::is_announcing(Slot slot) const {
    return slot - passed_at_ < slots_in(reopen_time);
}

void Courier::tend(Instant now, Slot slot) {
    next_due_.reset();
    wait_.follow(order_.marks().frontier);
    trusts_rounds_ = suits_rounds(now, trusts_rounds_, 0);
    runs_errands_ = (lane_ || seat_) && suits_rounds(now, runs_errands_, errand_rate_margin);
    if (runs_errands_ && !has_failed(slot)) {
        if (lane_) {
            send_clock(slot);
        }
        if (seat_ == routes_.hub()) {
            open_vote(slot);
        } else if (seat_) {
            send_held(slot);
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
    if (const auto arrived = porter_.hear(frame, origin.slot, seat_ == frame.id.target)) {
        std::visit([&](const auto& errand) { take(errand, origin.slot); }, *arrived);
    }
    return true;
}

void Courier::take(const ClockErrand& errand, Slot slot) {
    // News of a new hub reaches some consoles late. Only a fresh clock goes on, so none can circle.
    const auto hub = routes_.hub();
    if (hub && hub != seat_ && errand.mark.clock > order_.marks().sources[errand.lane].clock) {
        send(errand, *hub, slot + receipt_slots);
    }
    order_.hear_mark(errand.lane, errand.mark);
}

void Courier::take(const VoteErrand& errand, Slot /*slot*/) {
    vote_ = errand.tally;
    order_.hear_tally(errand.tally);
    for (Seat seat = 0; seat < order_.lineup().seats.size(); ++seat) {
        order_.hear_held(seat, (errand.holders >> seat & 1U) != 0 ? errand.tally.through : errand.all_hold);
    }
}

void Courier::take(const HeldErrand& errand, Slot /*slot*/) {
    order_.hear_held(errand.seat, errand.held);
}

std::optional<Slot> Courier::next_slot() const {
    const auto errand = porter_.next_slot();
    if (errand && next_due_) {
        return std::min(errand, next_due_);
    }
    return errand ? errand : next_due_;
}

}  // namespace emberline
