// Whether live traffic wants a slot, its own or another's, and for which batches.
#include <ranges>

#include "core/forward/live.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

// For this long after a piece starts here, this node repeats it as a forwarder would.
constexpr Duration originating_time = 400ms;
// A fresh piece, or an answer to a plea, is worth more than this, and goes at any price.
constexpr float urgent_value = 6;

// A few others nearby will be as hungry as a node that is not served.
constexpr std::size_t rival_pleaders = 3;
constexpr std::size_t consoles_per_rival = 4;  // few at a post go unheard at the same time

constexpr Duration mending_time = 600ms;
// Under load a lagging neighbour could solve nothing while more batches kept being mixed together.
constexpr int mixed_span_max = 2;
constexpr int round_span_max = 7;  // as many batches as wait for one round

}  // namespace

// A frame that is leaving anyway may as well mend the recent lacks that nobody has reported.
std::optional<BatchRange> Live::widened(Instant now, std::optional<BatchRange> needed) const {
    const int light_span_max = in_rounds_ ? round_span_max : mixed_span_max;
    const int span_max = gauge_.is_heavy() ? 1 : light_span_max;
    std::optional<BatchRange> batches = needed;
    for (const auto& [batch, shelf] : stock_.shelves() | std::views::reverse) {
        const BatchRange wider =
            batches ? BatchRange{std::min(batch, batches->first), std::max(batch, batches->last)}
                    : BatchRange{batch, batch};
        if ((now - shelf.touched < mending_time ||
             (in_rounds_ && now - shelf.passed.value_or(now) < mending_time)) &&
            wider.last - wider.first < span_max) {
            batches = wider;
        }
    }
    return batches;
}

// A console mends its lost frames before it sends more, or with a long queue it never would.
std::optional<BatchRange> Live::lost_batch(Instant now) {
    const auto unshared = console_ ? beliefs_.oldest_unshared(now, neighbours_, stock_) : std::nullopt;
    if (unshared && (unsent_.empty() || *unshared < unsent_.front())) {
        return BatchRange{*unshared, *unshared};
    }
    return std::nullopt;
}

// What this node has failed to get across in its own slots, if anything.
std::optional<Live::Call> Live::unheard(Instant now, Slot slot) {
    if (is_light() || is_deaf_console(now)) {
        return std::nullopt;
    }
    if (const auto batch = calls_.withheld(slot)) {
        return Call{.batches = BatchRange{*batch, *batch}};
    }
    // Under heavy load, a console's newest pieces are nearly always on their way.
    if (const auto lost = gauge_.is_loaded(now) ? std::nullopt : lost_batch(now)) {
        return Call{.batches = lost};
    }
    if (console_ && own_lane() < order_.lineup().lanes.size() && calls_.is_unechoed(slot, stock_)) {
        return Call{.is_hello = true};
    }
    return shortfall_.behind_for(now) > unserved_time ? std::optional{Call{}} : std::nullopt;
}

void Live::plan_call(Slot slot, const Call& call) {
    const auto consoles = static_cast<std::size_t>(neighbours_.mobile_count());
    if (!call.batches && !call.is_hello) {
        calls_.plan(slot, rival_pleaders, neighbours_.count());
    } else {
        // The order waits for a console, so it gives way only to others of its kind.
        calls_.plan(slot, consoles / consoles_per_rival, console_ ? 2 * consoles + 1 : neighbours_.count());
    }
}

std::optional<Live::Call> Live::take_call(Instant now, Slot slot) {
    auto call = calls_.take_due(slot) ? unheard(now, slot) : std::nullopt;
    if (call && call->batches) {
        plan_call(slot, *call);
        call->is_hello = calls_.take_hello_turn();
    }
    return call;
}

// Nobody else can send what starts here, whatever the neighbours' ranks suggest.
std::optional<BatchRange> Live::own_batches(Instant now) {
    if (unsent_.empty()) {
        return std::nullopt;
    }
    originating_until_ = now + originating_time;
    const BatchRange own{unsent_.front(), unsent_.front()};
    // With more to come, mixing would chain each batch to the next, and none would be solved.
    return gauge_.is_heavy() || order_.can_stamp() ? own : widened(now, own);
}

std::optional<Live::Intent> Live::intent(Instant now, Slot slot, bool forwarder) {
    forwarder_ = forwarder;
    tend(now, slot);
    const bool heavy = gauge_.is_heavy();
    const Beliefs::Stance stance{.volunteers = forwarder || heavy || now < originating_until_,
                                 .heavy = heavy,
                                 .slot = slot,
                                 .frontier = order_.marks().frontier,
                                 .first_open = first_batch_past(order_.marks().holding)};
    const Offer offer = beliefs_.best_offer(now, neighbours_, stock_, stance, random_);
    if (const auto call = unheard(now, slot)) {
        plan_call(slot, *call);
    }
    const auto lost = lost_batch(now);
    if (const auto own = lost ? lost : own_batches(now)) {
        return Intent{own, true};
    }
    if (gauge_.should_listen(now, pricing_.spoke())) {
        return std::nullopt;
    }
    const Pricing::Bid bid{
        .slot = slot,
        .symbol_value = offer.value,
        .price_min = gauge_.price_min(now),
        .newest_parcel = stock_.newest_stamp(),
        .forwarder = forwarder,
        .has_own_marks = console_ || order_.lineup().seat_of(neighbours_.self()).has_value(),
        .in_rounds = in_rounds_,
        .announces = courier_.is_announcing(slot),
        .stuck = shortfall_.is_stuck(now)};
    const bool urgent = offer.value >= urgent_value;
    if (pricing_.is_worth_sending(now, bid) || heavy || urgent || shortfall_.is_due(now)) {
        return Intent{heavy && offer.batches ? offer.batches : widened(now, offer.batches), urgent};
    }
    return std::nullopt;
}

}  // namespace emberline
