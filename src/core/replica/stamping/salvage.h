#pragma once

#include "core/replica/gossip_store.h"
#include "core/replica/stamping/salvage_parts.h"
#include "core/replica/view/records.h"
#include "core/replica/view/timers.h"

namespace emberline::ordering {

// A console drops none of its own messages, since no other disk may have them. With this many kept, which is
// nine minutes of the peak rate, it stamps no more commands until its log has been refilled.
inline constexpr std::size_t skipped_messages_max = 16'384;
inline constexpr std::size_t others_skipped_messages_max = 1024;
inline constexpr std::size_t salvage_page_notices = 64;
inline constexpr std::size_t salvage_notices_max = consoles_max * salvage_page_notices;

// Closes a gap that is in every log, as when the relays' cards lose the seconds that the consoles had leapt
// over. Consoles keep the messages that they skip, and post them, page after page, if their log stands still.
// Nothing here is trusted: a log takes the result only if it leads to the hash at the end of its gap.
class Salvage {
public:
    Salvage(NodeId self, WriteQueue& writes, const Records& records, GossipStore& gossip_store, OrderLog& log,
            Instant now);

    // These lie in the log at or before `through`. They join the write batch that saves the leap.
    void keep(std::vector<SkippedMessage> messages, LogIndex through);
    [[nodiscard]] bool is_full() const { return kept_.size() >= skipped_messages_max; }
    // False if the notice was of no use.
    bool hear(Instant now, const Notice& notice);
    // Call this whenever the log's tip may have moved.
    void follow_tip(Instant now);
    void step(Timers& timers);
    // What it has kept is of a history that this node leaves.
    void forget();

private:
    using Rank = std::pair<Stamp, NodeId>;
    struct Kept {
        SkippedMessage skipped;
        LogIndex through = 0;
    };

    void release(std::optional<LogIndex> gap);
    void follow_gap(Instant now, LogIndex gap);
    void turn_page(Instant now);
    bool post(const Notice& notice);
    void retire();
    [[nodiscard]] std::vector<SkippedMessage> known_messages() const;

    NodeId self_;
    WriteQueue& writes_;
    GossipStore& gossip_store_;
    OrderLog& log_;
    std::map<Rank, Kept> kept_;
    SalvageParts heard_;  // from all pages so far
    std::vector<NoticeKey> posted_;
    LogIndex tip_;
    LogIndex gap_first_ = 0;
    Instant tip_moved_;
    Instant gap_moved_;
    Instant next_try_;
    Stamp gap_from_ = 0;  // no entry in it has an earlier stamp
    Rank next_page_;
    Instant next_turn_;
    std::optional<unsigned> turns_;  // none until it has offered
    bool is_worth_a_try_ = false;
};

}  // namespace emberline::ordering
