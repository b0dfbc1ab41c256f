// The source and voter marks in one frame. Whatever does not fit waits for its turn.
#pragma once

#include "core/order/order_feed.h"
#include "core/wire/report.h"

namespace emberline {

// Source counts are sent as the parcels since a base stamp, which a receiver adds to its own exact count
// there. One that cannot count that far yet skips the mark, so no count is ever guessed. Without a base,
// counts are whole.
struct MarkList {
    std::optional<Stamp> base;
    boost::container::static_vector<std::optional<Mark>, consoles_max> sources;  // by lane
    boost::container::static_vector<std::optional<Stamp>, voters_max> held;      // by seat
};

// A list costs its empty size plus that of each mark.
[[nodiscard]] std::size_t empty_list_bits(const MarkList& list, const Report& report);
[[nodiscard]] std::size_t mark_bits(const MarkList& list, const Origin& origin, Mark mark);
[[nodiscard]] std::size_t held_bits(const Report& report, Stamp held);

void write_marks(BitWriter& out, const Origin& origin, const Report& report, const MarkList& list);
[[nodiscard]] MarkList read_marks(BitReader& in, const Origin& origin, const Report& report,
                                  const Lineup& lineup);

}  // namespace emberline
