#pragma once

#include "core/port/config.h"
#include "core/replica/gossip_store.h"
#include "core/replica/order_feed.h"
#include "core/replica/view/records.h"
#include "core/replica/view/timers.h"

namespace emberline::ordering {

// How wide the field is: the most hops that any node measures to a voter or console, or that a promise has
// come. Routes take minutes to show it. A promise's flood takes seconds, and tells of ever more hops while it
// runs, so a wait for testimony cannot end before it has. Those that measure most say so in a notice, and
// every node saves it. It rises at once, and falls only slowly, by each node's own clock. A field of the
// usual width has no such notice.
class Width {
public:
    static constexpr NoticeKey key{Topic::go_on, no_node, (std::uint64_t{1} << 32U) + 1};  // of no view

    Width(const NodeConfig& config, GossipStore& gossip_store, RecordKeeper& records,
          std::uint64_t saved_steps, Instant now);

    // After any of these returns true, step() has work.
    bool hear(const Notice& notice);
    bool measure(std::size_t hops);
    bool raise_to(std::size_t hops);  // once, so it fades unless it is measured too
    void step(Timers& timers);

    [[nodiscard]] std::uint64_t saved() const { return steps_; }
    [[nodiscard]] int hops() const;  // the usual width at least
    // How much longer a flood takes to cross the field than one of the usual width.
    [[nodiscard]] Duration stretch() const { return stretch_; }

private:
    using Steps = std::uint64_t;

    void tell(std::uint64_t serial, Steps steps);
    [[nodiscard]] Steps steps_for(std::size_t hops) const;
    void set(Steps steps);

    const NodeConfig& config_;
    GossipStore& gossip_store_;
    RecordKeeper& records_;
    Steps steps_ = 0;
    Steps measured_ = 0;
    Duration stretch_{};
    std::uint64_t version_ = 0;  // of the notice
    bool has_news_ = false;
    Instant told_at_;
    Instant confirmed_at_;
};

}  // namespace emberline::ordering
