#include "core/repair/refill.h"

#include "core/repair/message_kind.h"
#include "core/repair/repair.h"

namespace emberline {

namespace {

constexpr unsigned block_order = 8;
// A smaller gap is closed before a booking would pay, and does not justify slowing live traffic.
constexpr int booking_entries_min = 24;

// A refill longer than this lasts too long to go before live traffic: the region would fall behind again.
constexpr int sprint_entries_max = 64;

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
    const NodeId host = in.flag() ? static_cast<NodeId>(in.bits(node_id_bits)) : no_node;
    take_wants(now, neighbour, in, 0);
    if (in.ok()) {
        booking_.hear(now, neighbour, host);
    }
}

bool Refill::wants_booking(Instant now) const {
    if (!booking_.has_host(now) || fetcher_.has_company(now)) {
        return false;
    }
    return booking_.is_client(now) ? fetcher_.gap_entries() > 0
                                   : !booking_.stands(now) && fetcher_.gap_entries() >= booking_entries_min;
}

bool Refill::speaks_in_booking(Instant now) const {
    return booking_.is_client(now) || booking_.is_host(now) || wants_booking(now);
}

SlotUse Refill::use_of(Instant now, Stamp slot) {
    if (!booking_.stands(now) && wants_booking(now)) {
        booking_.renew(now, true);
    }
    // A node that was deaf cannot know the load, so its neighbours judge for themselves.
    if (!has_room_ && !booking_.is_client(now)) {
        return SlotUse::as_usual;
    }
    const SlotUse use = booking_.use_of(now, slot);
    if (use != SlotUse::repair || !booking_.is_host(now)) {
        return use;
    }
    // The slot is good for nothing else, and the reports that would tell what was lost may be lost too.
    if (!server_.has_offer(now)) {
        server_.doubt(booking_.client());
    }
    return server_.has_offer(now) ? use : SlotUse::as_usual;
}

Urgency Refill::urgency(Instant now) {
    if (!server_.has_offer(now)) {
        return Urgency::none;
    }
    // The slots that a booking leaves are for live traffic.
    if (booking_.stands(now) && has_room_) {
        return Urgency::spare;
    }
    return has_room_ && fetcher_.gap_entries() <= sprint_entries_max ? Urgency::pressing
                                                                     : Urgency::background;
}

void Refill::compose_wants(Instant now, BitWriter& out) {
    write_kind(out, MessageKind::wants);
    const NodeId host = booking_.renew(now, wants_booking(now));
    out.flag(host != no_node);
    if (host != no_node) {
        out.bits(static_cast<std::uint64_t>(host), node_id_bits);
    }
    write_wants(out, fetcher_.wants(), 0);
    fetcher_.on_reported(now);
}

void Refill::hear_rider(Instant now, NodeId neighbour, BitReader& in, LogIndex base) {
    if (!in.flag()) {
        return;
    }
    const bool can_host = in.flag();
    take_wants(now, neighbour, in, base);
    if (can_host && in.ok()) {
        booking_.hear_server(now, neighbour);
    }
}

void Refill::write_rider(Instant now, BitWriter& out, LogIndex base, std::size_t room_bits) {
    Wants wants = fetcher_.wants();
    const auto fits = [&] {
        BitWriter trial;
        write_wants(trial, wants, base);
        return 2 + trial.bit_count() <= room_bits;
    };
    while (wants.blocks.size() > 1 && !fits()) {
        wants.drop_last_block();
    }
    const bool rides = fits();
    out.flag(rides);
    if (rides) {
        out.flag(has_room_ &&
                 (wants.blocks.empty() || (base > 0 && wants.range.first > base + block_entries)));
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
