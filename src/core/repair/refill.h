#pragma once

#include "core/repair/booking.h"
#include "core/repair/refill_server.h"

namespace emberline {

// Refills gaps in logs, ours and our neighbours': the messages between a fetcher and the servers around it.
class Refill {
public:
    Refill(NodeId self, LogFeed& log, Random& seeds)
        : fetcher_(log, seeds.split()), server_(log, fetcher_, seeds.split()), booking_(self) {}

    // Whatever kept our reports from being answered may be over.
    void on_healed(Instant now) { fetcher_.on_healed(now); }
    // Catches up with the log's gaps, after every event.
    void follow_log(Instant now);

    void hear_wants(Instant now, NodeId neighbour, BitReader& in);
    void hear_symbol(Instant now, NodeId neighbour, BitReader& in);
    void hear_rider(Instant now, NodeId neighbour, BitReader& in, LogIndex base);

    [[nodiscard]] std::optional<Instant> report_due() const { return fetcher_.report_due(); }

    void set_room(bool has_room) { has_room_ = has_room; }
    [[nodiscard]] bool speaks_in_booking(Instant now) const;
    [[nodiscard]] SlotUse use_of(Instant now, Stamp slot);

    void compose_wants(Instant now, BitWriter& out);
    [[nodiscard]] bool owes_symbol(Instant now) { return server_.has_offer(now); }
    [[nodiscard]] Urgency urgency(Instant now);
    void compose_symbol(Instant now, BitWriter& out);
    // Writes as much of our wants as fits in `room_bits`, which is 1 at least.
    void write_rider(Instant now, BitWriter& out, LogIndex base, std::size_t room_bits);

private:
    [[nodiscard]] bool wants_booking(Instant now) const;
    void take_wants(Instant now, NodeId neighbour, BitReader& in, LogIndex base);

    RefillFetcher fetcher_;
    RefillServer server_;
    Booking booking_;
    bool has_room_ = false;
};

}  // namespace emberline
