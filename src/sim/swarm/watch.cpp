#include "sim/swarm/watch.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "core/base/require.h"
#include "core/wire/key_answer.h"

namespace emberline {
namespace {

constexpr Duration round_interval = std::chrono::milliseconds{500};

std::string ids_of(const std::vector<NodeId>& nodes) {
    std::string text;
    for (const NodeId node : nodes) {
        text += fmt::format(" {}", static_cast<unsigned>(node));
    }
    return text;
}

}  // namespace

Watch::Watch(Mesh& mesh, const TrialOptions& options, VoterBudget& budget, TrialResult& result)
    : mesh_(mesh), options_(options), budget_(budget), result_(result) {
    for (const Founder& founder : mesh.host(mesh.nodes().front()).config().founders) {
        newest_.voter_indexes.push_back(founder.node);
    }
    founding_.insert(newest_.voter_indexes.begin(), newest_.voter_indexes.end());
    budget_.add_view(0, newest_.voter_indexes);
}

void Watch::reach(Branch branch, bool reached) {
    if (reached) {
        result_.reached.set(static_cast<std::size_t>(branch));
    }
}

void Watch::say(NodeId node, std::string_view words) const {
    if (options_.trace) {
        options_.trace(
            fmt::format("{:10.6f} node {}: {}", to_seconds(mesh_.now()), static_cast<unsigned>(node), words));
    }
}

void Watch::describe(const Plot& plot) const {
    if (!options_.trace) {
        return;
    }
    const Scenario& scenario = plot.scenario;
    options_.trace(fmt::format(
        "{} of {} nodes, {} of them consoles; loss {} to {}; {} commands; founders{}; heals at {:.3f}",
        plot.layout, scenario.nodes.size(),
        std::ranges::count(scenario.nodes, Role::console, &ScenarioNode::role), scenario.radio.loss_min,
        scenario.radio.loss_max, scenario.commands.size(), ids_of(newest_.voter_indexes),
        to_seconds(scenario.duration)));
    for (std::size_t trait = 0; trait < trait_names.size(); ++trait) {
        if (plot.traits.has(static_cast<Trait>(trait))) {
            options_.trace(fmt::format("with {}", trait_names.at(trait)));
        }
    }
    if (plot.past.views > 0) {
        options_.trace(fmt::format("after {} views, {} ticks and {} messages", plot.past.views,
                                   plot.past.stamp, plot.past.messages));
    }
    for (const IpLink& link : scenario.ip_links) {
        std::string outages;
        for (const auto& [start, end] : link.outages) {
            outages += fmt::format("; out from {:.3f} to {:.3f}", to_seconds(start), to_seconds(end));
        }
        options_.trace(fmt::format("IP link{}: {} and {} ms{}", ids_of({link.dialler, link.listener}),
                                   link.delays[0].count() / 1000, link.delays[1].count() / 1000, outages));
    }
    for (const Fault& fault : scenario.faults) {
        options_.trace(
            fmt::format("from {:.3f} to {:.3f}: {}{}", to_seconds(fault.at), to_seconds(fault.until),
                        fault_kind_names.at(static_cast<std::size_t>(fault.kind)), ids_of(fault.nodes)));
    }
}

void Watch::tell_command(const Mesh::Submitted& command) const {
    say(command.console, fmt::format("command {:016x} is {}, last stamp {}", command.digest,
                                     command_state_names.at(static_cast<std::size_t>(command.progress.state)),
                                     command.progress.stamp.value_or(0)));
}

void Watch::see_frame(const AirRecord& record) {
    const auto salt = result_.fingerprint + static_cast<std::uint64_t>(record.started.count());
    result_.fingerprint = XXH3_64bits_withSeed(record.frame.data(), record.frame.size(), salt);
    reach(Branch::key_answered, read_key_answer(record.frame).has_value());
    // Receipts travel by unicast too, but not before some command has had targets.
    const auto may_have_targets = [](const auto& labelled) { return labelled.second.may_lapse; };
    if (record.purpose == Purpose::unicast &&
        !result_.reached[static_cast<std::size_t>(Branch::unicast_collection)]) {
        reach(Branch::unicast_collection, std::ranges::none_of(mesh_.submitted(), may_have_targets));
    }
    const SimulatedHost& sender = mesh_.simulation().host(record.sender);
    if (sender.is_up()) {
        see_membership(sender.config().id, sender.order().membership());
        reach(Branch::field_swept, record.purpose == Purpose::data && sender.order().is_wide());
    }
    if (mesh_.now() >= next_round_) {
        next_round_ = mesh_.now() + round_interval;
        std::ranges::for_each(mesh_.nodes(), [this](NodeId node) { see_node(node); });
    }
}

void Watch::see_membership(NodeId node, const Membership& membership) {
    if (!budget_.add_view(membership.number, membership.voter_indexes) ||
        membership.number < newest_.number) {
        return;
    }
    say(node, fmt::format("view {} from stamp {}; sources{}; voters{}", membership.number, membership.start,
                          ids_of(membership.source_indexes), ids_of(membership.voter_indexes)));
    const auto has_lost = [](const std::vector<NodeId>& before, const std::vector<NodeId>& after) {
        return std::ranges::any_of(
            before, [&](NodeId one) { return one != no_node && std::ranges::count(after, one) == 0; });
    };
    reach(Branch::voter_replaced,
          newest_.number > 0 && has_lost(newest_.voter_indexes, membership.voter_indexes));
    reach(Branch::source_dropped, has_lost(newest_.source_indexes, membership.source_indexes));
    newest_ = membership;
}

void Watch::see_action(const Action& action) {
    const NodeId node = mesh_.nodes()[action.station];
    if (action.kind != ActionKind::submit) {
        say(node, action_kind_names.at(static_cast<std::size_t>(action.kind)));
    }
    if (action.kind == ActionKind::power_off) {
        see_node(node);
        reach(Branch::crash_in_a_write, mesh_.host(node).sync_due() != forever);
        reach(Branch::every_node_down, std::ranges::all_of(mesh_.nodes(), [&](NodeId other) {
                  return other == node || !mesh_.host(other).is_up();
              }));
    }
}

// The newest entry, and in turn each older one. Reading a node's disk would make it notice damage.
void Watch::check_ages(NodeId node, LogIndex delivered) {
    const Agreement& agreement = mesh_.host(node).agreement();
    if (!mesh_.host(node).is_running() || delivered == 0) {
        return;
    }
    for (const LogIndex index : {delivered, 1 + ages_checked_++ % delivered}) {
        if (const Entry* const entry = agreement.entry_of_all_histories(index)) {
            Freshness freshness;
            mesh_.call(node, [&](Node& reader, Instant now) {
                freshness = reader.freshness(now, *entry);
                agreement.aged(*entry, freshness, mesh_.now());
            });
            reach(Branch::read_as_expired, freshness.expiry == Expiry::expired);
            reach(Branch::dated_across_a_step,
                  freshness.age_max && !freshness.age &&
                      freshness.age_max < mesh_.now() - mesh_.host(node).booted_at());
        }
    }
}

void Watch::see_node(NodeId node) {
    const SimulatedHost& host = mesh_.host(node);
    if (!host.is_up()) {
        return;
    }
    see_membership(node, host.order().membership());
    const NodeStatus status = host.status();
    if (status.view > 0 && !status.disk_failing && host.sync_due() == forever && founding_.erase(node) > 0 &&
        founding_.empty()) {
        budget_.close_founding();
    }
    require(status.first_index <= mesh_.host(node).disk().folder.first_index_max,
            "a node skips entries only on an order to start at the present");
    check_ages(node, status.delivered);
    reach(Branch::log_refilled, status.entries_refilled > 0);
    reach(Branch::disk_failing, status.disk_failing);
    reach(Branch::stamping_held_back, status.source && status.queued > 0 && status.pending > 0 &&
                                          !status.disk_failing && !host.order().can_stamp());
    for (const auto& [key, notice] : host.gossip_store().notices()) {
        // Founding always ends by force, so it does not count.
        reach(Branch::forced_view_change, key.topic == Topic::acceptance && status.view > 0);
        if (key.topic == Topic::proposal) {
            const std::uint64_t first = first_proposals_.try_emplace(key, notice.version).first->second;
            reach(Branch::second_proposal, notice.version != first);
        }
    }
    if (options_.trace) {
        const std::string_view pause =
            status.pause ? pause_cause_names.at(static_cast<std::size_t>(status.pause->cause)) : "runs";
        const std::string state = fmt::format("view {}{}{}, {}{}", status.view, status.voter ? ", voter" : "",
                                              status.source ? ", source" : "", pause,
                                              status.pause ? ids_of(status.pause->waiting_for) : "");
        if (std::exchange(last_said_[node], state) != state) {
            say(node, fmt::format("{}; delivered {}", state, status.delivered));
        }
    }
}

void Watch::see_end() {
    for (const NodeId node : mesh_.running()) {
        see_node(node);
        const NodeStatus status = mesh_.status(node);
        const OrderFeed& order = mesh_.host(node).order();
        say(node,
            fmt::format(
                "ends in view {} with {} delivered, {} queued, {} pending, {} neighbours, holding {}, "
                "stable {}, backlog {}, notices {:04x}: {} {}",
                status.view, status.delivered, status.queued, status.pending, status.transport.neighbours,
                order.watermarks().holding.through, order.watermarks().stable, order.backlog(),
                static_cast<std::uint16_t>(mesh_.host(node).gossip_store().digest()), status.summary,
                fmt::join(status.alarms, " ")));
    }
    for (const auto& [label, command] : mesh_.submitted()) {
        reach(Branch::command_restamped, command.restamped);
        reach(Branch::command_refused, command.refusal.has_value());
        reach(Branch::command_in_doubt, command.progress.state == CommandState::in_doubt);
        reach(Branch::command_expired, command.progress.state == CommandState::expired);
        reach(Branch::command_superseded, !command.progress.superseded_by.empty());
    }
    const Agreement& agreement = mesh_.host(mesh_.nodes().front()).agreement();
    reach(Branch::command_overridden, std::ranges::count(agreement.verdicts(), Verdict::overridden) > 0);
    result_.delivered = agreement.log().size();
}

}  // namespace emberline
