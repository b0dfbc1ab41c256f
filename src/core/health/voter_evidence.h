#pragma once

#include "core/replica/order/watermarks.h"

namespace emberline {

// When each voter is last known to have lived. The commit point needs only a majority, so it says nothing of
// the others, and a count of spare voters is as old as the oldest evidence in it.
class VoterEvidence {
public:
    void update(Instant now, Stamp mesh_time, const Membership& view, const Watermarks& watermarks);
    // Among the voters that are not `missing`.
    [[nodiscard]] std::optional<Instant> oldest(const std::vector<NodeId>& missing) const;

private:
    struct Sign {
        NodeId voter{};
        Stamp held = 0;
        Instant lived;
    };

    std::vector<Sign> signs_;  // by voter index
};

}  // namespace emberline
