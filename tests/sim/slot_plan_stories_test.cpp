// A slot plan affects only speed.
#include "core/transport/plan/plan_codec.h"
#include "sim/stories.h"
#include "sim/swarm/rival_plans.h"

namespace emberline {
namespace {

PlanSummary plan_at(Mesh& mesh, NodeId id) {
    return mesh.status(id).transport.plan.value_or(PlanSummary{});
}

testing::AssertionResult all_come_to_follow(Mesh& mesh, std::uint32_t number, Duration limit) {
    const auto all_follow = [&] {
        const PlanSummary plan = plan_at(mesh, node(2));
        return plan.number == number &&
               std::ranges::all_of(mesh.running(), [&](NodeId id) { return plan_at(mesh, id) == plan; });
    };
    testing::AssertionResult result{mesh.run_until(all_follow, limit)};
    for (const NodeId id : mesh.running()) {
        if (plan_at(mesh, id).number != number) {
            result << "node " << static_cast<int>(id) << " has plan " << plan_at(mesh, id).number << "; ";
        }
    }
    return result;
}

TEST(SlotPlanStory, EveryNodeHasOneAfterTheWarmUpAndKeepsItThroughAPowerCut) {
    Mesh mesh{incident_field()};
    warm_up(mesh);
    ASSERT_TRUE(all_come_to_follow(mesh, 1, 1s));
    EXPECT_GT(plan_at(mesh, node(50)).pace, 33);
    mesh.run_for(1min);  // a schedule is saved once it has settled
    std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.crash(id); });
    std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.boot(id); });
    EXPECT_TRUE(all_come_to_follow(mesh, 1, 1s));
    mesh.run_for(7min);
    EXPECT_EQ(plan_at(mesh, node(50)).number, 1);
    EXPECT_TRUE(makes_progress(mesh));
}

TEST(SlotPlanStory, AnotherConsolePlansWhenTheFirstDiesInMidSurvey) {
    Mesh mesh{incident_field()};
    ASSERT_TRUE(mesh.run_until([&] { return mesh.host(node(1)).is_up(); }, 20s));
    mesh.run_for(25s);
    ASSERT_EQ(plan_at(mesh, node(1)).number, 0);
    mesh.crash(node(1));
    warm_up(mesh);
    EXPECT_TRUE(makes_progress(mesh, 60s));
    EXPECT_TRUE(all_come_to_follow(mesh, 1, 4min));
}

TEST(SlotPlanStory, TwoPoorPlansInTwoHalvesBecomeOneAndCommandsGoOn) {
    const Scenario scenario = incident_field();
    Mesh mesh{scenario};
    warm_up(mesh);
    const std::vector<NodeId> corner = relays_near(scenario, {}, 30);
    mesh.cut(FaultKind::partition, corner);
    Random random{Seed{scenario.seed}};
    ASSERT_TRUE(post_rival_plan(mesh, node(2), random));
    ASSERT_TRUE(post_rival_plan(mesh, corner.front(), random));
    mesh.run_for(15s);
    ASSERT_NE(plan_at(mesh, node(2)), plan_at(mesh, corner.front()));
    mesh.heal();
    EXPECT_TRUE(makes_progress(mesh, 60s));
    EXPECT_TRUE(all_come_to_follow(mesh, 2, 3min));
}

TEST(SlotPlanStory, AFireBringsANewPlanUnderLoadAndTheOldOneServesMeanwhile) {
    const Scenario scenario = incident_field();
    Mesh mesh{scenario};
    warm_up(mesh);
    ASSERT_TRUE(all_come_to_follow(mesh, 1, 1s));
    for (const NodeId relay : relays_near(scenario, grid_of(100)[55], 20)) {
        mesh.crash(relay);
    }
    while (mesh.now() < 10min && plan_at(mesh, node(2)).number == 1) {
        ASSERT_TRUE(makes_progress(mesh, 60s));
    }
    EXPECT_TRUE(all_come_to_follow(mesh, 2, 1min));
    EXPECT_TRUE(makes_progress(mesh));
}

// Each relay gets one slot. With no plan the queue is gone in about 10 s.
TEST(SlotPlanStory, ANewLineLeavesAPlanThatStarvesIt) {
    Scenario scenario = field(line_of(10), 1);
    scenario.radio.loss_min = 0.1;
    scenario.radio.loss_max = 0.4;
    add_load(scenario, {node(1)}, 40, 20s, 30s);
    Mesh mesh{scenario};
    warm_up(mesh);
    FieldPlan plan{.summary = {.number = 1, .planner = node(1), .pace = 97}};
    for (int relay = 2; relay <= 10; ++relay) {
        plan.slots[node(relay)] = only_slot(3 * relay);
    }
    for (const Notice& page : plan_notices(plan, mesh.status(node(1)).mesh_time.value())) {
        mesh.host(node(1)).hear_notice(page);
    }
    mesh.run_for(30s);
    const TrueTime from = mesh.now();
    EXPECT_TRUE(makes_progress(mesh, 10min));
    EXPECT_LT(to_seconds(mesh.now() - from), 60);
}

}  // namespace
}  // namespace emberline
