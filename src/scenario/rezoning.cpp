#include "scenario/rezoning.h"

#include "core/service/admin/amendments.h"

namespace emberline {

std::vector<Bytes> sign_rezonings(const Scenario& scenario, std::size_t last, const Authority& authority) {
    FoundingRoster founding;
    for (const ScenarioNode& node : scenario.nodes) {
        founding.directory.add({node.id, node.label.name, node.label.zones});
    }
    RosterLog roster{std::move(founding)};
    std::vector<Bytes> records;
    for (const Rezoning& rezoning : std::span{scenario.rezonings}.first(last + 1)) {
        LabelChange change;
        for (const NodeId node : rezoning.nodes) {
            change.labels.emplace_back(roster.directory().label_of(node)).zones = rezoning.zones;
        }
        const Bytes previous = records.empty() ? Bytes{} : records.back();
        for (const Bytes& record : sign_amendments(roster, change, previous, authority.signing_key())) {
            records.push_back(record);
            roster.apply(records.size(), read_order_as<UnitRecord>(record).value());
        }
    }
    return records;
}

std::vector<NodeId> ever_in_zone(const Scenario& scenario, std::string_view zone) {
    std::set<NodeId> members;
    for (const ScenarioNode& node : scenario.nodes) {
        if (std::ranges::count(node.label.zones, zone) > 0) {
            members.insert(node.id);
        }
    }
    for (const Rezoning& rezoning : scenario.rezonings) {
        if (std::ranges::count(rezoning.zones, zone) > 0) {
            members.insert(rezoning.nodes.begin(), rezoning.nodes.end());
        }
    }
    return {members.begin(), members.end()};
}

}  // namespace emberline
