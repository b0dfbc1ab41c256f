#pragma once

#include "core/replica/timeline/common.h"

namespace emberline::ordering {

// Turns what a quorum has accepted into the view's decision. That may void messages which are still on their
// source's disk. Were it used, and then lost with the relays' last seconds in a power cut, testimony would
// bring them back. So consoles save each proposal while the voters do, and one of them must have done so.
class Announcer {
public:
    Announcer(const Common& common, Role role) : common_(common), role_(role) {}

    void start_view();
    void step(Timers& timers);
    [[nodiscard]] bool has_finished_write() const { return write_ && common_.records.is_durable(*write_); }

private:
    void save_proposal();
    [[nodiscard]] bool are_orders_settled(Timers& timers, const Decision& decision) const;

    const Common& common_;
    Role role_;
    Ballot saved_;
    std::optional<WriteId> write_;
    ConditionTimer unannounced_;
    std::map<NodeId, Instant> added_at_;  // when this boot learnt of each console that an order added
};

}  // namespace emberline::ordering
