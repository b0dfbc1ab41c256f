#pragma once

#include "core/order/gossip_store.h"

namespace emberline {

// Tells a console that some unit has a later roster than its own, so that a zone may have members that it
// does not know of. The whole mesh shares one notice, whose version is the highest revision in any running
// bundle.
class RosterRevision {
public:
    RosterRevision(std::uint32_t own, GossipStore& gossip) : own_(own), gossip_(gossip) { hear({key, own}); }

    void hear(const Notice& notice) {
        if (notice.key == key && notice.body.empty() && notice.version > 0) {
            gossip_.post(notice);
        }
    }
    [[nodiscard]] bool is_outdated() const {
        const auto highest = gossip_.notices().find(key);
        return highest != gossip_.notices().end() && highest->second.version > own_;
    }

private:
    static constexpr NoticeKey key{.topic = Topic::roster};

    std::uint32_t own_;
    GossipStore& gossip_;
};

}  // namespace emberline
