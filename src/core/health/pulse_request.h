#pragma once

#include "core/replica/gossip_store.h"

namespace emberline {

// An idle order moves only at its pulse, and a node that has just started need not wait for that. The whole
// mesh shares one notice, which says "bring the commit point past this time", so hundreds ask in one flood.
class PulseRequest {
public:
    explicit PulseRequest(GossipStore& gossip, NoticeKey key = {.topic = Topic::pulse})
        : gossip_(gossip), key_(key) {}

    void hear(Stamp mesh_time, const Notice& notice);
    // Asks for a commit point past `needed`, unless that is asked for already, or it is too soon to ask
    // again.
    void ask(Stamp mesh_time, Stamp needed);
    // The commit point should pass this; 0 if nobody has asked.
    [[nodiscard]] Stamp asked() const { return asked_; }

private:
    GossipStore& gossip_;
    NoticeKey key_;
    Stamp asked_ = 0;
};

}  // namespace emberline
