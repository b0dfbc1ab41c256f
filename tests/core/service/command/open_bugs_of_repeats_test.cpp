// True commands that the log cannot tell from retries.
#include <gtest/gtest.h>

#include "core/service/proof/proof.h"
#include "core/support/log_rig.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

Verdict verdict_on_first_try(LogRig& node, NodeId target, bool is_checked) {
    Entry entry = sent_to({target});
    entry.by_name = true;
    entry.wording.emplace();
    entry.retry_tag = packed(TryTag{.hash = 1, .is_checked = is_checked});
    set_blank_proof(entry, ProofKind::macs);
    node.append(entry);
    node.sync();
    return node.log->entry(node.log->tip().index).value().verdict;
}

TEST(FirstTry, OpenBugAppliesThoughAForgerHasCopiedItsTagToAnotherName) {
    LogRig node;
    verdict_on_first_try(node, NodeId{8}, true);
    const Verdict verdict = verdict_on_first_try(node, NodeId{7}, true);
    expect_open_bug([&] { EXPECT_EQ(verdict, Verdict::applies); });  // known issue: stolen-unit
}

TEST(FirstTry, OpenBugAppliesThoughItsConsoleAndItsTargetBothLackTheLogsStart) {
    LogRig mesh;
    mesh.grow_to(5);
    LogRig node;
    node.log->jump_to(mesh.log->tip());
    node.log->start_at_present();
    const Verdict verdict = verdict_on_first_try(node, NodeId{7}, false);
    expect_open_bug([&] { EXPECT_EQ(verdict, Verdict::applies); });  // known issue: late-start-unknown
}

}  // namespace
}  // namespace emberline
