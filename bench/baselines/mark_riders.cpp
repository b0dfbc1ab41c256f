#include "baselines/mark_riders.h"

#include <numeric>

#include "baselines/stamp_codec.h"

namespace emberline::baseline {

namespace {

constexpr unsigned count_order = 6;
constexpr unsigned tally_order = 10;

// Lanes and seats in one row, so that they compete for room.
Stamp clock_in(const Marks& marks, std::size_t row) {
    const std::size_t lanes = marks.sources.size();
    return row < lanes ? marks.sources[row].clock : marks.held[row - lanes];
}

std::size_t row_bits(const Marks& marks, std::size_t row, Stamp frame_time) {
    return stamp_bits(clock_in(marks, row), frame_time) +
           (row < marks.sources.size() ? number_bits(marks.sources[row].count, count_order) : 0);
}

}  // namespace

void MarkRiders::write(BitWriter& out, Stamp frame_time, std::size_t room_bits) {
    const Marks& marks = order_.marks();
    const std::size_t rows = marks.sources.size() + marks.held.size();
    std::size_t used = 1 + rows + stamp_bits(marks.holding.through, frame_time) +
                       number_bits(marks.holding.parcels, tally_order);
    out.flag(used <= room_bits);
    if (used > room_bits) {
        return;
    }
    write_stamp(out, marks.holding.through, frame_time);
    out.number(marks.holding.parcels, tally_order);

    last_sent_.resize(rows);
    std::vector<std::size_t> by_news(rows);
    std::iota(by_news.begin(), by_news.end(), 0);
    std::ranges::sort(by_news, {}, [&](std::size_t row) {
        return std::pair{last_sent_[row] - clock_in(marks, row), row};
    });
    std::vector<bool> rides(rows);
    for (const std::size_t row : by_news) {
        if (const std::size_t bits = row_bits(marks, row, frame_time); used + bits <= room_bits) {
            used += bits;
            rides[row] = true;
            last_sent_[row] = clock_in(marks, row);
        }
    }
    for (std::size_t row = 0; row < rows; ++row) {
        out.flag(rides[row]);
        if (rides[row]) {
            write_stamp(out, clock_in(marks, row), frame_time);
            if (row < marks.sources.size()) {
                out.number(marks.sources[row].count, count_order);
            }
        }
    }
}

bool MarkRiders::hear(BitReader& in, Stamp frame_time, Stamp newest) {
    if (!in.flag()) {
        return false;
    }
    const Tally holding{read_stamp(in, frame_time), in.number(tally_order)};
    if (in.ok()) {
        order_.hear_tally(holding);
    }
    const Marks& marks = order_.marks();
    const std::size_t lanes = marks.sources.size();
    bool differed = false;
    for (std::size_t row = 0; row < lanes + marks.held.size(); ++row) {
        if (!in.flag()) {
            continue;
        }
        const Mark mark{read_stamp(in, frame_time), row < lanes ? in.number(count_order) : 0};
        if (!in.ok()) {
            break;
        }
        differed |= std::min(mark.clock, newest) != std::min(clock_in(marks, row), newest);
        if (row < lanes) {
            order_.hear_mark(static_cast<Lane>(row), mark);
        } else {
            order_.hear_held(static_cast<Seat>(row - lanes), mark.clock);
        }
    }
    return differed;
}

}  // namespace emberline::baseline
