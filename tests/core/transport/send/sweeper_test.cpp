#include "core/transport/send/sweeper.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"
#include "core/transport/send/repair_sender.h"
#include "core/transport/sync/fake_node.h"

namespace emberline::testing {
namespace {

constexpr NodeId self{1};
constexpr NodeId behind{2};
constexpr NodeId ahead{3};
constexpr NodeId beside{4};
constexpr SweepStart far{60, NodeId{200}};
constexpr SweepStart near{30, NodeId{201}};
constexpr Slot set_out = 1000;

// A relay with one neighbour on the way to the root.
struct SweeperTest : ::testing::Test {
    SweeperTest() {
        node.view.voter_indexes = {NodeId{100}};
        node.known.held.resize(1);
        routes.hear(hear_hello_from(link.neighbours(), ahead, {.links = {strong_link(self, {})}}),
                    {.voters = {{20}}});
        routes.refresh();
    }

    void hear(NodeId sender, NodeId callee, SweepStart start, unsigned passes) {
        SweepHead head{.is_inward = true, .age = ++slot - set_out, .start = start, .passes = passes};
        head.callees.signs = {head.callees.sign_of(callee)};
        BitWriter out;
        write_sweep(out, head);
        Incoming frame{.origin = {.node = sender, .slot = slot}, .body = BitReader{out.bytes()}};
        std::ignore = sweeper.hear(frame);
    }

    // It takes its turn. A sweep that has gone on awaits an answer, and one that has ended here does not.
    bool passes_on() {
        const Turn turn{Instant{}, ++slot, Access::borrowed};
        std::ignore = sweeper.offer(turn).value().send();
        return sweeper.next_slot(slot + 1).has_value();
    }

    FakeNode node{self};
    TransportContext context = node.context(Instant{});
    LinkLayer link{context, 1};
    Live live{context, link.neighbours(), Seed{1}};
    Repair repair{context, &link.neighbours(), RepairSender::packet_bytes_max};
    FrameWriter frames{node, link, live, repair};
    Routes routes{link.neighbours(), node, false};
    Sweeper sweeper{context, frames, live, routes, Seed{2}};
    Slot slot = set_out + 40;
};

TEST_F(SweeperTest, ASweepGoesOnWhenItsCallerRepeatsItOrTriesAnotherWay) {
    hear(behind, beside, far, 40);
    hear(behind, self, far, 40);
    EXPECT_TRUE(passes_on());
}

TEST_F(SweeperTest, ACopyEndsBehindOneWithMorePasses) {
    hear(behind, self, far, 40);
    hear(beside, ahead, far, 41);
    hear(behind, self, far, 40);
    EXPECT_FALSE(passes_on());
}

TEST_F(SweeperTest, ANearerSweepEndsWhereAFartherOnePassesAndDoesNotTakeItsPlace) {
    hear(behind, self, far, 40);
    ASSERT_TRUE(passes_on());
    hear(beside, self, near, 0);
    EXPECT_TRUE(passes_on());
    hear(ahead, beside, far, 42);
    hear(beside, self, near, 0);
    EXPECT_FALSE(passes_on());
}

TEST_F(SweeperTest, ASweepThatGoesRoundInCirclesEnds) {
    std::vector<bool> passed;
    for (const unsigned passes : {40, 42, 44}) {
        hear(ahead, self, far, passes);
        passed.push_back(passes_on());
    }
    EXPECT_EQ(passed, (std::vector{true, true, false}));
}

}  // namespace
}  // namespace emberline::testing
