#include "sim/swarm/go_on.h"

#include <fmt/format.h>

#include "core/replica/order/order_status.h"
#include "sim/progress.h"
#include "sim/swarm/draw.h"
#include "sim/swarm/plot_field.h"

// The odds and ranges here are a test's workload, not design constants.
namespace emberline {

using namespace std::chrono_literals;

void add_orders_to_go_on(Random& random, Plot& plot) {
    Scenario& scenario = plot.scenario;
    for (Fault& fault : scenario.faults) {
        fault.kind = fault.cuts_power() ? FaultKind::crash : fault.kind;
    }
    std::erase_if(plot.twists, [](const Twist& twist) { return twist.kind < TwistKind::replay; });
    plot.reckless = false;
    for (std::size_t left = draw_count(random, 0, 5); left > 0; --left) {
        const TrueTime at = random.between(0s, scenario.duration);
        plot.twists.push_back({at, TwistKind::go_on, draw_one(random, scenario.nodes).id});
    }
}

void GoOnOperator::misjudge_at(NodeId node) {
    std::vector<NodeId> gone = mesh_.status(node).voters;
    const std::size_t minority = (gone.size() - 1) / 2;
    std::erase(gone, node);
    shuffle(random_, gone);
    gone.resize(draw_count(random_, 0, minority));
    office_.order_to_go_on(node, gone);
}

std::vector<NodeId> GoOnOperator::destroy_voters(Duration limit) {
    const NodeId console = mesh_.nodes().front();
    std::vector<NodeId> voters = mesh_.status(console).voters;
    shuffle(random_, voters);
    voters.resize(random_.chance(0.3) ? voters.size() : draw_count(random_, 1, voters.size()));
    std::vector<NodeId> gone;
    for (const NodeId voter : voters) {
        gone.push_back(voter);
        if (mesh_.host(voter).config().role == Role::console ||
            !holds_together_without(plot_.scenario, gone)) {
            gone.pop_back();
            continue;
        }
        if (mesh_.host(voter).is_up() &&
            is_left_behind(mesh_.status(console).view, mesh_.status(voter).view)) {
            views_apart_.insert(mesh_.status(voter).view);
        }
        watch_.say(voter, "is destroyed");
        mesh_.crash(voter);
    }
    destroyed_ = gone;
    const auto is_gone = [&](NodeId node) { return std::ranges::count(gone, node) > 0; };
    // Nobody is quicker to walk the field, and by then the survivors agree on their view.
    constexpr Duration look_gap = 30s;
    for (const TrueTime end = mesh_.now() + limit; !gone.empty() && mesh_.now() < end;) {
        mesh_.run_for(look_gap);
        const NodeStatus status = mesh_.status(console);
        if (std::ranges::none_of(status.voters, is_gone)) {
            break;
        }
        watch_.say(console, fmt::format("is told to go on from view {}", status.view));
        watch_.reach(Branch::voters_destroyed,
                     2 * std::ranges::count_if(status.voters, is_gone) >= std::ssize(status.voters));
        office_.order_to_go_on(console, gone);
    }
    return mesh_.running();
}

void GoOnOperator::start_empty(NodeId node) {
    watch_.say(node, "is emptied");
    mesh_.crash(node);
    mesh_.act(ActionKind::wipe_disk, node);
    mesh_.boot(node);
}

// Each side was told to go on without the other, and this one drew the higher view, so it cannot move back.
bool GoOnOperator::has_gone_on_apart(NodeId node) {
    const NodeStatus status = mesh_.status(node);
    const ViewNumber of_mesh = mesh_.status(mesh_.nodes().front()).view;
    return status.view > of_mesh && are_of_two_histories(status.view, of_mesh) &&
           std::ranges::count(status.alarms, describe(Alarm::split)) > 0;
}

// The manual has the whole of the wrong side emptied, though some of it may have yet to raise the alarm.
std::vector<NodeId> GoOnOperator::to_be_emptied() {
    const auto is_alarmed = [&](NodeId node) {
        return find_breach(mesh_, {node}) || has_gone_on_apart(node);
    };
    const auto is_in = [&](ViewNumber view, NodeId node) {
        return !are_of_two_histories(view, mesh_.status(node).view);
    };
    const auto is_on_alarmed_side = [&](NodeId node) {
        return std::ranges::any_of(views_apart_, [&](ViewNumber view) {
            return is_in(view, node) && std::ranges::any_of(destroyed_, [&](NodeId other) {
                       return is_in(view, other) && is_alarmed(other);
                   });
        });
    };
    std::vector<NodeId> nodes;
    std::ranges::copy_if(destroyed_, std::back_inserter(nodes),
                         [&](NodeId node) { return is_alarmed(node) || is_on_alarmed_side(node); });
    return nodes;
}

std::optional<std::string> GoOnOperator::bring_back_voters(Duration limit,
                                                           const std::set<NodeId>& forgetful) {
    if (destroyed_.empty()) {
        return std::nullopt;
    }
    const ViewNumber of_mesh = mesh_.status(mesh_.nodes().front()).view;
    std::erase_if(views_apart_, [&](ViewNumber view) { return !are_of_two_histories(view, of_mesh); });
    for (const NodeId voter : destroyed_) {
        watch_.say(voter, "is found");
        random_.chance(0.4) ? start_empty(voter) : mesh_.boot(voter);
        for (const ViewNumber view : views_apart_) {
            mesh_.host(voter).expect_other_history(view);
        }
        mesh_.run_for(random_.between(0s, 5s));
    }
    mesh_.run_for(60s);
    // A unit of another founding shuns its neighbours at once, but halts only after 70 s of that.
    if (std::ranges::any_of(
            destroyed_, [this](NodeId voter) { return !mesh_.status(voter).transport.shunned.empty(); })) {
        mesh_.run_for(30s);
    }
    for (const NodeId voter : to_be_emptied()) {
        start_empty(voter);
    }
    const std::optional<std::string> problem = demand_progress(mesh_, mesh_.running(), limit, forgetful);
    return problem ? problem : find_breach(mesh_, mesh_.running());
}

std::optional<std::string> GoOnOperator::interrupt_an_order(Duration limit,
                                                            const std::set<NodeId>& forgetful) {
    const std::vector<NodeId> running = mesh_.running();
    const NodeId relay = draw_one(random_, running);
    const NodeStatus status = mesh_.status(relay);
    std::vector<NodeId> gone = status.voters;
    std::erase(gone, relay);
    const auto is_seated = [this](NodeId node) {
        return mesh_.host(node).is_running() && mesh_.status(node).voter;
    };
    if (mesh_.host(relay).config().role == Role::console ||
        !holds_together_without(plot_.scenario, {relay}) ||
        2 * std::ranges::count_if(gone, is_seated) <= std::ssize(status.voters)) {
        return std::nullopt;
    }
    watch_.say(relay, "is told to go on alone");
    office_.order_to_go_on(relay, gone);
    mesh_.run_for(random_.between(0s, 10s));
    watch_.say(relay, "is destroyed");
    mesh_.crash(relay);
    const std::optional<std::string> problem = demand_progress(mesh_, mesh_.running(), limit, forgetful);
    return problem ? "after an interrupted order to go on, " + *problem : find_breach(mesh_, mesh_.running());
}

}  // namespace emberline
