// Live traffic follows ordering here. The other live_*.cpp files hear, choose and write frames.
#include "core/forward/live.h"

namespace emberline {

namespace {

// A console stamps no further ahead of its slots than this.
constexpr int unsent_max = 3;
constexpr std::size_t in_flight_max = 4;  // parcels, at light load

}  // namespace

Live::Live(const TransportContext& context, Neighbours& neighbours, Seed seed)
    : order_(context.order),
      neighbours_(neighbours),
      console_(context.config.role == Role::console),
      random_(seed),
      marks_(order_),
      gauge_(context, neighbours, shortfall_),
      pricing_(context.now, order_, neighbours, marks_, gauge_.tempo()),
      admission_(context.now),
      courier_(context, neighbours, stock_, gauge_.tempo(), random_.split()),
      calls_(random_.split()),
      view_(order_.lineup().number),
      originating_until_(context.now) {}

void Live::follow_view() {
    const Lineup& lineup = order_.lineup();
    if (lineup.number == view_) {
        return;
    }
    if (lineup.number == view_ + 1) {
        stock_.void_lanes(lineup.lanes_changed, lineup.start);
    } else {
        stock_ = {};  // any lane may have changed hands in the views between
    }
    courier_.on_view_change();
    view_ = lineup.number;
    shortfall_.reset();
    marks_.reset();
    calls_.reset();
}

void Live::count_pieces(Instant now, int pieces, bool own) {
    for (int piece = 0; piece < pieces; ++piece) {
        neighbours_.count_piece();
    }
    pricing_.earn(now, pieces);
    gauge_.count(now, pieces, own);
}

void Live::follow_order(Instant now, Slot slot) {
    order_.settle(now, slot);
    follow_view();
    for (const Parcel& parcel : order_.take_released()) {
        flood(now, parcel);
    }
    shortfall_.update(now, stock_, order_.marks(), order_.backlog(), forwarder_);
}

void Live::flood(Instant now, const Parcel& parcel) {
    std::vector<Parcel> completed;
    const int pieces = stock_.add(now, parcel, completed);
    for (Parcel& other : completed) {
        order_.hear_parcel(std::move(other));
    }
    count_pieces(now, pieces, true);
    admission_.note_stamped(pieces);
    unsent_.insert(unsent_.end(), pieces, batch_of(parcel.stamp));
}

// Past the last lane, if this node is no source.
Lane Live::own_lane() const {
    const Lineup& lineup = order_.lineup();
    return lineup.lane_of(neighbours_.self()).value_or(lineup.lanes.size());
}

void Live::admit(Instant now, Slot slot) {
    const bool waits_for_slots = std::ssize(unsent_) >= unsent_max;
    note_backlog(now, slot);
    if (!waits_for_slots && admission_.admit(now, slot, own_lane())) {
        order_.stamp_one(now);
    }
}

void Live::note_backlog(Instant now, Slot slot) {
    const Stamp frontier = order_.marks().frontier.through;
    // In pieces, where that is more than in parcels.
    const auto backlog = std::max<std::uint64_t>(order_.backlog(), stock_.width_after(batch_of(frontier)));
    admission_.note_progress(slot, {backlog, (slot - frontier) * stamp_tick, gauge_.tempo().quick_rate(now),
                                    neighbours_.spills()});
    gauge_.note_worst_backlog(admission_.worst_backlog(slot));
}

void Live::tend(Instant now, Slot slot) {
    const Marks& marks = order_.marks();
    const auto patience = courier_.patience();
    const auto waiting = stock_.oldest_after(marks.frontier.through);
    // A node that is being starved measures a light load, but the counts tell it otherwise.
    const bool is_starved = order_.backlog() > stock_.parcels_after(marks.frontier.through) + in_flight_max;
    in_rounds_ = patience && !is_starved && !courier_.has_failed(slot);
    const Duration until_stable =
        in_rounds_ ? *patience - (slot - waiting.value_or(slot)) * stamp_tick : Duration{};
    shortfall_.expect_stability(now + until_stable, in_rounds_ || !waiting);
    shortfall_.defer_until(now + (in_rounds_ ? courier_.until_outcome(slot) : Duration{}));
    stock_.retire(now, marks.frontier.through, neighbours_.spills());
    beliefs_.retire(stock_.floor());

    note_backlog(now, slot);
    if (console_) {
        admission_.note_marks(now, marks.sources);
    }
    gauge_.update(now, !patience && beliefs_.has_straggler(now), shortfall_.lag(stock_));
}

}  // namespace emberline
