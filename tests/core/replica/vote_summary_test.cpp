#include "core/replica/vote_summary.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "core/transport/sync/fake_node.h"

namespace emberline {
namespace {

// What a node that knew nothing believes of each voter, once it has the sender's summary.
std::vector<Stamp> believed(const std::vector<Stamp>& held, Stamp through) {
    testing::FakeNode listener{NodeId{1}};
    listener.known.held.resize(held.size());
    testing::FakeNode sender{NodeId{2}};
    sender.known.held = held;
    unpack_votes(pack_votes(sender, {through, 7}), listener);
    return listener.known.held;
}

TEST(VoteSummary, AVoterThatHasNotSavedTheTallyIsNotSaidToHoldIt) {
    EXPECT_EQ(believed({50, 49, 80, 20, 30}, 50), (std::vector<Stamp>{50, 20, 50, 20, 20}));
}

TEST(VoteSummary, IsCommittedOnlyIfItsTallyIsStable) {
    testing::FakeNode sender{NodeId{2}};
    sender.known.stable = 49;
    EXPECT_FALSE(pack_votes(sender, {50, 7}).is_committed);
    EXPECT_TRUE(pack_votes(sender, {49, 7}).is_committed);
}

RC_GTEST_PROP(VoteSummaryProperty, NoVoteIsForgedAndNoneOnTheTallyIsLost, (std::uint64_t seed)) {
    constexpr std::uint64_t stamps = 12;
    Random random{Seed{seed}};
    std::vector<Stamp> held(1 + random.below(voters_max));
    std::ranges::generate(held, [&] { return static_cast<Stamp>(random.below(stamps)); });
    const auto through = static_cast<Stamp>(random.below(stamps));

    const std::vector<Stamp> heard = believed(held, through);
    for (std::size_t voter = 0; voter < held.size(); ++voter) {
        RC_ASSERT(heard[voter] <= held[voter]);
        RC_ASSERT((heard[voter] >= through) == (held[voter] >= through));
        RC_ASSERT(heard[voter] >= std::ranges::min(held));
    }
}

}  // namespace
}  // namespace emberline
