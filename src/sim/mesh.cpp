#include "sim/mesh.h"

#include <algorithm>

#include "core/base/require.h"
#include "core/service/console/tagging.h"
#include "scenario/provisioning.h"

namespace emberline {
namespace {

constexpr Duration asking_interval = std::chrono::milliseconds{100};

Scenario with_spares(Scenario scenario, const std::vector<Spare>& spares) {
    require(scenario.nodes.back().id < spare_node(0), "a field leaves the highest ids to the spares");
    for (std::size_t spare = 0; spare < spares.size(); ++spare) {
        scenario.nodes.push_back({.id = spare_node(spare), .place = spares[spare].place});
    }
    return scenario;
}

SimulationOptions provisioned(const Scenario& scenario, MeshOptions options) {
    std::vector<NodeConfig>& configs = options.simulation.configs;
    if (configs.empty()) {
        configs = provision_run(scenario);
    }
    for (const Spare& spare : options.spares) {
        configs[scenario.index_of(spare.copy_of)].may_be_copy |= spare.is_copied_card;
        configs.push_back(configs[scenario.index_of(spare.copy_of)]);
        if (!spare.is_copied_card) {
            configs.back().installation = static_cast<InstallationNonce>(configs.size());
        }
    }
    return std::move(options.simulation);
}

std::vector<Action> endless_script_of(Scenario scenario) {
    scenario.duration = forever - Duration{1};
    return script_of(scenario);
}

}  // namespace

Mesh::Mesh(const Scenario& scenario, MeshOptions options)
    : scenario_(with_spares(scenario, options.spares)),
      script_(endless_script_of(scenario)),
      next_label_(scenario.commands.size()),
      simulation_(scenario_, provisioned(scenario, std::move(options)), *this) {
    for (const ScenarioNode& node : scenario.nodes) {
        nodes_.push_back(node.id);
    }
}

Station Mesh::station_of(NodeId node) const {
    return static_cast<Station>(scenario_.index_of(node));
}

void Mesh::run_for(Duration time) {
    const TrueTime end = now() + time;
    while (next_action_ < script_.size() && script_[next_action_].at <= end) {
        play(script_[next_action_++]);
    }
    simulation_.run_until(end);
}

void Mesh::play(const Action& action) {
    simulation_.run_until(action.at);
    if (on_action && !on_action(action)) {
        return;
    }
    if (action.kind == ActionKind::submit) {
        submitted_[action.item] = {scenario_.nodes[action.station].id,
                                   digest_of(command_payload(scenario_, action.item)), now(),
                                   !scenario_.commands[action.item].targets.empty()};
    }
    simulation_.play(action);
}

bool Mesh::run_until(const std::function<bool()>& done, Duration limit) {
    const TrueTime end = now() + limit;
    while (!done()) {
        if (now() >= end) {
            return false;
        }
        run_for(std::min(asking_interval, end - now()));
    }
    return true;
}

Mesh::Label Mesh::submit(NodeId console, std::string_view text) {
    Bytes payload(text.begin(), text.end());
    texts_.emplace(digest_of(payload), text);
    return submit(console, {.payload = std::move(payload), .expiry = std::nullopt});
}

Mesh::Label Mesh::submit(NodeId console, Submission submission) {
    const Label label = next_label_++;
    submitted_[label] = {console, digest_of(submission.payload), now(),
                         submission.expiry || !submission.targets.empty() || !submission.zone.empty(),
                         submission.urgent};
    if (!submission.retry_key.empty()) {
        submitted_[label].tag = tag_of(submission, console, 0);
        keyed_[label] = submission;
        keyed_[label].first_try = false;
    }
    simulation_.submit(station_of(console), std::move(submission), label);
    return label;
}

void Mesh::retry(Label label) {
    simulation_.submit(station_of(submitted_.at(label).console), keyed_.at(label), label);
}

void Mesh::act(ActionKind kind, NodeId node, std::size_t item) {
    simulation_.play({now(), kind, station_of(node), item});
}

void Mesh::cut(FaultKind kind, std::vector<NodeId> nodes) {
    std::ranges::sort(nodes);
    simulation_.medium().add_fault({.at = now(), .kind = kind, .nodes = std::move(nodes)});
}

void Mesh::boot_twin(NodeId spare, bool copy_disk) {
    SimulatedHost& twin = host(spare);
    if (copy_disk) {
        twin.disk().folder = host(twin.config().id).disk().folder;
        twin.agreement().note_copy(twin.config().id);
    }
    boot(spare);
}

bool Mesh::transmit(NodeId spare, Bytes frame) {
    Medium& medium = simulation_.medium();
    const Station station = station_of(spare);
    if (transmitters_.insert(spare).second) {
        medium.power_on(station);
    }
    const Instant at = medium.clock(station).reading_at(now()) + radio_turnaround;
    return medium.send(station, {{at, std::move(frame)}}) == SendVerdict::taken;
}

std::vector<std::string> Mesh::delivered(NodeId node) {
    const auto& log = host(node).agreement().log();
    std::vector<std::string> texts;
    for (LogIndex index = 0; index < delivered_count(node); ++index) {
        const auto found = texts_.find(log[index].digest);
        texts.push_back(found == texts_.end() ? "?" : found->second);
    }
    return texts;
}

std::vector<NodeId> Mesh::running() {
    std::vector<NodeId> nodes = nodes_;
    std::erase_if(nodes, [&](NodeId node) { return !host(node).is_running(); });
    return nodes;
}

void Mesh::on_submitted(Label label, const SubmitResult& result) {
    submitted_.at(label).refusal = result.refusal;
    submitted_.at(label).is_repeated = result.repeated;
}

void Mesh::on_progress(Label label, TrueTime at, const CommandUpdate& update) {
    Submitted& command = submitted_.at(label);
    command.restamped |= command.progress.stamp && update.stamp && command.progress.stamp != update.stamp;
    const std::optional<Stamp> stamp = update.stamp ? update.stamp : command.progress.stamp;
    command.progress = update;
    command.progress.stamp = stamp;
    if (update.state == CommandState::accepted) {
        command.accepted_at = at;
    }
    if (on_command) {
        on_command(command);
    }
}

void Mesh::on_delivered(Station /*station*/, const Delivery& delivery, const Entry& entry) {
    if (on_entry) {
        on_entry(delivery.node, entry);
    }
}

void Mesh::on_transmitted(const AirRecord& record) {
    if (on_air) {
        on_air(record);
    }
}

}  // namespace emberline
