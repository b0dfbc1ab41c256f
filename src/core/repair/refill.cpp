#include "core/repair/refill.h"

#include "core/repair/message_kind.h"
#include "core/repair/repair.h"

namespace emberline {

namespace {

constexpr unsigned block_order = 8;

}  // namespace

void Refill::follow_log(Instant now) {
    if (fetcher_.follow_log(now)) {
        server_.reconsider();
    }
}

void Refill::take_wants(Instant now, NodeId neighbour, BitReader& in, LogIndex base) {
    if (const Wants wants = read_wants(in, base); in.ok()) {
        server_.hear_wants(now, neighbour, wants);
        fetcher_.hear_wants(now, wants);
    }
}

void Refill::hear_wants(Instant now, NodeId neighbour, BitReader& in) {
    take_wants(now, neighbour, in, 0);
}

void Refill::compose_wants(Instant now, BitWriter& out) {
    write_kind(out, MessageKind::wants);
    write_wants(out, fetcher_.wants(), 0);
    fetcher_.on_reported(now);
}

void Refill::hear_rider(Instant now, NodeId neighbour, BitReader& in, LogIndex base) {
    if (in.flag()) {
        take_wants(now, neighbour, in, base);
    }
}

void Refill::write_rider(Instant now, BitWriter& out, LogIndex base, std::size_t room_bits) {
    Wants wants = fetcher_.wants();
    const auto fits = [&] {
        BitWriter trial;
        write_wants(trial, wants, base);
        return 1 + trial.bit_count() <= room_bits;
    };
    while (wants.blocks.size() > 1 && !fits()) {
        wants.drop_last_block();
    }
    const bool rides = fits();
    out.flag(rides);
    if (rides) {
        write_wants(out, wants, base);
        fetcher_.on_reported(now);
    }
}

void Refill::hear_symbol(Instant now, NodeId neighbour, BitReader& in) {
    const BlockNumber block = in.number_up_to(block_of(refill_index_max), block_order);
    const auto layer = static_cast<Layer>(in.number_up_to(layer_max));
    hear_rider(now, neighbour, in, index_of(block, 0));
    Combination symbol = read_symbol(in, refill_shape);
    if (!in.ok()) {
        return;
    }
    if (fetcher_.hear_symbol(now, block, layer, std::move(symbol))) {
        server_.reconsider();
    } else {
        server_.overhear(neighbour, block, layer);
    }
}

void Refill::compose_symbol(Instant now, BitWriter& out) {
    const RefillSymbol symbol = server_.take_symbol();
    const std::size_t end_bit = message_end_bit(out);
    write_kind(out, MessageKind::refill_symbol);
    out.number(symbol.block, block_order);
    out.number(symbol.layer);
    write_rider(now, out, index_of(symbol.block, 0),
                end_bit - out.bit_count() - symbol_bits(symbol.combination, refill_shape));
    write_symbol(out, symbol.combination, refill_shape);
}

}  // namespace emberline
