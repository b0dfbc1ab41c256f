#pragma once

#include "core/order/gossip_store.h"
#include "core/order/records.h"
#include "core/order/timers.h"

namespace emberline::ordering {

inline constexpr std::size_t skipped_messages_max = 1024;
inline constexpr std::size_t salvage_notices_max = 2 * skipped_messages_max;

// Closes a gap that is in every log, as when the relays' cards lose the seconds that the consoles had leapt
// over. Consoles keep the messages that they skip, and post them if their log stands still. Nothing here is
// trusted: a log takes the result only if it leads to the hash at the end of its gap.
class Salvage {
public:
    Salvage(NodeId self, WriteQueue& writes, const Records& records, GossipStore& gossip_store, OrderLog& log,
            Instant now);

    // These lie in the log at or before `through`. They join the write batch that saves the leap.
    void keep(std::vector<SkippedMessage> messages, LogIndex through);
    // False if the notice was of no use.
    bool hear(Instant now, const Notice& notice);
    // Call this whenever the log's tip may have moved.
    void follow_tip(Instant now);
    void step(Timers& timers);

private:
    using Rank = std::pair<Stamp, NodeId>;
    struct Kept {
        SkippedMessage skipped;
        LogIndex through = 0;
    };

    void release(std::optional<LogIndex> gap);
    void offer(Stamp from);
    bool post(const Notice& notice);
    void retire();
    [[nodiscard]] std::vector<SkippedMessage> posted_messages() const;

    NodeId self_;
    WriteQueue& writes_;
    GossipStore& gossip_store_;
    OrderLog& log_;
    std::map<Rank, Kept> kept_;
    std::vector<NoticeKey> posted_;
    LogIndex tip_;
    LogIndex gap_first_ = 0;
    Instant tip_moved_;
    Instant gap_moved_;
    Instant next_try_;
    bool has_offered_ = false;
    bool is_worth_a_try_ = false;
};

}  // namespace emberline::ordering
