#pragma once

#include "daemon/host/node_host.h"

namespace emberline {

// Checks new entries that nobody may be reading, so that a forgery raises its alarm: all of them at a
// console, and elsewhere those that name the node.
class ProofWatch {
public:
    explicit ProofWatch(NodeHost& host) : host_(host), next_(host.delivered() + 1) {}

    void on_log_changed(Instant now);

private:
    NodeHost& host_;
    LogIndex next_;
    bool is_busy_ = false;
};

}  // namespace emberline
