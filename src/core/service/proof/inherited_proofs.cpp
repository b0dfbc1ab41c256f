#include "core/service/proof/inherited_proofs.h"

namespace emberline {
namespace {

// One target's MAC says nothing of another's.
bool speaks_for_all(NodeId checker, const Entry& entry) {
    const ProofKind kind = entry.proof.kind;
    return kind == ProofKind::macs ? entry.targets == std::vector{checker} : kind != ProofKind::none;
}

}  // namespace

void ProofGatherer::add(const Entry& entry) {
    if (!speaks_for_all(checker_, entry) || entry.verdict == Verdict::order) {
        return;
    }
    if (entry.authenticated) {
        doubted_since_.reset();
    } else {
        doubted_since_ = doubted_since_.value_or(entry.index);
        doubted_[*doubted_since_] = entry.index;
    }
}

bool was_authentic(const InheritedProofs& proofs, const Entry& inherited) {
    const auto next = proofs.doubted.upper_bound(inherited.index);
    return proofs.checked_by && speaks_for_all(*proofs.checked_by, inherited) &&
           (next == proofs.doubted.begin() || std::prev(next)->second < inherited.index);
}

}  // namespace emberline
