// Asks each node in turn for its status, but only while someone is looking at the page.
#pragma once

#include "cluster/run/runner.h"

namespace emberline::cluster {

// A node's own opinion of itself.
struct NodeGlance {
    bool voter = false;
    bool forwarder = false;
    std::string summary;
    std::string pause;  // its reason; empty if there is none
};

class StatusPoller {
public:
    explicit StatusPoller(Runner& runner);

    // Asks the nodes whose turn has come since the last call.
    void keep_fresh();
    [[nodiscard]] const NodeGlance& of(Station station) const { return slots_[station].glance; }

private:
    struct Slot {
        NodeGlance glance;
        bool asking = false;  // so that a stopped node holds one connection at most
    };

    void ask(const Member& member);

    Runner& runner_;
    std::vector<Slot> slots_;
    Station next_ = 0;
    WallTime next_due_;
};

}  // namespace emberline::cluster
