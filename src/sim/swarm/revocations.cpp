#include "sim/swarm/revocations.h"

#include <fmt/core.h>

#include <utility>

#include "core/base/require.h"
#include "sim/swarm/draw.h"
#include "sim/swarm/plot_field.h"

// The odds and ranges here are a test's workload, not design constants.
namespace emberline {

using namespace std::chrono_literals;

TrueTime near_a_fault(Random& random, const Scenario& scenario) {
    if (scenario.faults.empty() || random.chance(0.3)) {
        return random.between(0s, scenario.duration);
    }
    const TrueTime fault = draw_one(random, scenario.faults).at;
    return std::clamp<TrueTime>(fault + random.between(-15s, 3s), 0s, scenario.duration);
}

void add_revocations(Random& random, Plot& plot) {
    const Scenario& scenario = plot.scenario;
    std::vector<NodeId> gone;
    std::vector<TrueTime> times(draw_count(random, 1, 4));
    std::ranges::generate(times, [&] { return near_a_fault(random, scenario); });
    std::ranges::sort(times);
    for (const TrueTime at : times) {
        const ScenarioNode& unit = draw_one(random, scenario.nodes);
        if (unit.role == Role::console && random.chance(0.4) && !plot.traits.has(Trait::lost_seconds)) {
            plot.twists.push_back({at, TwistKind::replace_console, unit.id});
            continue;
        }
        gone.push_back(unit.id);
        if (holds_together_without(scenario, gone)) {
            plot.twists.push_back({at, TwistKind::revoke, unit.id});
        } else {
            gone.pop_back();
        }
    }
    for (const ScenarioNode& node : scenario.nodes) {
        if (node.role == Role::console) {
            plot.twists.push_back({random.between(0s, scenario.duration), TwistKind::resend_orders, node.id});
        }
    }
}

Revocations::Revocations(const Plot& plot, Mesh& mesh, Watch& watch)
    : mesh_(mesh), watch_(watch), office_(plot.scenario, mesh) {}

std::vector<NodeId> Revocations::remaining() const {
    std::vector<NodeId> nodes = mesh_.nodes();
    std::erase_if(nodes, [&](NodeId node) { return is_revoked(node); });
    return nodes;
}

std::optional<NodeId> Revocations::running_console() {
    for (const NodeId node : remaining()) {
        if (mesh_.host(node).is_running() && mesh_.host(node).config().role == Role::console) {
            return node;
        }
    }
    return std::nullopt;
}

void Revocations::revoke(NodeId unit) {
    office_.sign({.revoked = {unit}});
    shut_out_from_.try_emplace(unit, newest_key(office_.history()));
    watch_.reach(Branch::voter_revoked, mesh_.host(unit).is_up() && mesh_.status(unit).voter);
    resend();
}

void Revocations::resend() {
    if (const std::optional<NodeId> console = running_console()) {
        resend_at(*console);
    }
}

void Revocations::resend_at(NodeId console) {
    if (!mesh_.host(console).is_running() || is_revoked(console)) {
        return;
    }
    if (office_.has_taken_effect(console)) {
        office_.confirm();
    }
    require(office_.hand_to(console), "a valid console takes the authority's orders");
}

void Revocations::replace(NodeId console) {
    office_.sign({.revoked = {console}});
    office_.install_new_unit(console);
    watch_.reach(Branch::console_replaced);
}

void Revocations::check_keys() {
    for (const NodeId node : office_.history().orders.empty() ? std::vector<NodeId>{} : mesh_.running()) {
        const NodeStatus status = mesh_.status(node);
        const KeyInUse now{status.revocation.key, mesh_.host(node).boots(), !status.installed};
        const KeyInUse before = std::exchange(keys_[node], now);
        const bool is_back_at_start = before.is_on_trial && mesh_.delivered_count(node) == 0 &&
                                      now.number == mesh_.host(node).config().orders.key_number;
        require(now.boot != before.boot || now.number >= before.number || is_back_at_start,
                "a node never goes back to an older key");
        require(!shut_out_from_.contains(node) || now.number < shut_out_from_.at(node),
                "a revoked unit gets no later key");
        watch_.reach(Branch::key_changed, now.number > 0);
        if (now.number != before.number) {
            watch_.say(node, fmt::format("uses key {}", now.number));
        }
    }
}

std::optional<std::string> Revocations::see_through(Duration limit) {
    if (office_.history().orders.empty()) {
        return std::nullopt;
    }
    std::vector<NodeId> nodes = remaining();
    std::erase_if(nodes, [this](NodeId node) { return !mesh_.host(node).is_up(); });  // it was destroyed
    const auto lags = [&](NodeId node) { return !office_.has_taken_effect(node); };
    resend();
    if (mesh_.run_until([&] { return std::ranges::none_of(nodes, lags); }, limit)) {
        return std::nullopt;
    }
    const NodeId node = *std::ranges::find_if(nodes, lags);
    const NodeStatus status = mesh_.status(node);
    return fmt::format("node {} has {} of {} orders, and key {}; it says: {}", static_cast<unsigned>(node),
                       status.revocation.orders, office_.history().orders.size(), status.revocation.key,
                       status.summary);
}

}  // namespace emberline
