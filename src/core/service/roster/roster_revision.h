#pragma once

#include "core/disk/write_queue.h"
#include "core/port/directory.h"
#include "core/replica/gossip_store.h"

namespace emberline {

// Tells a console that some unit has a later roster than its own. The whole mesh shares one notice for each
// of a directory's revisions, whose version is the highest in any bundle. Every node saves both, so that no
// restart makes a console forget.
class RosterRevision {
public:
    RosterRevision(const Directory& own, const Records& records, WriteQueue& writes, GossipStore& gossip);

    void hear(const Notice& notice);
    // A unit may be in other zones than this node's directory says.
    [[nodiscard]] bool is_outdated() const;
    // A name may mean another unit than it says.
    [[nodiscard]] bool has_outdated_names() const;
    [[nodiscard]] std::uint64_t newest() const { return highest({.topic = Topic::roster}); }

private:
    [[nodiscard]] std::uint64_t highest(const NoticeKey& key) const;

    const Directory& own_;
    WriteQueue& writes_;
    GossipStore& gossip_;
};

}  // namespace emberline
