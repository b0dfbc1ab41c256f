#include "core/forward/mark_sharing.h"

namespace emberline {

namespace {

constexpr float source_news = 0.6F;
constexpr float held_news = 0.8F;
constexpr float holding_news = 0.5F;
constexpr float full_advance_slots = 20;

// A mark that has not moved is still worth repeating, since a third of its hearers missed it.
constexpr float repeat_priority = 0.3F;
// One that is behind what the report proves matters only for telling who is alive.
constexpr float stale_source_priority = 0.02F;
constexpr float stale_held_priority = 0.3F;

constexpr float heard_share = 0.35F;
constexpr float sent_share = 0.6F;
constexpr float w_clock = 0.3F;
constexpr float w_held = 0.3F;
constexpr float w_holding = 1;
constexpr float w_frontier = 2;
constexpr float lead_max = 24;

float advance(Stamp sent, Stamp now, Stamp newest_parcel) {
    if (sent >= newest_parcel || now <= sent) {
        return 0;
    }
    return now >= newest_parcel ? 1 : std::min(1.F, static_cast<float>(now - sent) / full_advance_slots);
}

}  // namespace

void MarkSharing::spread(const Report& report, const MarkList& list, float share) {
    const auto raise = [&](double& around, Stamp stamp) {
        const auto told = static_cast<double>(stamp);
        around = std::max(around, told - lead_max);
        around += share * std::max(0., told - around);
    };
    for (Lane lane = 0; lane < list.sources.size(); ++lane) {
        if (list.sources[lane]) raise(clocks_around_[lane], list.sources[lane]->clock);
    }
    for (Seat seat = 0; seat < list.held.size(); ++seat) {
        if (list.held[seat]) raise(held_around_[seat], *list.held[seat]);
    }
    raise(holding_around_, report.holding.through);
    raise(frontier_around_, report.frontier.through);
}

float MarkSharing::lead(Stamp newest_parcel) const {
    const Marks& marks = order_.marks();
    const auto over = [&](double around, Stamp mine, Stamp useless) {
        return around >= newest_parcel || mine <= useless
                   ? 0.F
                   : std::clamp(static_cast<float>(mine - around), 0.F, lead_max);
    };
    float value = w_holding * over(holding_around_, marks.holding.through, 0) +
                  w_frontier * over(frontier_around_, marks.frontier.through, 0);
    for (Lane lane = 0; lane < marks.sources.size(); ++lane) {
        value += w_clock * over(clocks_around_[lane], marks.sources[lane].clock, marks.holding.through);
    }
    for (Seat seat = 0; seat < marks.held.size(); ++seat) {
        value += w_held * over(held_around_[seat], marks.held[seat], marks.stable);
    }
    return value;
}

void MarkSharing::hear(const Report& report, const MarkList& list) {
    spread(report, list, heard_share);
    const Marks& marks = order_.marks();
    for (Lane lane = 0; lane < list.sources.size(); ++lane) {
        const auto& mark = list.sources[lane];
        if (!mark || mark->clock <= marks.sources[lane].clock) {
            continue;
        }
        if (const auto before = list.base ? order_.count_at(lane, *list.base) : 0) {
            order_.hear_mark(lane, {mark->clock, *before + mark->count});
        }
    }
    for (Seat seat = 0; seat < list.held.size(); ++seat) {
        if (list.held[seat] > marks.held[seat]) {
            order_.hear_held(seat, *list.held[seat]);
        }
    }
}

float MarkSharing::news_value(Stamp newest_parcel) const {
    const Marks& marks = order_.marks();
    float value = marks.holding.parcels > holding_parcels_ ? holding_news : 0;
    for (Lane lane = 0; lane < marks.sources.size(); ++lane) {
        value += source_news * advance(std::max(sources_[lane].stamp, marks.holding.through),
                                       marks.sources[lane].clock, newest_parcel);
    }
    for (Seat seat = 0; seat < marks.held.size(); ++seat) {
        value +=
            held_news * advance(std::max(held_[seat].stamp, marks.stable), marks.held[seat], newest_parcel);
    }
    return value;
}

MarkList MarkSharing::choose(const Origin& origin, const Report& report, std::optional<Stamp> base,
                             std::size_t room_bits) {
    const Marks& marks = order_.marks();
    MarkList list{.base = base};
    list.sources.resize(marks.sources.size());
    list.held.resize(marks.held.size());

    struct Candidate {
        float priority;
        bool is_source;
        std::uint8_t index;
    };
    boost::container::static_vector<Candidate, consoles_max + voters_max> candidates;
    const auto priority = [&](Sent sent, Stamp stamp, float share) {
        return share * (static_cast<float>(stamp - sent.stamp) +
                        repeat_priority * static_cast<float>(origin.slot - sent.slot));
    };
    for (Lane lane = 0; lane < marks.sources.size(); ++lane) {
        if (const Stamp clock = marks.sources[lane].clock;
            order_.lineup().lanes[lane] != no_node && clock >= base.value_or(0)) {
            candidates.push_back(
                {priority(sources_[lane], clock, clock <= marks.holding.through ? stale_source_priority : 1),
                 true, lane});
        }
    }
    for (Seat seat = 0; seat < marks.held.size(); ++seat) {
        const Stamp held = marks.held[seat];
        candidates.push_back(
            {priority(held_[seat], held, held < marks.stable ? stale_held_priority : 1), false, seat});
    }
    std::ranges::sort(candidates, std::greater{}, [](Candidate c) {
        return std::tuple{c.priority, c.is_source, c.index};
    });

    std::size_t used = empty_list_bits(list, report);
    const auto take_room = [&](std::size_t bits) {
        const bool fits = used + bits <= room_bits;
        used += fits ? bits : 0;
        return fits;
    };
    for (const auto [ignored, is_source, index] : candidates) {
        if (!is_source) {
            if (take_room(held_bits(report, marks.held[index]))) {
                list.held[index] = marks.held[index];
                held_[index] = {marks.held[index], origin.slot};
            }
        } else if (const auto before = base ? order_.count_at(index, *base) : 0) {
            const Mark mark{marks.sources[index].clock, marks.sources[index].count - *before};
            if (marks.sources[index].count >= *before && take_room(mark_bits(list, origin, mark))) {
                list.sources[index] = mark;
                sources_[index] = {mark.clock, origin.slot};
            }
        }
    }
    holding_parcels_ = marks.holding.parcels;
    spread(report, list, sent_share);
    return list;
}

void MarkSharing::reset() {
    sources_ = {};
    held_ = {};
}

}  // namespace emberline
