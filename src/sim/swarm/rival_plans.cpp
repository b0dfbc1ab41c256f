#include "sim/swarm/rival_plans.h"

#include "core/transport/plan/plan_codec.h"
#include "sim/swarm/draw.h"

// The odds and ranges here are a test's workload, not design constants.
namespace emberline {

using namespace std::chrono_literals;

void add_rival_plans(Random& random, Plot& plot) {
    Scenario& scenario = plot.scenario;
    const TrueTime first = random.between(0s, scenario.duration);
    for (std::size_t left = draw_count(random, 2, 4); left > 0; --left) {
        const TrueTime at = std::min(first + draw_span(random, 1ms, 20s), scenario.duration);
        plot.twists.push_back({at, TwistKind::rival_plan, draw_one(random, scenario.nodes).id});
    }
    // The first survey is under way at about time 0.
    if (!plot.traits.has(Trait::lost_seconds)) {
        const NodeId caller = std::ranges::find(scenario.nodes, Role::console, &ScenarioNode::role)->id;
        const TrueTime at = random.between(0s, 12s);
        const TrueTime back = std::min(at + draw_span(random, 1s, 60s), scenario.duration);
        scenario.faults.push_back({at, back, FaultKind::crash, {caller}});
    }
}

bool post_rival_plan(Mesh& mesh, NodeId planner, Random& random) {
    if (!mesh.host(planner).is_running()) {
        return false;
    }
    const NodeStatus status = mesh.status(planner);
    if (!status.mesh_time) {
        return false;
    }
    FieldPlan plan{.summary = {.number = status.transport.plan.value_or(PlanSummary{}).number + 1,
                               .planner = planner,
                               .pace = static_cast<int>(draw_count(random, 1, planned_pace_max))}};
    for (const NodeId id : mesh.nodes()) {
        for (std::size_t left = draw_count(random, 1, 2); left > 0; --left) {
            plan.slots[id] |= only_slot(static_cast<int>(random.below(cycle_slots)));
        }
    }
    for (const Notice& page : plan_notices(plan, *status.mesh_time)) {
        mesh.host(planner).hear_notice(page);
    }
    return true;
}

}  // namespace emberline
