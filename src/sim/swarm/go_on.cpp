#include "sim/swarm/go_on.h"

#include <fmt/format.h>

#include <utility>

#include "core/replica/history/history_rules.h"
#include "sim/progress.h"
#include "sim/swarm/draw.h"
#include "sim/swarm/plot_field.h"

// The odds and ranges here are a test's workload, not design constants.
namespace emberline {

using namespace std::chrono_literals;

namespace {

// It has delivered more than a history that it has met, and says so, though that has halted nobody.
bool asks_to_be_emptied(const NodeStatus& status) {
    const auto has_less = [&](const History& other) {
        return is_later(other, status.history.own) &&
               shared_length(status.history.own, other) < status.delivered;
    };
    const auto says_so = [](const std::string& alarm) {
        return alarm.find("lacks this unit's entries") != std::string::npos;
    };
    return std::ranges::any_of(status.history.met, has_less) && std::ranges::any_of(status.alarms, says_so);
}

}  // namespace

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
    seats_ = voters.size();
    shuffle(random_, voters);
    voters.resize(random_.chance(0.3) ? voters.size() : draw_count(random_, 1, voters.size()));
    // What it has delivered in that view would be given up, and only the last act can judge two logs.
    const auto is_alone_in_its_view = [&](NodeId voter) {
        return mesh_.host(voter).is_running() && std::ranges::all_of(mesh_.running(), [&](NodeId other) {
                   return other == voter || mesh_.status(other).view < mesh_.status(voter).view;
               });
    };
    std::vector<NodeId> gone;
    for (const NodeId voter : voters) {
        gone.push_back(voter);
        if (mesh_.host(voter).config().role == Role::console || is_alone_in_its_view(voter) ||
            !holds_together_without(plot_.scenario, gone)) {
            gone.pop_back();
            continue;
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
        office_.go_on(console, gone);
    }
    return mesh_.running();
}

void GoOnOperator::start_empty(NodeId node) {
    watch_.say(node, "is emptied");
    mesh_.crash(node);
    mesh_.act(ActionKind::wipe_disk, node);
    mesh_.boot(node);
}

void GoOnOperator::let_voters_return() {
    for (const auto& [voter, gap] : std::exchange(returns_, {})) {
        watch_.say(voter, "is found");
        mesh_.boot(voter);
        mesh_.run_for(gap);
    }
}

std::optional<std::string> GoOnOperator::bring_back_voters(Duration limit,
                                                           const std::set<NodeId>& forgetful) {
    if (destroyed_.empty()) {
        return std::nullopt;
    }
    std::size_t disks = 0;
    for (const NodeId voter : destroyed_) {
        if (random_.chance(0.4)) {
            watch_.say(voter, "is emptied");
            mesh_.act(ActionKind::wipe_disk, voter);
        } else {
            ++disks;
        }
        returns_.push_back({voter, random_.between(0s, 5s)});
    }
    const History went_on = mesh_.status(mesh_.nodes().front()).history.own;
    if (went_on.name != 0 && !outweighs(went_on, History{}) && 2 * disks > seats_) {
        return std::nullopt;
    }
    let_voters_return();
    mesh_.run_for(60s);
    // A unit of another founding shuns its neighbours at once, but halts only after 70 s of that.
    if (std::ranges::any_of(
            destroyed_, [this](NodeId voter) { return !mesh_.status(voter).transport.shunned.empty(); })) {
        mesh_.run_for(30s);
    }
    const auto empty_the_alarmed = [this] {
        std::vector<NodeId> alarmed = destroyed_;
        std::erase_if(alarmed, [this](NodeId voter) {
            return !find_breach(mesh_, {voter}) && !asks_to_be_emptied(mesh_.status(voter));
        });
        std::ranges::for_each(alarmed, [this](NodeId voter) { start_empty(voter); });
        return !alarmed.empty();
    };
    empty_the_alarmed();
    std::optional<std::string> problem = demand_progress(mesh_, mesh_.running(), limit, forgetful);
    // A history that counted few units halts nobody, so a unit raises its alarm only once a neighbour is in
    // it.
    for (std::size_t round = 1;
         problem && !outweighs(went_on, History{}) && round < destroyed_.size() && empty_the_alarmed();
         ++round) {
        problem = demand_progress(mesh_, mesh_.running(), limit, forgetful);
    }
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
    std::vector<NodeId> away = mesh_.nodes();
    std::erase_if(away, [&](NodeId node) { return node != relay && mesh_.host(node).is_running(); });
    if (mesh_.host(relay).config().role == Role::console || !holds_together_without(plot_.scenario, away) ||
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
