#include "sim/swarm/traits.h"

#include <algorithm>

#include "sim/swarm/draw.h"
#include "sim/swarm/givers.h"
#include "sim/swarm/go_on.h"
#include "sim/swarm/ip_links.h"
#include "sim/swarm/plot.h"
#include "sim/swarm/revocations.h"
#include "sim/swarm/rival_plans.h"
#include "sim/swarm/roster_changes.h"

// The odds and ranges here are a test's workload, not design constants.
namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr std::array<double, trait_names.size()> trait_odds{
    0.03, 0.06, 0.2, 0.12, 0.08, 0.25, 0.4, 0.15, 0.25, 0.05, 0.1, 0.25, 0.2, 0.1, 0.4, 0, 0.004};
// Links change the whole run, so the seeds of known bugs, which are all below this, draw none.
constexpr std::uint64_t first_linked_seed = 1'000'000'000;
constexpr std::uint64_t first_planned_seed = 2'000'000'000;  // likewise
constexpr std::uint64_t first_given_seed = 3'000'000'000;
constexpr std::uint64_t first_swept_seed = 4'000'000'000;

std::vector<NodeId> nodes_of(const Scenario& scenario, Role role) {
    std::vector<NodeId> ids;
    for (const ScenarioNode& node : scenario.nodes) {
        if (node.role == role) {
            ids.push_back(node.id);
        }
    }
    return ids;
}

void keep_some_commands(Random& random, Scenario& scenario, std::size_t count) {
    shuffle(random, scenario.commands);
    scenario.commands.resize(std::min(scenario.commands.size(), count));
}

// Everything after `at` happens that much later, so the faults under way then last through the pause.
void insert_time(Plot& plot, TrueTime at, Duration length) {
    const auto shift = [&](TrueTime& time) { time += time > at ? length : 0s; };
    for (OfferedCommand& command : plot.scenario.commands) {
        shift(command.at);
    }
    for (Fault& fault : plot.scenario.faults) {
        shift(fault.at);
        shift(fault.until);
    }
    for (ScenarioNode& node : plot.scenario.nodes) {
        std::ranges::for_each(node.moves, shift, &Waypoint::at);
    }
    std::ranges::for_each(plot.twists, shift, &Twist::at);
    plot.scenario.duration += length;
}

void offer_commands(Random& random, Scenario& scenario, TrueTime from, Duration length, std::size_t count) {
    const std::vector<NodeId> consoles = nodes_of(scenario, Role::console);
    for (; count > 0; --count) {
        const TrueTime at = random.between(from, from + length);
        scenario.commands.push_back({at, draw_one(random, consoles), usual_command_bytes});
    }
}

void add_long_outage(Random& random, Plot& plot) {
    constexpr std::size_t commands_max = 700;  // so that a whole log can still be refilled in time
    constexpr std::size_t hour_nodes_max = 16;
    Scenario& scenario = plot.scenario;
    const TrueTime at = random.between(0s, scenario.duration - 1s);
    const Duration length = draw_span(
        random, 2min, scenario.nodes.size() <= hour_nodes_max && random.chance(0.1) ? 60min : 10min);
    insert_time(plot, at, length);
    const std::size_t count = draw_count(random, 100, 500);
    keep_some_commands(random, scenario, commands_max - count);
    offer_commands(random, scenario, at, length, count);

    std::vector<NodeId> victims = random.chance(0.7) ? plot.first_voters : nodes_of(scenario, Role::relay);
    shuffle(random, victims);
    victims.resize(victims.empty() ? 0 : draw_count(random, victims.size() / 2 + 1, victims.size()));
    std::ranges::sort(victims);
    constexpr std::array kinds{FaultKind::crash, FaultKind::crash,     FaultKind::partition, FaultKind::pause,
                               FaultKind::jam,   FaultKind::disk_full, FaultKind::mute};
    scenario.faults.push_back({at, at + length, draw_one(random, kinds), victims});
}

std::uint64_t just_short_of_a_power(Random& random, std::size_t exponent_max, std::uint64_t distance_max) {
    // Fields are whole nibbles or bytes more often than not.
    const std::size_t exponent = random.chance(0.7) ? 4 * draw_count(random, 1, exponent_max / 4)
                                                    : draw_count(random, 4, exponent_max);
    const std::uint64_t power = std::uint64_t{1} << exponent;
    return power - draw_count(random, 1, std::min(power - 1, distance_max));
}

