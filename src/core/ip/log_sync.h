#pragma once

#include "core/ip/flow.h"
#include "core/transport/sync/proxy_fetcher.h"
#include "core/transport/transport.h"

namespace emberline::ip {

// Catches up from one peer, and lets it catch up: by a checkpoint, and then by the entries of the gap.
// It shares the radio's errands, so an entry passes any row of nodes that lack it, whatever joins them.
class LogSync {
public:
    LogSync(OrderFeed& order, LogFeed& log, Transport& radio, NodeId peer)
        : order_(order), log_(log), radio_(radio), peer_(peer) {}

    void hear(Instant now, const Packet& packet, const Flow& flow);
    // Nothing if it has nothing to ask for now. Of all peers, the one with the earliest gets the turn.
    [[nodiscard]] std::optional<Instant> waits_since(Instant now);
    void write(Instant now, Packet& packet, const Flow& flow, bool has_turn);
    [[nodiscard]] bool is_fetching() const { return gap_at_asking_.has_value(); }
    void stop_fetching() { gap_at_asking_.reset(); }

private:
    using Progress = std::pair<ViewNumber, std::uint64_t>;

    [[nodiscard]] Progress progress() const {
        return {order_.membership().number, order_.watermarks().commit_point.messages};
    }
    void watch_lead(Instant now, Progress theirs, Duration patience);
    void take_entries(Instant now, const Packet& packet);
    [[nodiscard]] LogFeed& with_errands(Instant now);
    [[nodiscard]] std::optional<IndexRange> lack(Instant now, bool of_errand);
    [[nodiscard]] std::optional<IndexRange> lack_within_tip(Instant now, bool of_errand);
    void ask(Instant now, Packet& packet);
    void serve(Instant now, Packet& packet, std::size_t room);

    OrderFeed& order_;
    LogFeed& log_;
    Transport& radio_;
    NodeId peer_;

    Progress own_;
    std::optional<Instant> behind_since_;  // and has not moved
    unsigned checkpoints_asked_ = 0;       // since
    bool wants_checkpoint_ = false;
    bool owes_checkpoint_ = false;

    LogIndex their_tip_ = 0;
    std::optional<IndexRange> gap_at_asking_;
    bool asked_for_errand_ = false;  // last time
    unsigned fruitful_in_a_row_ = 0;
    Instant fetches_from_ = Instant::min();
    std::optional<IndexRange> owed_;
};

}  // namespace emberline::ip
