#pragma once

#include "core/order/common.h"
#include "core/order/order_status.h"

namespace emberline::ordering {

// Works out why delivery waits. Nothing in the protocol depends on it.
class Diagnosis {
public:
    Diagnosis(const Common& common, Instant now) : common_(common), waiting_since_(now) {}

    // How long the transport may hold watermarks back on purpose.
    void set_delay(Duration delay) { delay_ = delay; }
    void update(Instant now);
    [[nodiscard]] OrderStatus status(Instant now, SourceState admission) const;

private:
    [[nodiscard]] bool is_waiting() const;
    void explain_pause(OrderStatus& status) const;

    const Common& common_;
    Instant waiting_since_;
    Duration delay_{};
    std::uint64_t messages_ = 0;
    bool was_waiting_ = true;
};

}  // namespace emberline::ordering
