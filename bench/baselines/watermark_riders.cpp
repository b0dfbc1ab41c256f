#include "baselines/watermark_riders.h"

#include <numeric>

#include "baselines/stamp_codec.h"

namespace emberline::baseline {

namespace {

constexpr unsigned count_order = 6;
constexpr unsigned tally_order = 10;

// Source indexes and voter indexes in one row, so that they compete for room.
Stamp clock_in(const Watermarks& watermarks, std::size_t row) {
    const std::size_t source_indexes = watermarks.sources.size();
    return row < source_indexes ? watermarks.sources[row].clock : watermarks.held[row - source_indexes];
}

std::size_t row_bits(const Watermarks& watermarks, std::size_t row, Stamp frame_time) {
    return stamp_bits(clock_in(watermarks, row), frame_time) +
           (row < watermarks.sources.size() ? number_bits(watermarks.sources[row].count, count_order) : 0);
}

}  // namespace

void WatermarkRiders::write(BitWriter& out, Stamp frame_time, std::size_t room_bits) {
    const Watermarks& watermarks = order_.watermarks();
    const std::size_t rows = watermarks.sources.size() + watermarks.held.size();
    std::size_t used = 1 + rows + stamp_bits(watermarks.holding.through, frame_time) +
                       number_bits(watermarks.holding.messages, tally_order);
    out.flag(used <= room_bits);
    if (used > room_bits) {
        return;
    }
    write_stamp(out, watermarks.holding.through, frame_time);
    out.number(watermarks.holding.messages, tally_order);

    last_sent_.resize(rows);
    std::vector<std::size_t> by_news(rows);
    std::iota(by_news.begin(), by_news.end(), 0);
    std::ranges::sort(by_news, {}, [&](std::size_t row) {
        return std::pair{last_sent_[row] - clock_in(watermarks, row), row};
    });
    std::vector<bool> rides(rows);
    for (const std::size_t row : by_news) {
        if (const std::size_t bits = row_bits(watermarks, row, frame_time); used + bits <= room_bits) {
            used += bits;
            rides[row] = true;
            last_sent_[row] = clock_in(watermarks, row);
        }
    }
    for (std::size_t row = 0; row < rows; ++row) {
        out.flag(rides[row]);
        if (rides[row]) {
            write_stamp(out, clock_in(watermarks, row), frame_time);
            if (row < watermarks.sources.size()) {
                out.number(watermarks.sources[row].count, count_order);
            }
        }
    }
}

bool WatermarkRiders::hear(BitReader& in, Stamp frame_time, Stamp newest) {
    if (!in.flag()) {
        return false;
    }
    const Tally holding{read_stamp(in, frame_time), in.number(tally_order)};
    if (in.ok()) {
        order_.hear_tally(holding);
    }
    const Watermarks& watermarks = order_.watermarks();
    const std::size_t source_indexes = watermarks.sources.size();
    bool differed = false;
    for (std::size_t row = 0; row < source_indexes + watermarks.held.size(); ++row) {
        if (!in.flag()) {
            continue;
        }
        const Watermark watermark{read_stamp(in, frame_time),
                                  row < source_indexes ? in.number(count_order) : 0};
        if (!in.ok()) {
            break;
        }
        differed |= std::min(watermark.clock, newest) != std::min(clock_in(watermarks, row), newest);
        if (row < source_indexes) {
            order_.hear_watermark(static_cast<SourceIndex>(row), watermark);
        } else {
            order_.hear_held(static_cast<VoterIndex>(row - source_indexes), watermark.clock);
        }
    }
    return differed;
}

}  // namespace emberline::baseline