// The exponents stop short of the ends that docs/maintainers/limits.md gives for a mesh's life.
EarlierUse draw_past(Random& random, const Scenario& scenario) {
    const auto ticks = static_cast<std::uint64_t>((scenario.warmup + scenario.duration) / stamp_tick);
    return {.views = static_cast<ViewNumber>(just_short_of_a_power(random, 31, 6)),
            .stamp = static_cast<Stamp>(just_short_of_a_power(random, 39, ticks)),
            .messages = just_short_of_a_power(random, 35, 1 + scenario.commands.size())};
}

void tighten_caps(Random& random, Plot& plot) {
    constexpr std::size_t commands_per_fragment = 12;  // as many round trips as fit the time for recovery
    Caps& caps = plot.caps;
    caps = {.unaccepted_fragments = draw_count(random, 2, 12),
            .waiting_span = static_cast<Stamp>(draw_count(random, 64, 512)),
            .open_claims = draw_count(random, 2, 4),
            .refill_clients = draw_count(random, 1, 3),
            .refill_fellows = draw_count(random, 1, 3),
            .checkpoint_transfers = draw_count(random, 1, 2),
            .disputes = draw_count(random, 1, 3),
            .stray_notices = draw_count(random, 1, 3)};
    caps.unsaved_entries =
        caps.unsaved_entries * nodes_of(plot.scenario, Role::console).size() / consoles_max;
    keep_some_commands(random, plot.scenario, commands_per_fragment * caps.unaccepted_fragments);
}

// The power returns for a few seconds before it returns for good, and too few nodes for a quorum stay on in
// between. The first console misses that, and comes late.
TrueTime flicker(Random& random, Scenario& scenario, std::span<Fault> outages, TrueTime back) {
    constexpr std::size_t staying_max = 5;
    const TrueTime off_again = back + random.between(3s, 8s);
    const TrueTime for_good = off_again + draw_span(random, 5s, 90s);
    const std::size_t late = scenario.index_of(nodes_of(scenario, Role::console).front());
    outages[late].until = for_good + random.between(0s, 6s);
    std::vector<NodeId> others;
    for (const ScenarioNode& node : scenario.nodes) {
        others.push_back(node.id);
    }
    std::erase(others, scenario.nodes[late].id);
    shuffle(random, others);
    if (!others.empty()) {
        others.resize(others.size() - draw_count(random, 0, std::min(staying_max, others.size() - 1)));
        std::ranges::sort(others);
        scenario.faults.push_back({off_again, for_good, FaultKind::crash, others});
    }
    return for_good;
}

// docs/operators/guarantees.md covers this only if the consoles are there with sound disks, and in reach.
void lose_seconds(Random& random, Plot& plot) {
    constexpr Duration calm = 60s;
    Scenario& scenario = plot.scenario;
    const TrueTime at = random.between(scenario.duration / 4, scenario.duration);
    const Duration lost_max = draw_span(random, 200ms, 6s);
    TrueTime back = at + draw_span(random, 100ms, 20s);
    for (Fault& fault : scenario.faults) {
        fault.kind = fault.cuts_power() ? FaultKind::crash : fault.kind;
    }
    std::erase_if(scenario.faults, [&](const Fault& fault) { return fault.until > at - 2 * lost_max; });
    std::erase_if(plot.twists, [](const Twist& twist) {
        return twist.kind != TwistKind::rich_command && twist.kind != TwistKind::replay;
    });
    for (ScenarioNode& node : scenario.nodes) {
        node.moves.clear();
        const bool loses = node.role == Role::relay;
        scenario.faults.push_back({at,
                                   back + random.between(0s, 2s),
                                   loses ? FaultKind::rollback : FaultKind::crash,
                                   {node.id},
                                   loses ? random.between(lost_max / 2, lost_max) : 0s});
    }
    offer_commands(random, scenario, at - std::min(at, lost_max), lost_max, draw_count(random, 1, 12));
    if (random.chance(0.5)) {
        back = flicker(random, scenario, std::span{scenario.faults}.last(scenario.nodes.size()), back);
    }
    scenario.duration = std::max(scenario.duration, back + calm);
    plot.reckless = false;
}

