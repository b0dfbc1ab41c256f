#pragma once

#include "core/log/log.h"
#include "core/proof/proof_check.h"
#include "core/proof/trust.h"

namespace emberline {

// Works out what would prove a delivered entry to this node. It does none of the slow arithmetic.
class Verifier {
public:
    Verifier(const NodeConfig& config, const Trust& trust, const Records& records, WriteQueue& writes);

    // Takes every entry that the log stores, in any order.
    void on_entry(LogIndex index, const StoredEntry& entry);
    // Nothing while another entry of its pack is being refilled.
    [[nodiscard]] std::optional<ProofCheck> check_of(const Entry& entry, Log& log) const;

private:
    [[nodiscard]] bool predates_proofs(const Entry& entry) const;
    [[nodiscard]] bool is_strong_enough(const Entry& entry) const;

    const NodeConfig& config_;
    const Trust& trust_;
    WriteQueue& writes_;
    // In a mesh that began without an authority, each console's first entry with a proof. Its consoles get
    // their keys one by one, and none goes back. Bounded by the number of node ids.
    std::map<NodeId, LogIndex> first_proven_;
};

}  // namespace emberline
