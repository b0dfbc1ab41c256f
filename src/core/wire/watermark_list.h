// The source and voter watermarks in one frame. Whatever does not fit waits for its turn.
#pragma once

#include "core/replica/order_feed.h"
#include "core/wire/report.h"

namespace emberline {

// Source counts are sent as the messages since a base stamp, which a receiver adds to its own exact count
// there. One that cannot count that far yet skips the watermark, so no count is ever guessed.
enum class CountBase : std::uint8_t {
    commit_point,
    earlier,  // half a generation before it, which neighbours that lag a little can count to
    none,     // counts are whole
};

[[nodiscard]] std::optional<Stamp> base_stamp(CountBase base, const Report& report);

struct WatermarkList {
    CountBase base = CountBase::commit_point;
    boost::container::static_vector<std::optional<Watermark>, consoles_max> sources;  // by source index
    boost::container::static_vector<std::optional<Stamp>, voters_max> held;           // by voter index
};

// An empty list takes one bit.
void write_watermarks(BitWriter& out, const Origin& origin, const Report& report, const WatermarkList& list);
[[nodiscard]] WatermarkList read_watermarks(BitReader& in, const Origin& origin, const Report& report,
                                            const Membership& membership);

}  // namespace emberline
