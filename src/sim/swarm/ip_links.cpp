#include "sim/swarm/ip_links.h"

#include <utility>

#include "sim/swarm/draw.h"

// The odds and ranges here are a test's workload, not design constants.
namespace emberline {
namespace {

using namespace std::chrono_literals;

void link(Random& random, Scenario& scenario, NodeId one, NodeId other) {
    const bool dials = random.chance(0.5);
    const Duration delay = draw_span(random, 5ms, 600ms);
    scenario.ip_links.push_back(
        {.dialler = dials ? one : other,
         .listener = dials ? other : one,
         .delays = {delay, random.chance(0.5) ? delay : draw_span(random, 5ms, 600ms)},
         .jitter = draw_span(random, 1ms, 100ms),
         .kbit_s = draw_scale(random, 200, 10'000)});
}

}  // namespace

void add_ip_links(Random& random, Scenario& scenario) {
    constexpr double valley_x_m = 100'000;
    const auto any_node = [&] { return draw_one(random, scenario.nodes).id; };
    if (const NodeId gateway = any_node(); random.chance(0.7)) {
        const std::size_t units = random.chance(0.4) || scenario.radio.links ? 1 : draw_count(random, 2, 8);
        for (std::size_t unit = 0; unit < units; ++unit) {
            const auto id = static_cast<NodeId>(static_cast<unsigned>(scenario.nodes.back().id) + 1);
            const Role role = unit < 2 && random.chance(0.6) ? Role::console : Role::relay;
            scenario.nodes.push_back({id, role, {valley_x_m + 20.0 * static_cast<double>(unit), 0}});
        }
        link(random, scenario, gateway,
             scenario.nodes[scenario.nodes.size() - draw_count(random, 1, units)].id);
    }
    for (std::size_t left = draw_count(random, scenario.ip_links.empty() ? 1 : 0, 4); left > 0; --left) {
        if (const NodeId one = any_node(), other = any_node(); one != other) {
            link(random, scenario, one, other);
        }
    }
}

void add_link_outages(Random& random, Scenario& scenario) {
    for (IpLink& link : scenario.ip_links) {
        const Duration gap_max = draw_span(random, 2s, 10min);
        TrueTime at = random.chance(0.2) ? -scenario.warmup : 0s;
        while ((at += random.between(100ms, gap_max)) < scenario.duration) {
            const TrueTime end = std::min(scenario.duration, at + draw_span(random, 100ms, 40s));
            link.outages.emplace_back(std::exchange(at, end), end);
        }
    }
}

}  // namespace emberline
