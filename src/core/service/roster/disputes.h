#pragma once

#include <map>

#include "core/disk/write_queue.h"
#include "core/replica/gossip_store.h"
#include "core/service/roster/unit_identity.h"

namespace emberline {

inline constexpr std::string_view identities_key_prefix = "identity/";

// Finds the ids whose bundle has been installed twice. The two units need never run at once, so a dispute
// does not end by itself: only the id's replacement or retirement ends it.
//
// Every node remembers the first installation that it hears of under each id, and floods a dispute when it
// hears of another. Consoles also keep both on disk.
class Disputes {
public:
    // Past this, those of the highest ids stay with the nodes that have found them.
    static constexpr std::size_t notices_max = 256;

    // `writes` is null at a node that saves nothing.
    Disputes(GenerationOf generation_of, GossipStore& gossip, const Records& records, WriteQueue* writes);

    void note(NodeId id, UnitIdentity identity);
    [[nodiscard]] static bool is_its(const NoticeKey& key);
    void hear(const Notice& notice);

    [[nodiscard]] std::vector<NodeId> ids() const;  // rising

private:
    void dispute(NodeId id, std::uint32_t generation);
    void post(NodeId id);
    void save(NodeId id);

    GenerationOf generation_of_;
    GossipStore& gossip_;
    WriteQueue* writes_;
    std::map<NodeId, UnitIdentity> first_;      // of the highest generation that it has heard
    std::map<NodeId, std::uint32_t> disputed_;  // the highest generation that is
};

}  // namespace emberline
