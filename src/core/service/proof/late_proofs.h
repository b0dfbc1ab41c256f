#pragma once

#include "core/service/command/judged_log.h"
#include "core/service/proof/late_signature.h"
#include "core/service/proof/trust.h"

namespace emberline {

// What a unit that replaces another knows of the MACs under its id. At any other unit, each is `own`.
class LateProofs {
public:
    enum class Mac : std::uint8_t {
        own,          // it holds, or its console had this unit's key by then, so it alone decides
        signed_late,  // its console has signed for the entry since
        awaited,      // it may have been for an earlier unit, and its console may yet sign
        abandoned,    // likewise, but no signature can come
    };

    LateProofs(const NodeConfig& config, const Trust& trust, const Records& records, WriteQueue& writes);

    // Takes each entry as it joins the gapless prefix, and again if an order before it has come late.
    void on_prefix(LogIndex index, const StoredEntry& stored);
    // Also `own` if the entry has no MAC for this id.
    [[nodiscard]] Mac mac_of(const Entry& entry) const;

private:
    [[nodiscard]] bool holds(const Entry& entry) const;
    void take(NodeId console, const LateSignature& late);

    const NodeConfig& config_;
    const Trust& trust_;
    WriteQueue& writes_;
    // Bounded by what consoles have signed for this id.
    std::set<std::pair<NodeId, TextDigest>> signed_;
    std::map<NodeId, LogIndex> signed_through_;
    std::map<NodeId, LogIndex> first_held_;  // each console's first MAC under this unit's key
};

}  // namespace emberline