// An island outlasts a power cut to the rest, and steps their clock when it returns. Some miss that, by a cut
// or with their power off, and so bring old clocks and stamps into the next round.
void add_clock_steps(Random& random, Plot& plot) {
    Scenario& scenario = plot.scenario;
    const std::vector<NodeId> consoles = nodes_of(scenario, Role::console);
    std::vector<NodeId> everyone = nodes_of(scenario, Role::relay);
    everyone.insert(everyone.end(), consoles.begin(), consoles.end());
    const auto strike = [&](FaultKind kind, TrueTime from, TrueTime until, std::span<const NodeId> nodes) {
        std::vector<NodeId> victims{nodes.begin(), nodes.end()};
        std::ranges::sort(victims);
        scenario.faults.push_back({from, until, kind, victims});
        scenario.duration = std::max(scenario.duration, until);
    };
    const auto draw_few = [&] {
        shuffle(random, everyone);
        return std::span{everyone}.first(draw_count(random, 1, 1 + everyone.size() / 8));
    };
    TrueTime at = random.between(0s, scenario.duration);
    for (std::size_t rounds = everyone.size() > 1 ? draw_count(random, 1, 3) : 0; rounds > 0; --rounds) {
        const TrueTime back = at + draw_span(random, 100ms, 90s);
        const TrueTime returns = back + random.between(0s, 70s);
        const std::span island = draw_few();
        strike(FaultKind::partition, at, returns, island);
        strike(FaultKind::crash, at, back, std::span{everyone}.subspan(island.size()));
        for (const FaultKind kind : {FaultKind::partition, FaultKind::crash}) {
            const TrueTime from = random.between(back, returns + 20s);
            const TrueTime until = from + random.between(1s, 90s);
            strike(kind, from, until, draw_few());
        }
        const TrueTime end = returns + random.between(1s, 40s);
        for (std::size_t left = draw_count(random, 5, 20); left > 0; --left) {
            const TrueTime given = random.between(at, end);
            plot.twists.push_back({given, TwistKind::rich_command, draw_one(random, consoles)});
        }
        scenario.duration = std::max(scenario.duration, at = end);
    }
}

// Most retries follow a fault at a console, as they do in the field.
void add_retries(Random& random, Plot& plot) {
    Scenario& scenario = plot.scenario;
    const std::vector<NodeId> consoles = nodes_of(scenario, Role::console);
    const auto add = [&](TwistKind kind, NodeId console, TrueTime at) {
        plot.twists.push_back({std::clamp<TrueTime>(at, 0s, scenario.duration), kind, console});
    };
    for (std::size_t left = draw_count(random, 1, 4); left > 0; --left) {
        const NodeId console = draw_one(random, consoles);
        const TrueTime at = random.between(0s, scenario.duration - 1s);
        const TrueTime back = std::min(at + draw_span(random, 100ms, 10s), scenario.duration);
        const FaultKind kind =
            draw_one(random, std::array{FaultKind::crash, FaultKind::wipe,
                                        plot.reckless ? FaultKind::wipe : FaultKind::rollback});
        scenario.faults.push_back(
            {at, back, kind, {console}, kind == FaultKind::rollback ? draw_span(random, 10ms, 20s) : 0s});
        for (std::size_t tries = draw_count(random, 1, 6); tries > 0; --tries) {
            add(TwistKind::keyed_command, console, at - draw_span(random, 1ms, 15s));
            add(TwistKind::retry, console, back + draw_span(random, 1ms, 20s));
            add(TwistKind::retry, console, random.between(0s, scenario.duration));
        }
    }
}

void slow_disks_down(Random& random, Plot& plot) {
    Scenario& scenario = plot.scenario;
    for (std::size_t left = draw_count(random, 1, 3); left > 0; --left) {
        std::vector<NodeId> victims =
            random.chance(0.5) ? plot.first_voters : nodes_of(scenario, Role::console);
        shuffle(random, victims);
        victims.resize(draw_count(random, 1, victims.size()));
        std::ranges::sort(victims);
        const TrueTime at = random.between(0s, scenario.duration - 1s);
        scenario.faults.push_back({.at = at,
                                   .until = std::min(at + draw_span(random, 2s, 90s), scenario.duration),
                                   .kind = FaultKind::slow_disk,
                                   .nodes = victims,
                                   .sync_time = draw_span(random, 20ms, 5s)});
    }
}

