#include "core/courier/courier.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

// In pieces a second. The ranges nest, so nodes whose measures differ a little still work together.
constexpr float carry_rate_min = 0.25F;
constexpr float carry_rate_max = 4.4F;
constexpr float trust_rate_max = 6;
constexpr float beat_rate_min = 0.15F;
constexpr float beat_rate_max = 7;
constexpr std::size_t carried_max = 4;

// A console's clock goes to the hub once in this many pieces, in a mesh of the usual width with twelve.
constexpr float pieces_per_beat = 1.5F;
constexpr float usual_lanes = 12;
constexpr float usual_remoteness = 9;
constexpr int beat_jitter_share = 8;
constexpr Duration wake_time = 120ms;  // for the flood that woke a console to pass
constexpr Duration beat_gap_min = 600ms;
constexpr Duration beat_gap_max = 2000ms;
// In a mesh only a few hops wide, errands cost more than the floods that they save.
constexpr float remoteness_min = 3.5F;

// From the last clock's start to the flood's arrival.
constexpr Duration errand_time = 1500ms;
constexpr Duration reopen_time = 900ms;
constexpr int start_gap_slots = 4;  // errands that follow closer collide with each other
constexpr std::size_t parked_max = 64;
constexpr std::size_t votes_max = 32;

Slot slots_in(Duration span) {
    return span / stamp_tick;
}

template <class Index>
std::optional<Index> place_in(const std::vector<NodeId>& nodes, NodeId node) {
    const auto found = std::ranges::find(nodes, node);
    return found == nodes.end() ? std::nullopt : std::optional{static_cast<Index>(found - nodes.begin())};
}

}  // namespace

Courier::Courier(OrderFeed& order, const Neighbours& neighbours, const Tempo& tempo, Seed seed)
    : order_(order),
      self_(neighbours.self()),
      tempo_(tempo),
      random_(seed),
      routes_(neighbours, order),
      porter_(routes_, self_, random_.split()) {
    on_view_change(true);
}

bool Courier::is_worthwhile() const {
    const auto hub = routes_.hub();
    return hub && routes_.ways()[*hub].remoteness >= remoteness_min;
}

Duration Courier::beat_gap(Instant now) const {
    // A beat takes lanes x width frames, and the budget grows with the width squared.
    const float dearness = static_cast<float>(order_.lineup().lanes.size()) / usual_lanes * usual_remoteness /
                           routes_.ways()[*routes_.hub()].remoteness;
    const std::chrono::duration<float> gap{pieces_per_beat /
                                           std::max(beat_rate_min, tempo_.steady_rate(now))};
    return std::max(beat_gap_min, std::chrono::duration_cast<Duration>(
                                      std::min<std::chrono::duration<float>>(gap, beat_gap_max) * dearness));
}

std::optional<Duration> Courier::patience(Instant now) const {
    if (!tempo_.is_below(now, trust_rate_max) || !is_worthwhile()) {
        return std::nullopt;
    }
    return errand_time + (tempo_.steady_rate(now) > beat_rate_min ? 2 * beat_gap(now) : Duration{});
}

void Courier::send(Errand errand, Seat target, Slot slot) {
    errand.id = {static_cast<std::uint16_t>(random_.next()), target};
    next_start_ = std::max(slot, next_start_);
    porter_.start(errand, next_start_);
    next_start_ += start_gap_slots;
}

void Courier::send_to_hub(Slot slot, Lane lane, std::optional<Parcel> parcel) {
    const Mark mark = order_.marks().sources[lane];
    beaten_ = mark.clock;
    if (routes_.hub() != seat_) {
        send({.lane = lane, .mark = mark, .parcel = std::move(parcel)}, *routes_.hub(), slot);
    }
}

bool Courier::carry(Instant now, Slot slot, const Parcel& parcel) {
    if (lane_ != parcel.lane || parcel.body.size() > piece_bytes || parked_.size() >= carried_max ||
        !tempo_.is_running(now) || tempo_.steady_rate(now) < carry_rate_min ||
        !tempo_.is_below(now, carry_rate_max) || !is_worthwhile()) {
        return false;
    }
    parked_[{parcel.stamp, parcel.lane}] = {.parcel = parcel, .own = true};
    send_to_hub(slot, parcel.lane, parcel);
    plan_beat(now, slot);
    return true;
}

void Courier::beat(Instant now, Slot slot, Stamp newest_flooded) {
    const bool regular = tempo_.is_running(now) && tempo_.steady_rate(now) > beat_rate_min;
    if (!lane_ || !tempo_.is_below(now, beat_rate_max) || !is_worthwhile() ||
        (!regular && newest_flooded <= std::max(beaten_, order_.marks().stable))) {
        next_beat_.reset();
        return;
    }
    // Consoles that began together would stay in step, and their errands would jam the hub.
    next_beat_ = next_beat_.value_or(std::max(slot + slots_in(random_.between(wake_time, 2 * wake_time)),
                                              beaten_ + slots_in(beat_gap_min)));
    if (slot < *next_beat_) {
        return;
    }
    // A console that is named in a lane but is not its source has a clock that stands still.
    if (order_.marks().sources[*lane_].clock > beaten_) {
        send_to_hub(slot, *lane_, std::nullopt);
    }
    plan_beat(now, slot);
}

void Courier::plan_beat(Instant now, Slot slot) {
    const Duration gap = tempo_.is_running(now) ? beat_gap(now) : beat_gap_min;
    next_beat_ = slot + slots_in(random_.between(gap - gap / beat_jitter_share, gap));
}

