// A slot plan affects only speed.
#include "core/transport/plan/plan_codec.h"
#include "sim/stories.h"

namespace emberline {
namespace {

bool all_follow_a_plan(Mesh& mesh) {
    return std::ranges::all_of(mesh.running(),
                               [&](NodeId id) { return mesh.status(id).transport.plan.has_value(); });
}

std::uint64_t plan_version_at(Mesh& mesh, NodeId id) {
    const auto& notices = mesh.host(id).gossip_store().notices();
    const auto page = notices.find({.topic = Topic::slot_plan});
    return page == notices.end() ? 0 : page->second.version;
}

// For a field that it does not fit.
FieldPlan random_plan(const Mesh& mesh, Seed seed) {
    Random random{seed};
    FieldPlan plan{.rate = 100, .usual_rate = 100};
    for (const NodeId id : mesh.nodes()) {
        plan.slots[id] = only_slot(static_cast<int>(random.below(cycle_slots)));
    }
    return plan;
}

TEST(SlotPlanStory, EveryNodeComesToFollowOne) {
    Mesh mesh{incident_field()};
    warm_up(mesh);
    ASSERT_TRUE(mesh.run_until([&] { return all_follow_a_plan(mesh); }, 60s));
    EXPECT_GT(mesh.status(node(50)).transport.plan->rate, 20);
    EXPECT_TRUE(makes_progress(mesh));
}

TEST(SlotPlanStory, AnotherConsolePlansWhenTheFirstDiesInMidSurvey) {
    Mesh mesh{incident_field()};
    mesh.run_for(38s);
    ASSERT_EQ(plan_version_at(mesh, node(1)), 0);
    mesh.crash(node(1));
    warm_up(mesh);
    EXPECT_TRUE(makes_progress(mesh, 60s));
    EXPECT_TRUE(mesh.run_until([&] { return all_follow_a_plan(mesh); }, 7min));
}

TEST(SlotPlanStory, TwoPoorPlansInTwoHalvesBecomeOneAndCommandsGoOn) {
    const Scenario scenario = incident_field();
    Mesh mesh{scenario};
    warm_up(mesh);
    const std::vector<NodeId> corner = relays_near(scenario, {}, 30);
    mesh.cut(FaultKind::partition, corner);
    for (const NodeId planner : {node(2), corner.front()}) {
        const FieldPlan plan = random_plan(mesh, Seed{static_cast<std::uint64_t>(planner)});
        for (const Notice& page : plan_notices(plan, 1'000'000, planner)) {
            mesh.host(planner).hear_notice(page);
        }
    }
    mesh.run_for(15s);
    ASSERT_NE(plan_version_at(mesh, node(2)), plan_version_at(mesh, corner.front()));
    mesh.heal();
    EXPECT_TRUE(makes_progress(mesh, 60s));
    EXPECT_EQ(plan_version_at(mesh, node(2)), plan_version_at(mesh, corner.front()));
}

TEST(SlotPlanStory, AFireBringsANewPlanAndTheOldOneServesMeanwhile) {
    const Scenario scenario = incident_field();
    Mesh mesh{scenario};
    warm_up(mesh);
    ASSERT_TRUE(mesh.run_until([&] { return all_follow_a_plan(mesh); }, 60s));
    const std::uint64_t old = plan_version_at(mesh, node(2));
    const Point middle = grid_of(100)[55];
    for (const NodeId relay : relays_near(scenario, middle, 20)) {
        mesh.crash(relay);
    }
    EXPECT_TRUE(makes_progress(mesh, 60s));
    EXPECT_TRUE(mesh.run_until([&] { return plan_version_at(mesh, node(2)) > old; }, 10min));
    EXPECT_TRUE(makes_progress(mesh));
}

}  // namespace
}  // namespace emberline
