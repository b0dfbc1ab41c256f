#include "core/service/proof/inherited_proofs.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace emberline {
namespace {

TEST(InheritedProofs, AnEntryIsAuthenticOnlyIfItWasAndASignedOneStaysSo) {
    Random random{Seed{1}};
    const auto any_node = [&] { return static_cast<NodeId>(1 + random.below(2)); };
    ProofGatherer gatherer{NodeId{1}};
    std::vector<Entry> log(2000);
    for (LogIndex index = 0; Entry & entry : log) {
        constexpr std::array kinds{ProofKind::none, ProofKind::macs, ProofKind::signature,
                                   ProofKind::in_pack};
        entry.index = ++index;
        entry.console = any_node();
        entry.targets = {any_node()};
        entry.proof.kind = kinds.at(random.below(kinds.size()));
        entry.authenticated = entry.proof.kind != ProofKind::none && random.chance(0.6);
        gatherer.add(entry);
    }
    const InheritedProofs proofs = gatherer.proofs();
    for (const Entry& entry : log) {
        const bool is_for_others = entry.proof.kind == ProofKind::macs && entry.targets[0] != NodeId{1};
        ASSERT_EQ(was_authentic(proofs, entry), entry.authenticated && !is_for_others) << entry.index;
        ASSERT_FALSE(was_authentic({}, entry));
    }
}

}  // namespace
}  // namespace emberline
