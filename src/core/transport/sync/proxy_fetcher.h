#pragma once

#include <map>

#include "core/port/caps.h"
#include "core/transport/sync/wants.h"

namespace emberline {

inline constexpr std::size_t errand_entries_max = 2 * refill_window;

// The log as refill sees it. A node fills its own gaps from their start, and one with a full card or a late
// start not at all, so a neighbour with no other way to the mesh could wait for hours, or for ever. When such
// a neighbour gets nowhere, this node fetches what it lacks first, and keeps that in memory to pass on.
// Nothing here is checked: the neighbour does that, as with any refill.
// Two logs may also each hold in doubt what the other lacks. So one whose refill stands asks by turns for the
// entry that ends its doubt.
class ProxyFetcher final : public LogFeed {
public:
    ProxyFetcher(LogFeed& log, const Caps& caps) : log_(log), stuck_max_(caps.refill_clients) {}

    // A neighbour that `hears_few` is unlikely to have another server.
    void hear_wants(Instant now, NodeId neighbour, const Wants& wants, bool hears_few = false);
    // A peer on an IP link has asked for these.
    void hear_peer(Instant now, NodeId peer, IndexRange want);
    // What an errand still lacks, unless it is for that peer. A proof comes before it.
    [[nodiscard]] std::optional<IndexRange> errand_to(NodeId peer) const;
    // A neighbour has fallen behind, and is hardly heard over this node's own refill. Now and then, that
    // pauses.
    void give_way(Instant now);
    void forget_entries() { carried_.clear(); }
    // Call it after every event. True if it let entries go.
    bool step(Instant now);
    [[nodiscard]] std::optional<Instant> deadline() const { return pauses_until_; }
    // Whether first_gap() is a neighbour's, and that one is about to deliver again.
    [[nodiscard]] bool is_brief() const { return errand_ && errand_->is_brief && !own_gap_comes_first(); }

    [[nodiscard]] std::optional<IndexRange> first_gap() const override;
    [[nodiscard]] bool has_entry(LogIndex index) const override;
    [[nodiscard]] std::optional<Bytes> packed_entry(LogIndex index) override;
    [[nodiscard]] std::optional<Bytes> presumed_entry(LogIndex index) override;
    [[nodiscard]] unsigned doubts() const override { return log_.doubts(); }
    void hear_entry(LogIndex index, ByteView packed) override;
    [[nodiscard]] LogPosition tip() const override { return log_.tip(); }
    Match hear_tip(NodeId neighbour, LogPosition theirs) override { return log_.hear_tip(neighbour, theirs); }

private:
    struct Stuck {
        LogIndex at = 0;
        Instant since;
    };
    struct ProxyFetch {
        NodeId client{};
        IndexRange range;
        bool is_brief = false;
        Instant moved;  // when it began, or last got further
    };

    void take_turns(Instant now);
    [[nodiscard]] std::optional<IndexRange> proof_due() const;
    [[nodiscard]] bool own_gap_comes_first() const;
    [[nodiscard]] bool comes_soon(LogIndex index) const;
    [[nodiscard]] bool carries(LogIndex index) const;
    // From the first entry of these that this node lacks, unless its own refill is about to bring that.
    [[nodiscard]] std::optional<IndexRange> lacking_of(IndexRange range) const;
    [[nodiscard]] Duration time_stuck(Instant now, NodeId neighbour, LogIndex at);

    LogFeed& log_;
    std::size_t stuck_max_;
    std::map<NodeId, Stuck> stuck_;
    std::optional<Stuck> own_stuck_;  // while a proof is wanted
    bool is_proofs_turn_ = false;
    std::optional<ProxyFetch> errand_;
    std::optional<Instant> pauses_until_;  // its own refill, which would fill the air
    Instant next_way_ = Instant::min();
    std::map<LogIndex, Bytes> carried_;
    Instant last_errand_;  // when one was last under way
    Instant rests_until_ = Instant::min();
};

}  // namespace emberline