// Short commands that come together share a message.
void cluster_short_commands(Random& random, Scenario& scenario) {
    constexpr std::size_t bytes_max = 70;
    TrueTime last{};
    for (OfferedCommand& command : scenario.commands) {
        command.bytes = draw_count(random, 1, bytes_max);
        command.at = last = random.chance(0.8)
                                ? std::min(last + draw_span(random, 1ms, 50ms), scenario.duration)
                                : command.at;
    }
}

void vary_sizes(Random& random, Scenario& scenario) {
    if (random.chance(0.25)) {
        cluster_short_commands(random, scenario);
        return;
    }
    for (OfferedCommand& command : scenario.commands) {
        command.bytes = random.chance(0.7)
                            ? draw_count(random, 180, 233)
                            : static_cast<std::size_t>(draw_scale(random, 1, command_bytes_max + 1));
    }
}

}  // namespace

Traits draw_traits(Random& random, std::uint64_t seed) {
    Traits traits;
    for (std::size_t trait = 0; trait < trait_odds.size(); ++trait) {
        if ((static_cast<Trait>(trait) == Trait::ip_links && seed < first_linked_seed) ||
            (static_cast<Trait>(trait) == Trait::rival_plans && seed < first_planned_seed) ||
            (static_cast<Trait>(trait) == Trait::givers && seed < first_given_seed) ||
            (static_cast<Trait>(trait) == Trait::sweeps && seed < first_swept_seed)) {
            continue;
        }
        // Traits that came later draw aside, so that the seeds of known bugs keep their plots.
        Random aside{Seed{Random{random}.next() + trait}};
        if ((trait <= static_cast<std::size_t>(Trait::go_on) ? random : aside).chance(trait_odds.at(trait))) {
            traits.add(static_cast<Trait>(trait));
        }
    }
    return traits;
}

void apply_traits(Random& random, Plot& plot) {
    Scenario& scenario = plot.scenario;
    if (plot.traits.has(Trait::collections) || plot.traits.has(Trait::sweeps)) {
        constexpr double commands_per_s_max = 3;
        keep_some_commands(random, scenario,
                           static_cast<std::size_t>(commands_per_s_max * to_seconds(scenario.duration)));
    }
    if (plot.traits.has(Trait::clock_steps)) {
        add_clock_steps(random, plot);
    }
    if (plot.traits.has(Trait::retries)) {
        add_retries(random, plot);
    }
    if (plot.traits.has(Trait::slow_disks)) {
        slow_disks_down(random, plot);
    }
    if (plot.traits.has(Trait::long_outage)) {
        add_long_outage(random, plot);
    }
    if (plot.traits.has(Trait::lost_seconds)) {
        lose_seconds(random, plot);
    }
    if (plot.traits.has(Trait::tight_caps)) {
        tighten_caps(random, plot);
    }
    if (plot.traits.has(Trait::any_size)) {
        vary_sizes(random, scenario);
    }
    if (plot.traits.has(Trait::ip_links)) {
        add_link_outages(random, scenario);
    }
    if (plot.traits.has(Trait::go_on)) {
        add_orders_to_go_on(random, plot);
    } else if (plot.traits.has(Trait::revocations)) {
        add_revocations(random, plot);
    }
    if (plot.traits.has(Trait::old_counters)) {
        plot.past = draw_past(random, scenario);
    }
    if (plot.traits.has(Trait::roster_changes)) {
        add_roster_changes(random, plot);
    } else if (plot.traits.has(Trait::givers)) {
        add_givers(random, plot);
    }
    if (plot.traits.has(Trait::rival_plans)) {
        add_rival_plans(random, plot);
    }
    std::ranges::stable_sort(scenario.commands, {}, &OfferedCommand::at);
    std::ranges::stable_sort(scenario.faults, {}, &Fault::at);
    std::ranges::stable_sort(plot.twists, {}, &Twist::at);
}

}  // namespace emberline