void Courier::learn(const Errand& errand) {
    if (errand.parcel) {
        order_.hear_parcel(*errand.parcel);
        if (parked_.size() < parked_max && errand.parcel->stamp > order_.marks().frontier.through) {
            parked_.try_emplace({errand.parcel->stamp, errand.lane}, Parked{.parcel = *errand.parcel});
        }
    }
    if (errand.holders == 0) {
        order_.hear_mark(errand.lane, errand.mark);
        return;
    }
    order_.hear_tally({errand.mark.clock, errand.mark.count});
    for (SeatSet left = errand.holders; left != 0; left &= left - 1) {
        order_.hear_held(static_cast<Seat>(std::countr_zero(left)), errand.mark.clock);
    }
}

bool Courier::hear(const Origin& origin, BitReader& in) {
    const ErrandFrame frame = read_errand(in, origin, order_.lineup());
    if (!in.ok()) {
        return false;
    }
    if (auto arrived = porter_.hear(frame, origin.slot, seat_ == frame.id.target)) {
        learn(*arrived);
        if (arrived->holders != 0 && votes_.size() < votes_max) {
            votes_.push_back(std::move(*arrived));
        }
    }
    return true;
}

SeatSet Courier::holders_of(Stamp stamp) const {
    SeatSet holders = 0;
    for (Seat seat = 0; seat < order_.marks().held.size(); ++seat) {
        holders |= static_cast<SeatSet>(order_.marks().held[seat] >= stamp) << seat;
    }
    return holders;
}

std::optional<Tally> Courier::tally_at(Stamp stamp) const {
    if (stamp <= order_.lineup().start) {
        return std::nullopt;  // the sources that the last view dropped would be left out
    }
    const Tally holding = order_.marks().holding;
    Tally tally{stamp, holding.parcels};
    for (Lane lane = 0; lane < order_.lineup().lanes.size(); ++lane) {
        if (order_.lineup().lanes[lane] == no_node) {
            continue;
        }
        const auto then = order_.count_at(lane, stamp);
        const auto latest = order_.count_at(lane, holding.through);
        if (!then || !latest) {
            return std::nullopt;
        }
        tally.parcels -= *latest - *then;
    }
    return tally;
}

// Each parcel gets a vote of its own, with the tally cut at its stamp, so that no voter waits for a later
// one.
void Courier::open_votes(Slot slot) {
    const Marks& marks = order_.marks();
    if (opened_.through > marks.stable && !reopened_ && slot - opened_at_ > slots_in(reopen_time)) {
        opened_ = marks.frontier;
        reopened_ = true;
    } else if (opened_.through <= marks.stable) {
        opened_ = marks.frontier;
        reopened_ = false;
    }
    if (marks.holding.parcels <= opened_.parcels || votes_.size() >= votes_max) {
        return;
    }
    const Stamp first = opened_.through + 1;
    for (auto parked = parked_.lower_bound({first, 0});
         parked != parked_.end() && parked->first.first <= marks.holding.through; ++parked) {
        const Parcel& parcel = parked->second.parcel;
        if (const auto tally = tally_at(parcel.stamp)) {
            votes_.push_back(
                {.lane = parcel.lane, .mark = {tally->through, tally->parcels}, .parcel = parcel});
            opened_ = *tally;
        }
    }
    if (marks.holding.parcels > opened_.parcels) {
        opened_ = marks.holding;
        votes_.push_back({.mark = {opened_.through, opened_.parcels}});
    }
    opened_at_ = slot;
}

void Courier::pass_votes(Slot slot) {
    std::erase_if(votes_, [&](Errand& vote) {
        const Stamp through = vote.mark.clock;
        if (through <= order_.marks().stable || !seat_) {
            return true;
        }
        vote.holders = holders_of(through);
        if ((vote.holders >> *seat_ & 1U) == 0) {
            return slot - through > slots_in(2 * (beat_gap_max + errand_time));
        }
        if (const auto next = routes_.nearest_outside(vote.holders)) {
            send(std::move(vote), *next, slot);
        }
        return true;
    });
}

std::vector<Parcel> Courier::tend(Instant now, Slot slot, Stamp newest_flooded) {
    if (!lane_ && !seat_ && parked_.empty()) {
        next_beat_.reset();
        return {};
    }
    beat(now, slot, newest_flooded);
    if (seat_ && routes_.hub() == seat_ && tempo_.is_below(now, beat_rate_max) && is_worthwhile()) {
        open_votes(slot);
    }
    pass_votes(slot);

    std::vector<Parcel> due;
    if (parked_.empty()) {
        return due;
    }
    const auto wait = patience(now);
    std::erase_if(parked_, [&](const auto& entry) {
        const Parcel& parcel = entry.second.parcel;
        const bool is_due =
            !wait || parcel.stamp <= order_.marks().stable || slot - parcel.stamp > slots_in(*wait);
        if (is_due) {
            due.push_back(parcel);
        }
        return is_due;
    });
    return due;
}

void Courier::on_view_change(bool lanes_known) {
    const Lineup& lineup = order_.lineup();
    std::erase_if(parked_, [&](const auto& entry) {
        const auto [stamp, lane] = entry.first;
        return !lanes_known || (stamp > lineup.start && (lineup.lanes_changed >> lane & 1U) != 0);
    });
    votes_.clear();
    lane_ = place_in<Lane>(lineup.lanes, self_);
    seat_ = place_in<Seat>(lineup.seats, self_);
    porter_.clear();
    opened_ = {};
    routes_.refresh();
    for (const auto& [name, parked] : parked_) {
        if (parked.own && is_worthwhile()) {
            send_to_hub(0, name.second, parked.parcel);
        }
    }
}

std::optional<Slot> Courier::next_slot() const {
    const auto errand = porter_.next_slot();
    return errand && next_beat_ ? std::min(errand, next_beat_) : errand ? errand : next_beat_;
}

}  // namespace emberline
