#include "core/forward/pricing.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

// Values and prices are in neighbours helped. In rounds, time is plentiful and frames are not, so a repeat
// must be all but asked for, and even a first frame is skipped if few neighbours need it.
constexpr float repeat_price = 6;
constexpr float first_frame_price = 4;
constexpr float last_chance_price = 1;

// Other relays spend what the forwarders leave of the budget, on hurrying marks.
constexpr float leaf_floor = -99;
constexpr float lead_own = 0.3F;
constexpr float harm = 2;
constexpr float clear_fwd = 2;
constexpr int fwd_clear = 0;
constexpr float lead_spare = 0;
constexpr float spare_fwd = 1;
constexpr float spare_clear_min = 0;
constexpr int drain_all = 1;
constexpr float lead_leaf = 0.5F;
constexpr float lead_fwd = 0.1F;
constexpr float leaf_share = 0.14F;
// Outside rounds the frontier moves all the time, and mostly follows from marks that count already.
constexpr float stability_share = 0.3F;
// News waits a little for a piece to ride on, gaining value as it does.
constexpr float news_min = 0.4F;
constexpr Duration news_doubling = 12ms;
// Just above the load at which rounds take over, the budget's highest price is not enough to keep to it.
constexpr float thrifty_rate = 8;
constexpr float thrift_per_rate = 1.2F;
constexpr float thrift_max = 4;

constexpr float draining_pieces = 2.5F;  // that should have come by now
constexpr Duration draining_time = 2500ms;
constexpr float draining_price = 0.4F;
constexpr Duration draining_gap = 150ms;

// While parcels are stuck, forwarders speak this often whatever the price, so no lost mark stops the order.
constexpr Duration trickle_gap = 2s;
// And once in this many pieces, so that their neighbours can tell that they live.
constexpr int silent_pieces_max = 5;

}  // namespace

Pricing::Pricing(Instant now, const OrderFeed& order, const Neighbours& neighbours, const MarkSharing& marks,
                 const Tempo& tempo)
    : order_(order), neighbours_(neighbours), marks_(marks), tempo_(tempo), budget_(now), spoke_(now) {}

void Pricing::earn(Instant now, int pieces) {
    pieces_since_spoke_ += pieces;
    budget_.earn(now, pieces);
}

void Pricing::hear_frontier(NeighbourIndex sender, std::uint64_t parcels) {
    frontier_news_.hear(neighbours_, sender, parcels, order_.marks().frontier.parcels);
}

void Pricing::note_spoken(Instant now) {
    frontier_when_spoke_ = order_.marks().frontier.parcels;
    frontier_news_.expect_mine_heard(neighbours_, frontier_when_spoke_);
    spoke_ = now;
    pieces_since_spoke_ = 0;
    news_since_.reset();
}

bool Pricing::has_outcome() const {
    return order_.marks().frontier.parcels != frontier_when_spoke_;
}

float Pricing::clear_share(Slot slot) const {
    const Reach& reach = neighbours_.reach();
    const SlotSet bit = SlotSet{1} << slot % cycle_slots;
    float all = 0, gain = 0;
    for (NeighbourIndex i = 0; i < neighbours_.table().size(); ++i) {
        const float w = reach.from_me[i] * (neighbours_.table()[i].is_forwarder() ? clear_fwd : 1);
        all += w;
        gain += (reach.served[i] & bit) != 0 ? -harm * w : (reach.jammed[i] & bit) != 0 ? 0 : w;
    }
    return all > 0 ? std::max(0.F, gain / all) : 1;
}

bool Pricing::spare_on() const {
    return lead_spare > 0;
}
bool Pricing::is_worth_spare(Slot slot, Stamp newest, bool forwarder) const {
    const float v = lead_spare * (forwarder ? spare_fwd : 1) * marks_.lead(newest);
    return v >= budget_.price() && v * clear_share(slot) >= budget_.price() &&
           clear_share(slot) > spare_clear_min;
}

float Pricing::marks_value(Instant now, const Bid& bid) {
    const auto stability = [&] { return frontier_news_.value(neighbours_, order_.marks().frontier.parcels); };
    if (bid.in_rounds) {
        return bid.forwarder || bid.announces ? stability() : 0;
    }
    if (lead_leaf > 0 && !bid.forwarder && !bid.has_own_marks) {
        return (budget_.credit() < leaf_floor ? 0 : lead_leaf) * (harm >= 0 ? clear_share(bid.slot) : 1) *
               marks_.lead(bid.newest_parcel);
    }
    if (lead_fwd > 0) {
        return (bid.has_own_marks ? lead_own : lead_fwd * (fwd_clear ? clear_share(bid.slot) : 1)) *
                   marks_.lead(bid.newest_parcel) +
               (is_draining(now, bid) ? 1 : stability_share) * stability();
    }
    if (!bid.forwarder && !bid.has_own_marks) {
        return leaf_share * marks_.news_value(bid.newest_parcel);
    }
    const float news = (drain_all && is_draining(now, bid) ? 1 : stability_share) * stability() +
                       marks_.news_value(bid.newest_parcel);
    news_since_ =
        news > (has_outcome() ? 0 : news_min) ? news_since_.value_or(now) : std::optional<Instant>{};
    return news * (1 + std::chrono::duration<float>(now - news_since_.value_or(now)) / news_doubling);
}

// When a load ends, the marks of its last parcels have nothing left to ride on.
bool Pricing::is_draining(Instant now, const Bid& bid) const {
    const Duration lull = tempo_.lull_so_far(now);
    return !bid.in_rounds && (drain_all || order_.backlog() > 0) && lull < draining_time &&
           std::chrono::duration<float>(lull).count() * tempo_.steady_rate(now) > draining_pieces;
}

float Pricing::price(Instant now, const Bid& bid) const {
    if (is_draining(now, bid)) {
        return draining_price;
    }
    if (!bid.in_rounds) {
        const bool is_thrifty = budget_.is_in_debt() && tempo_.is_running(now) && !bid.stuck;
        const float thrift =
            std::clamp(1 + thrift_per_rate * (thrifty_rate - tempo_.steady_rate(now)), 1.F, thrift_max);
        return budget_.price() * (is_thrifty ? thrift : 1);
    }
    // A neighbour that a forwarder passes over senses nothing, so it cannot ask. A piece will be mended by a
    // later flood, if one is coming, but nothing follows the outcome of a round.
    const bool has_piece = pieces_since_spoke_ > 0;
    if (bid.forwarder && (has_outcome() || (has_piece && !tempo_.is_running(now)))) {
        return last_chance_price;
    }
    return bid.forwarder && has_piece ? first_frame_price : repeat_price;
}

bool Pricing::is_overdue(Instant now, const Bid& bid) const {
    return (bid.forwarder || bid.has_own_marks) &&
           ((!bid.in_rounds && bid.stuck && now - spoke_ > trickle_gap) ||
            pieces_since_spoke_ > silent_pieces_max ||
            (now - spoke_ > draining_gap && order_.backlog() > 0 && is_draining(now, bid)));
}

bool Pricing::is_worth_sending(Instant now, const Bid& bid) {
    budget_.forgive_if_idle(now);
    return bid.symbol_value + marks_value(now, bid) >= price(now, bid) || is_overdue(now, bid);
}

}  // namespace emberline
