// Puts what a node's parts know into a NodeStatus.
#pragma once

#include "core/health/foreign_air.h"
#include "core/health/health.h"
#include "core/health/touch.h"
#include "core/replica/order_status.h"
#include "core/status/status.h"

namespace emberline {

struct DiskFault {
    std::string cause;
    Instant since;
};

// What went wrong at a node, and when.
struct Troubles {
    Instant booted;
    ForeignAir air{booted};
    std::optional<DiskFault> disk;
    std::optional<Instant> writing_since;
    std::optional<Instant> halted_since;
    std::optional<Instant> gap_since;
    std::optional<Instant> gap_stood_since;  // when it opened, or last shrank
    std::uint64_t entries_missing = 0;
    bool commands_lost = false;             // some of a console's records were unreadable at boot
    std::optional<Entry> unproven_command;  // as ProofWait has it
};

struct NodeFacts {
    Instant now;
    const NodeConfig& config;
    const Log& log;
    const OrderStatus& order;
    HealthReport health;
    const Troubles& troubles;
    bool awaits_restatement = false;
    Duration paused_for{};
    Touch touch;  // by radio and by link
};

// Fills in the rest of a status that has the figures of the transport, the backlog and a console's queue.
void describe_node(const NodeFacts& facts, NodeStatus& status);

}  // namespace emberline
