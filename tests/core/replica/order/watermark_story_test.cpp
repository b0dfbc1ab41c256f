// What a node concludes from clocks and commit points. The witness checks safety throughout.
#include <gtest/gtest.h>

#include "core/replica/order/mesh.h"

namespace emberline::order_test {
namespace {

constexpr Shape with_a_bystander{.nodes = 13};
constexpr std::size_t bystander = 3;  // neither a console nor a voter

const Watermarks& known_to(Mesh& mesh, std::size_t node) {
    return mesh.order(node).watermarks();
}

TEST(OrderWatermarks, ANeighboursCommitPointStandsInForTheVotes) {
    Mesh mesh{with_a_bystander, Seed{1}};
    ASSERT_TRUE(mesh.run_until_admitted());
    mesh.run_for(5s);
    mesh[bystander].uptake = {.checkpoint = 0, .votes = false, .commit_points = false};
    ASSERT_TRUE(mesh.run_until_accepted(mesh.submit(0), 5s));
    mesh.run_for(2s);
    const std::uint64_t committed = known_to(mesh, 0).commit_point.messages;
    EXPECT_EQ(known_to(mesh, bystander).holding.messages, committed);
    EXPECT_LT(known_to(mesh, bystander).commit_point.messages, committed);

    mesh[bystander].uptake.commit_points = true;
    mesh.run_for(2s);
    EXPECT_EQ(known_to(mesh, bystander).commit_point.messages, committed);
}

TEST(OrderWatermarks, AMessageThatNothingCountsYetHidesNoLack) {
    Mesh mesh{with_a_bystander, Seed{1}};
    ASSERT_TRUE(mesh.run_until_admitted());
    Order& order = mesh.order(bystander);
    const auto [clock, count] = order.watermarks().sources[0];
    order.hear_watermark(0, {clock + 10, count + 1});
    order.hear_message({.stamp = clock + 11, .body = Bytes{2}});
    order.settle(mesh.now(), mesh.mesh_time());
    EXPECT_EQ(order.backlog(), 1U);
    EXPECT_TRUE(order.lacks_a_message());

    order.hear_message({.stamp = clock + 9, .body = Bytes{1}});
    order.settle(mesh.now(), mesh.mesh_time());
    EXPECT_FALSE(order.lacks_a_message());
}

TEST(OrderWatermarks, ACommitPointPutsNothingInOrderPastAMissingMessage) {
    Mesh mesh{with_a_bystander, Seed{1}};
    ASSERT_TRUE(mesh.run_until_admitted());
    mesh.run_for(5s);
    const std::uint64_t before = known_to(mesh, bystander).commit_point.messages;
    mesh[bystander].uptake = {.checkpoint = 0,
                              .lost_source_index = mesh.order(0).membership().source_index_of(Mesh::id(0)),
                              .votes = false};
    ASSERT_TRUE(mesh.run_until_accepted(mesh.submit(0), 5s));
    ASSERT_TRUE(mesh.run_until_accepted(mesh.submit(1), 5s));
    const Tally passed = known_to(mesh, 1).commit_point;
    mesh.run_for(2s);
    EXPECT_GE(known_to(mesh, bystander).stable, passed.through);
    EXPECT_EQ(known_to(mesh, bystander).commit_point.messages, before);
}

constexpr Stamp clock_step = 8;

void publish_in_steps(Mesh& mesh) {
    for (std::size_t node = 0; node < mesh.size(); ++node) {
        mesh[node].clock_step = clock_step;
    }
}

TEST(OrderWatermarks, AClockThatIsRoundedDownCountsOnlyTheMessagesThatItHasPassed) {
    Mesh mesh{{.nodes = 3, .consoles = 1, .founders = 3}, Seed{1}};
    publish_in_steps(mesh);
    ASSERT_TRUE(mesh.run_until_admitted());
    mesh.run_for(5s);
    mesh.pass((clock_step - mesh.mesh_time() % clock_step) * stamp_tick);
    mesh.work(0);
    const Watermark before = known_to(mesh, 0).sources.front();
    for (Stamp command = 0; command < clock_step + 3; ++command) {
        mesh.submit(0);
        mesh.work(0);
    }
    EXPECT_EQ(known_to(mesh, 0).sources.front(),
              (Watermark{before.clock + clock_step, before.count + clock_step}));
}

TEST(OrderWatermarks, AClockThatIsAheadOfMeshTimeRoundsUpAfterAPause) {
    Mesh mesh{{.nodes = 3, .consoles = 1, .founders = 3}, Seed{1}};
    publish_in_steps(mesh);
    ASSERT_TRUE(mesh.run_until_admitted());
    mesh.run_for(5s);
    mesh[0].clock_lead = 8 * clock_step - mesh.mesh_time() % clock_step;
    mesh.work(0);
    mesh[0].clock_lead = 0;
    const Watermark before = known_to(mesh, 0).sources.front();
    mesh.submit(0);
    mesh.work(0);
    EXPECT_EQ(known_to(mesh, 0).sources.front(), before);

    mesh.pass(clock_step * stamp_tick);
    mesh.work(0);
    EXPECT_EQ(known_to(mesh, 0).sources.front(), (Watermark{before.clock + clock_step, before.count + 1}));
}

}  // namespace
}  // namespace emberline::order_test
