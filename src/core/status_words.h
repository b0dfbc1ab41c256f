// Puts what a node's parts know into a NodeStatus.
#pragma once

#include "core/log/log.h"
#include "core/order/order_status.h"
#include "core/status.h"

namespace emberline {

struct DiskFault {
    std::string cause;
    Instant since;
};

// What went wrong at a node, and when.
struct Troubles {
    Instant booted;
    std::optional<DiskFault> disk;
    std::optional<Instant> writing_since;
    std::optional<Instant> halted_since;
    std::optional<Instant> gap_since;
    bool commands_lost = false;  // some of a console's records were unreadable at boot
};

// Everything but the figures of a console's queue.
[[nodiscard]] NodeStatus describe_node(Instant now, NodeId self, const Log& log, const OrderStatus& order,
                                       const TransportStatus& transport, const Troubles& troubles);

}  // namespace emberline
