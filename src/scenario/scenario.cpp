#include "scenario/scenario.h"

#include <algorithm>

#include "core/base/require.h"
#include "scenario/streams.h"

namespace emberline {

std::optional<std::size_t> Scenario::find(NodeId id) const {
    const auto found = std::ranges::lower_bound(nodes, id, {}, &ScenarioNode::id);
    if (found == nodes.end() || found->id != id) {
        return std::nullopt;
    }
    return static_cast<std::size_t>(found - nodes.begin());
}

std::size_t Scenario::index_of(NodeId id) const {
    const auto index = find(id);
    if (!index) {
        invariant_broken("the node is in the scenario");
    }
    return *index;
}

Bytes command_payload(const Scenario& scenario, std::size_t command) {
    if (!scenario.texts.empty()) {
        return scenario.texts.at(command);
    }
    Random random = stream_of(scenario.seed, Stream::payload, command);
    Bytes payload(scenario.commands.at(command).bytes);
    std::ranges::generate(payload, [&] { return static_cast<std::uint8_t>(random.next()); });
    return payload;
}

Duration acting_time(const Scenario& scenario, NodeId target, std::uint64_t digest) {
    const auto [least, most] = scenario.acting;
    Random random = stream_of(scenario.seed, Stream::acting, digest + static_cast<std::uint64_t>(target));
    return least == most ? least : random.between(least, most);
}

Submission submission_of(const Scenario& scenario, std::size_t command) {
    const OfferedCommand& offered = scenario.commands.at(command);
    return {.payload = command_payload(scenario, command),
            .retry_key = std::to_string(command),
            .expiry = std::nullopt,
            .urgent = offered.urgent,
            .targets = offered.zone.empty() ? offered.targets : std::vector<NodeId>{},
            .first_try = true,
            .zone = offered.zone};
}

}  // namespace emberline
