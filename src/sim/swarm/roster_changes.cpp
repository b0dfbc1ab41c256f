#include "sim/swarm/roster_changes.h"

#include <fmt/format.h>

#include "sim/swarm/draw.h"

// The odds and ranges here are a test's workload, not design constants.
namespace emberline {
namespace {

using namespace std::chrono_literals;

// Few, so that commands and changes meet on them.
constexpr std::array<std::string_view, 3> zone_names{"east", "north", "south"};
constexpr std::size_t busy_units = 3;

std::vector<std::string> draw_zones(Random& random) {
    std::vector<std::string> zones;
    for (const std::string_view zone : zone_names) {
        if (random.chance(0.35)) {
            zones.emplace_back(zone);
        }
    }
    return zones;
}

std::size_t draw_unit(Random& random, std::size_t units) {
    return units - 1 -
           static_cast<std::size_t>(random.below(random.chance(0.7) ? std::min(units, busy_units) : units));
}

}  // namespace

void add_roster_changes(Random& random, Plot& plot) {
    Scenario& scenario = plot.scenario;
    std::vector<NodeId> consoles;
    for (ScenarioNode& node : scenario.nodes) {
        node.label = {node.id, fmt::format("gate-{}", fmt::underlying(node.id)), draw_zones(random)};
        if (node.role == Role::console) {
            consoles.push_back(node.id);
        }
    }
    const auto add = [&](TwistKind kind, NodeId node, TrueTime at) {
        plot.twists.push_back({std::clamp<TrueTime>(at, 0s, scenario.duration), kind, node});
    };
    // A retired relay gets no later key, and the field may fall apart without it.
    const bool keeps_key = !plot.traits.has(Trait::revocations);
    const bool needs_sound_disks = plot.traits.has(Trait::lost_seconds) || plot.traits.has(Trait::go_on);
    for (std::size_t changes = draw_count(random, 1, 8); changes > 0; --changes) {
        const TrueTime at = near_a_fault(random, scenario);
        const ScenarioNode& unit = scenario.nodes.at(draw_unit(random, scenario.nodes.size()));
        const double kind = random.fraction();
        if (kind < 0.25 && !needs_sound_disks) {
            add(TwistKind::swap_unit, random.chance(0.5) ? unit.id : draw_one(random, consoles), at);
        } else {
            add(kind > 0.85 && unit.role == Role::relay && keeps_key ? TwistKind::retire : TwistKind::relabel,
                unit.id, at);
        }
        for (std::size_t commands = draw_count(random, 1, 10); commands > 0; --commands) {
            const NodeId console = draw_one(random, consoles);
            const Duration distance = draw_span(random, 1ms, 20s);
            add(TwistKind::named_command, console, random.chance(0.3) ? at - distance : at + distance);
        }
        const NodeId console = draw_one(random, consoles);
        add(TwistKind::resend_orders, console, at + draw_span(random, 1s, 30s));
    }
}

RosterChanges::RosterChanges(const Plot& plot, Mesh& mesh, Watch& watch, Revocations& revocations, Seed seed)
    : mesh_(mesh), watch_(watch), revocations_(revocations), random_(seed), check_(plot.scenario, mesh) {
    std::ranges::transform(plot.scenario.nodes, std::back_inserter(labels_), &ScenarioNode::label);
}

bool RosterChanges::play(const Twist& twist, const std::function<bool()>& afford_wipe) {
    const bool is_running = mesh_.host(twist.node).is_running();
    if (twist.kind == TwistKind::relabel) {
        relabel(twist.node);
    } else if (twist.kind == TwistKind::retire) {
        revocations_.office().retire({twist.node});
        revocations_.resend();
    } else if (twist.kind == TwistKind::named_command && is_running) {
        command_at(twist.node);
    } else if (twist.kind == TwistKind::swap_unit && is_running && !revocations_.is_revoked(twist.node) &&
               afford_wipe()) {
        swap(twist.node);
    } else {
        return false;
    }
    return true;
}

void RosterChanges::relabel(NodeId unit) {
    UnitLabel& label = labels_.at(mesh_.station_of(unit));
    const double kind = random_.fraction();
    std::vector<UnitLabel> absent;
    if (kind < 0.4) {
        std::swap(label.name, labels_.at(draw_unit(random_, labels_.size())).name);
    } else if (kind < 0.85) {
        label.zones = draw_zones(random_);
    } else {
        for (UnitLabel& each : labels_) {
            each.zones = draw_zones(random_);
        }
        // Units that are never switched on make it a change of several records.
        for (std::uint16_t id = 60'000; id < 60'020; ++id) {
            absent.push_back({NodeId{id}, fmt::format("{:060x}", random_.next())});
        }
    }
    absent.insert(absent.begin(), labels_.begin(), labels_.end());
    revocations_.office().relabel(std::move(absent));
    revocations_.resend();
}

void RosterChanges::swap(NodeId unit) {
    mesh_.crash(unit);
    revocations_.office().install_new_unit(
        unit, random_.chance(0.3) ? std::optional{labels_.at(mesh_.station_of(unit))} : std::nullopt);
    mesh_.boot(unit);
    watch_.reach(Branch::unit_swapped);
}

void RosterChanges::command_at(NodeId console) {
    std::string text = fmt::format("named {:x}", random_.next());
    text.resize(random_.chance(0.7) ? text.size() : usual_command_bytes, '.');
    Submission submission{.payload = Bytes(text.begin(), text.end()), .urgent = random_.chance(0.3)};
    submission.expiry = random_.chance(0.3) ? std::optional{draw_span(random_, 1s, 30s)} : std::nullopt;
    const UnitLabel& unit = labels_.at(draw_unit(random_, labels_.size()));
    if (random_.chance(0.5)) {
        submission.zone = draw_one(random_, zone_names);
        if (mesh_.submitted().size() % 2 == 0) {
            submission.zone_shown_at = mesh_.host(console).node().roster().complete_at(submission.zone);
        }
    } else if (random_.chance(0.6)) {
        submission.by_name = true;
        mesh_.call(console,
                   [&](Node& node, Instant) { submission.targets = node.roster().called(unit.name); });
        check_.note_name(submission.payload, unit.name);
    } else {
        submission.targets = {unit.id};
    }
    if (submission.zone.empty() && random_.chance(0.4)) {
        submission.if_quiet_since = mesh_.delivered_count(console);
    }
    mesh_.submit(console, std::move(submission));
}

void RosterChanges::check_senders() {
    check_.check_senders();
    watch_.reach(Branch::name_moved_first, check_.has_seen_name_lost());
}

}  // namespace emberline
