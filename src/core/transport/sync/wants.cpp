#include "core/transport/sync/wants.h"

#include "core/wire/ranged.h"

namespace emberline {

namespace {

constexpr std::size_t claims = static_cast<std::size_t>(RefillClaim::brief) + 1;
constexpr unsigned distance_order = 5;
constexpr unsigned span_bits = std::bit_width(wanted_blocks_max * block_entries - 1);
constexpr unsigned deficit_bits = std::bit_width(block_entries - 1);

// Most blocks of a report have had no symbol yet, and then take one bit.
BlockWant untouched(BlockNumber block, IndexRange range) {
    return {.deficit = columns_in(block, range).count()};
}

}  // namespace

void Wants::drop_last_block() {
    blocks.pop_back();
    range.last = index_of(block_of(range.last), 0) - 1;
}

void write_wants(BitWriter& out, const Wants& wants, LogIndex base) {
    out.flag(!wants.blocks.empty());
    if (wants.blocks.empty()) {
        return;
    }
    write_choice(out, static_cast<std::size_t>(wants.claim), claims);
    out.signed_number(static_cast<std::int64_t>(wants.range.first - base), distance_order);
    out.bits(wants.range.last - wants.range.first, span_bits);
    for (BlockNumber block = wants.first_block(); const BlockWant& want : wants.blocks) {
        const bool touched = want != untouched(block++, wants.range);
        out.flag(touched);
        if (touched) {
            const Layer layer = want.deficit > 0 ? want.layer : 0;  // a finished block is in none
            out.number(layer);
            // A later layer always lacks something, and a touched first layer never lacks everything.
            out.bits(want.deficit - (layer > 0 ? 1 : 0), deficit_bits);
        }
    }
}

Wants read_wants(BitReader& in, LogIndex base) {
    Wants wants;
    if (!in.flag()) {
        return wants;
    }
    wants.claim = static_cast<RefillClaim>(read_choice(in, claims));
    wants.range.first = base + static_cast<LogIndex>(in.signed_number(distance_order));
    wants.range.last = wants.range.first + in.bits(span_bits);
    if (wants.range.first > refill_index_max) {
        in.fail();
        return {};
    }
    for (BlockNumber block = wants.first_block(); block <= block_of(wants.range.last); ++block) {
        BlockWant& want = wants.blocks.emplace_back(untouched(block, wants.range));
        if (in.flag()) {
            want.layer = static_cast<Layer>(in.number_up_to(layer_max));
            want.deficit = in.bits(deficit_bits) + (want.layer > 0 ? 1 : 0);
        }
    }
    return wants;
}

}  // namespace emberline
