// The source and voter watermarks in one frame. Whatever does not fit waits for its turn.
#pragma once

#include "core/order/order_feed.h"
#include "core/wire/report.h"

namespace emberline {

// Source counts are sent as the messages since a base stamp, which a receiver adds to its own exact count
// there. One that cannot count that far yet skips the watermark, so no count is ever guessed. Without a base,
// counts are whole.
struct WatermarkList {
    std::optional<Stamp> base;
    boost::container::static_vector<std::optional<Watermark>, consoles_max> sources;  // by source index
    boost::container::static_vector<std::optional<Stamp>, voters_max> held;           // by voter index
};

// A list costs its empty size plus that of each watermark.
[[nodiscard]] std::size_t empty_list_bits(const WatermarkList& list, const Report& report);
[[nodiscard]] std::size_t watermark_bits(const WatermarkList& list, const Origin& origin,
                                         const Report& report, Watermark watermark);
[[nodiscard]] std::size_t held_bits(const Origin& origin, const Report& report, Stamp held);

void write_watermarks(BitWriter& out, const Origin& origin, const Report& report, const WatermarkList& list);
[[nodiscard]] WatermarkList read_watermarks(BitReader& in, const Origin& origin, const Report& report,
                                            const Membership& membership);

}  // namespace emberline
