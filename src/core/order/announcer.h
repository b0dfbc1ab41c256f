#pragma once

#include "core/order/common.h"
#include "core/order/timers.h"

namespace emberline::ordering {

// Turns what a quorum has accepted into the view's decision. One that drops a source voids messages that are
// still on that source's disk. Were it used, and then lost with the relays' last seconds in a power cut,
// testimony would bring those messages back. So a console saves it first.
class Announcer {
public:
    Announcer(const Common& common, Role role) : common_(common), role_(role) {}

    void start_view();
    void step(Timers& timers);
    [[nodiscard]] bool has_finished_write() const { return write_ && common_.records.is_durable(*write_); }

private:
    const Common& common_;
    Role role_;
    std::optional<WriteId> write_;
    ConditionTimer unannounced_;
};

}  // namespace emberline::ordering
