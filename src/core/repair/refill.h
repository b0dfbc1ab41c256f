#pragma once

#include "core/repair/refill_server.h"

namespace emberline {

// Refills gaps in logs, ours and our neighbours': the messages between a fetcher and the servers around it.
class Refill {
public:
    Refill(LogFeed& log, Random& seeds)
        : fetcher_(log, seeds.split()), server_(log, fetcher_, seeds.split()) {}

    // Whatever kept our reports from being answered may be over.
    void on_healed(Instant now) { fetcher_.on_healed(now); }
    // Catches up with the log's gaps, after every event.
    void follow_log(Instant now);

    void hear_wants(Instant now, NodeId neighbour, BitReader& in);
    void hear_symbol(Instant now, NodeId neighbour, BitReader& in);
    void hear_rider(Instant now, NodeId neighbour, BitReader& in, LogIndex base);

    [[nodiscard]] std::optional<Instant> report_due() const { return fetcher_.report_due(); }

    void compose_wants(Instant now, BitWriter& out);
    [[nodiscard]] bool owes_symbol(Instant now) { return server_.has_offer(now); }
    void compose_symbol(Instant now, BitWriter& out);
    // Writes as much of our wants as fits in `room_bits`, which is 1 at least.
    void write_rider(Instant now, BitWriter& out, LogIndex base, std::size_t room_bits);

private:
    void take_wants(Instant now, NodeId neighbour, BitReader& in, LogIndex base);

    RefillFetcher fetcher_;
    RefillServer server_;
};

}  // namespace emberline
