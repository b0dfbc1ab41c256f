#pragma once

#include "core/port/config.h"
#include "core/replica/gossip_store.h"
#include "core/replica/order/order_feed.h"
#include "core/replica/order/records.h"
#include "core/replica/order/timers.h"

namespace emberline::ordering {

// How wide the field is: the most hops that any node measures to a voter or console. Those that measure most
// say so in a notice, and every node saves it. It rises at once, and falls only slowly, by each node's own
// clock. A field of the usual width has no such notice.
class Width {
public:
    static constexpr NoticeKey key{Topic::go_on, no_node, (std::uint64_t{1} << 32U) + 1};  // of no view

    Width(const NodeConfig& config, GossipStore& gossip_store, RecordKeeper& records, SavedWidth saved,
          Instant now);

    // After either returns true, step() has work.
    bool hear(const Notice& notice);
    bool measure(Farthest farthest, bool is_founded);
    void step(Timers& timers);

    [[nodiscard]] int hops() const;  // the usual width at least
    // How much longer a flood takes to cross the field than one of the usual width.
    [[nodiscard]] Duration stretch() const { return stretch_; }
    // The same, but until the width is known, as if all nodes stood in one line.
    [[nodiscard]] Duration stretch_at_most() const;
    // Or as if it were twice what is measured so far, since any two places are joined through a voter.
    [[nodiscard]] Duration likely_stretch() const;

private:
    using Steps = std::uint64_t;

    void tell(std::uint64_t serial, Steps steps);
    void set(Steps steps);

    const NodeConfig& config_;
    GossipStore& gossip_store_;
    RecordKeeper& records_;
    Steps steps_ = 0;
    Steps measured_ = 0;
    bool has_all_voters_ = false;
    SavedWidth saved_;
    Duration stretch_{};
    std::uint64_t version_ = 0;  // of the notice
    bool has_news_ = false;
    Instant told_at_;
    Instant confirmed_at_;
    Instant known_at_;
};

}  // namespace emberline::ordering
