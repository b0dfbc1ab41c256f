// Carries over to a successor mesh which entries were authentic.
#pragma once

#include "core/port/config.h"
#include "core/service/command/entry.h"

namespace emberline {

// Takes each entry in order, with the verdict that `checker` gave it in the old mesh.
class ProofGatherer {
public:
    explicit ProofGatherer(NodeId checker) : checker_(checker) {}

    void add(const Entry& entry);
    [[nodiscard]] InheritedProofs proofs() const { return {checker_, doubted_}; }

private:
    NodeId checker_;
    std::map<LogIndex, LogIndex> doubted_;
    std::optional<LogIndex> doubted_since_;
};

[[nodiscard]] bool was_authentic(const InheritedProofs& proofs, const Entry& inherited);

}  // namespace emberline
