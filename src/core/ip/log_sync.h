#pragma once

#include "core/ip/flow.h"

namespace emberline::ip {

// Catches up from one peer, and lets it catch up: by a checkpoint, and then by the entries of the gap.
class LogSync {
public:
    LogSync(OrderFeed& order, LogFeed& log) : order_(order), log_(log) {}

    void hear(Instant now, const Packet& packet, const Flow& flow);
    // `may_fetch`: no other peer is sending entries.
    void write(Instant now, Packet& packet, const Flow& flow, bool may_fetch);
    [[nodiscard]] bool is_fetching() const { return gap_at_asking_.has_value(); }
    void stop_fetching() { gap_at_asking_.reset(); }

private:
    using Progress = std::pair<ViewNumber, std::uint64_t>;

    [[nodiscard]] Progress progress() const {
        return {order_.membership().number, order_.watermarks().commit_point.messages};
    }
    void watch_lead(Instant now, Progress theirs, Duration patience);
    void take_entries(Instant now, const Packet& packet);
    void serve(Packet& packet, std::size_t room);

    OrderFeed& order_;
    LogFeed& log_;

    Progress own_;
    std::optional<Instant> behind_since_;  // and has not moved
    unsigned checkpoints_asked_ = 0;       // since
    bool wants_checkpoint_ = false;
    bool owes_checkpoint_ = false;

    bool is_apart_ = false;
    LogIndex their_tip_ = 0;
    std::optional<IndexRange> gap_at_asking_;
    Instant fetches_from_ = Instant::min();
    std::optional<IndexRange> owed_;
};

}  // namespace emberline::ip
