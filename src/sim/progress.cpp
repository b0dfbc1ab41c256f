#include "sim/progress.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/replica/order_status.h"

namespace emberline {
namespace {

using Problem = std::optional<std::string>;

Problem blame(Mesh& mesh, NodeId node, std::string_view what) {
    return fmt::format("node {} {}; it says: {}", static_cast<unsigned>(node), what,
                       mesh.status(node).summary);
}

Problem lag_of(Mesh& mesh, NodeId node) {
    const LogIndex longest = mesh.host(node).agreement().log().size();
    const NodeStatus status = mesh.status(node);
    if (status.first_index > mesh.host(node).disk().folder.first_index_max) {
        return blame(mesh, node, fmt::format("has skipped to entry {} unasked", status.first_index));
    }
    if (mesh.delivered_count(node) < longest && status.first_index <= longest) {
        return blame(mesh, node, fmt::format("has delivered {} of {}", mesh.delivered_count(node), longest));
    }
    if (status.halted) {
        return blame(mesh, node, "has halted");
    }
    if (status.queued + status.pending > 0) {
        return blame(mesh, node,
                     fmt::format("has {} commands queued and {} pending", status.queued, status.pending));
    }
    return std::nullopt;
}

// Reading the log back also makes a node find its damage, and refill it.
Problem gap_in_log_of(Mesh& mesh, NodeId node) {
    Agreement& agreement = mesh.host(node).agreement();
    std::size_t missing = 0;
    mesh.call(node, [&](Node& reader, Instant now) {
        for (LogIndex index = reader.status(now).first_index; index <= agreement.log().size(); ++index) {
            const service::Reading reading = reader.read(now, index, {.proves_all = false});
            if (const auto* const judged = std::get_if<service::Delivery>(&reading)) {
                agreement.delivered(judged->entry, digest_of(judged->entry.payload), mesh.now());
                agreement.aged(judged->entry, judged->freshness, mesh.now());
            } else {
                ++missing;
            }
        }
    });
    return missing == 0 ? std::nullopt
                        : blame(mesh, node, fmt::format("cannot read {} entries back", missing));
}

bool has_try(Mesh& mesh, NodeId node, const TryTag& tag) {
    bool is_found = false;
    mesh.call(node, [&](Node& reader, Instant now) {
        for (LogIndex index = reader.status(now).delivered; index > 0 && !is_found; --index) {
            const service::Reading reading = reader.read(now, index, {.proves_all = false});
            const auto* const judged = std::get_if<service::Delivery>(&reading);
            const std::optional<TryTag> other = judged != nullptr ? try_tag_of(judged->entry) : std::nullopt;
            is_found = other && have_same_hash(*other, tag);
        }
    });
    return is_found;
}

Problem lost_command_of(Mesh& mesh, NodeId console, bool forgetful) {
    std::multiset<Digest> logged;
    for (const Agreement::Command& command : mesh.host(console).agreement().log()) {
        if (command.console == console) {
            logged.insert(command.digest);
        }
    }
    for (const auto& [label, command] : mesh.submitted()) {
        const CommandState state = command.progress.state;
        const bool saved = state == CommandState::queued || state == CommandState::pending ||
                           state == CommandState::in_doubt ||
                           (state == CommandState::unsent && !command.may_lapse);
        if (command.console != console || (state != CommandState::accepted && (!saved || forgetful))) {
            continue;
        }
        const auto found = logged.find(command.digest);
        if (command.tag ? !has_try(mesh, console, *command.tag) : found == logged.end()) {
            return blame(mesh, console,
                         fmt::format("has lost the command of {:.3f} s, last seen {}", to_seconds(command.at),
                                     command_state_names.at(static_cast<std::size_t>(state))));
        }
        if (!command.tag) {
            logged.erase(found);
        }
    }
    return std::nullopt;
}

Problem first_of(const std::vector<NodeId>& nodes, const std::function<Problem(NodeId)>& check) {
    for (const NodeId node : nodes) {
        if (Problem problem = check(node)) {
            return problem;
        }
    }
    return std::nullopt;
}

}  // namespace

std::optional<std::string> find_breach(Mesh& mesh, const std::vector<NodeId>& nodes) {
    for (const auto& [label, command] : mesh.submitted()) {
        const auto& log = mesh.host(command.console).agreement().log();
        if (command.accepted_at && !log.empty() && command.progress.stamp < log.back().stamp &&
            std::ranges::count(log, command.digest, &Agreement::Command::digest) == 0) {
            return fmt::format("the log has passed over the accepted command of {:.3f} s",
                               to_seconds(command.at));
        }
    }
    return first_of(nodes, [&](NodeId node) -> Problem {
        if (!mesh.host(node).is_up()) {
            return std::nullopt;
        }
        const NodeStatus status = mesh.status(node);
        if (std::ranges::count(status.alarms, describe(Alarm::views_conflict)) > 0) {
            return blame(mesh, node, "has seen two different views");
        }
        return status.halted ? blame(mesh, node, "has halted") : std::nullopt;
    });
}

std::optional<std::string> demand_progress(Mesh& mesh, const std::vector<NodeId>& nodes, Duration limit,
                                           const std::set<NodeId>& forgetful) {
    std::vector<NodeId> consoles = nodes;
    std::erase_if(consoles, [&](NodeId node) { return mesh.host(node).config().role != Role::console; });
    std::map<NodeId, Mesh::Label> probes;
    // A console may refuse for a while, as until it has seen that its disk works again. One that has yet to
    // learn that its disk is old may stamp a probe, and must then call it in doubt.
    const auto needs_probe = [&](NodeId console) {
        if (!probes.contains(console)) {
            return true;
        }
        const Mesh::Submitted& probe = mesh.submitted().at(probes[console]);
        return probe.refusal ||
               (probe.progress.state == CommandState::in_doubt && forgetful.contains(console));
    };
    const auto unaccepted_probe_of = [&](NodeId console) -> Problem {
        if (needs_probe(console)) {
            probes[console] = mesh.submit(console, fmt::format("probe {}", mesh.submitted().size()));
        }
        return mesh.submitted().at(probes[console]).accepted_at
                   ? std::nullopt
                   : blame(mesh, console, "does not get a new command accepted");
    };
    std::ranges::for_each(consoles, unaccepted_probe_of);

    // The cheap checks come first, and each runs only once those before it pass.
    Problem problem;
    const auto is_whole = [&] {
        problem = first_of(consoles, unaccepted_probe_of);
        problem = problem ? problem : first_of(nodes, [&](NodeId node) { return lag_of(mesh, node); });
        problem = problem ? problem : first_of(consoles, [&](NodeId console) {
            return lost_command_of(mesh, console, forgetful.contains(console));
        });
        problem = problem ? problem : first_of(nodes, [&](NodeId node) { return gap_in_log_of(mesh, node); });
        return !problem;
    };
    mesh.run_until(is_whole, limit);
    return problem;
}

}  // namespace emberline
