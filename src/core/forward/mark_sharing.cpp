#include "core/forward/mark_sharing.h"

namespace emberline {

namespace {

// A mark that has not moved is still worth repeating, since a third of its hearers missed it.
constexpr float repeat_priority = 0.3F;
// One that is behind what the report proves matters only for telling who is alive.
constexpr float stale_source_priority = 0.02F;
constexpr float stale_held_priority = 0.3F;

}  // namespace

void MarkSharing::hear(const Report& report, const MarkList& list) {
    lead_.hear(report, list);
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
    lead_.expect_mine_heard(report, list);
    return list;
}

void MarkSharing::reset() {
    sources_ = {};
    held_ = {};
    lead_ = {};
}

}  // namespace emberline
