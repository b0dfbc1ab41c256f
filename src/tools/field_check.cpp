#include "tools/field_check.h"

#include <fmt/format.h>

#include "daemon/api/command_goal.h"

namespace emberline {

std::optional<FieldCensus> take_census(const OrderDeskOptions& options, const OrderDesk& desk,
                                       Output& output) {
    using std::chrono::seconds;
    const seconds patience =
        std::chrono::floor<seconds>(std::min<std::chrono::duration<double>>(desk.time_left(), patience_max));
    output.progress(0, "asking which units are in the field");
    const auto began = std::chrono::steady_clock::now();
    const std::vector<nlohmann::json> rows =
        options.node.ask_lines(fmt::format("/v1/nodes?wait=true&stale=true&timeout_s={}", patience.count()),
                               patience + answer_patience);
    if (std::chrono::steady_clock::now() - began >= patience) {
        return std::nullopt;
    }
    FieldCensus census{.units = desk.status().at("voters").get<std::set<NodeId>>()};
    for (const nlohmann::json& row : options.node.ask_lines("/v1/roster")) {
        census.units.insert(row.at("node").get<NodeId>());
    }
    for (const nlohmann::json& row : rows) {
        const auto id = row.at("node").get<NodeId>();
        if (!row.at("heard_age_s").is_null()) {
            census.units.insert(id);
        }
        if (row.at("heard") == true && row.value("checks_proofs", nlohmann::json{}).is_boolean()) {
            census.facts[id] = {row.at("checks_proofs"), row.at("zones_code")};
            census.age_s = std::max(census.age_s, row.at("heard_age_s").get<double>());
        }
    }
    return census;
}

std::vector<NodeId> note_strangers(const FieldCensus& census, Register& known) {
    std::vector<NodeId> strangers;
    for (const NodeId id : census.units) {
        if (!known.roles.contains(id) && known.history.strangers.insert(id).second) {
            strangers.push_back(id);
        }
    }
    return strangers;
}

std::set<NodeId> relays_in_doubt(const FieldCensus& census, const Register& known) {
    std::set<NodeId> relays;
    for (const auto& [id, role] : known.roles) {
        const auto facts = census.facts.find(id);
        if (role == Role::relay && (facts == census.facts.end() ||
                                    facts->second.zones_code != code_of_zones(known.names.label_of(id)))) {
            relays.insert(id);
        }
    }
    return relays;
}

bool read_whole_log(const OrderDeskOptions& options, OrderDesk& desk, Output& output) {
    constexpr LogIndex entries_at_once = 1024;
    const auto last = desk.status().at("delivered").get<LogIndex>();
    auto next = desk.status().at("first_index").get<LogIndex>();
    // An answer ends at a damaged entry, and the next is refused until that is refilled.
    const auto read_on = [&] {
        if (desk.status().at("entries_missing") != 0) {
            return false;
        }
        const LogIndex first = next;
        std::ignore =
            call_node(options.node.address(),
                      {.target = fmt::format("/v1/log?stale=true&from={}&limit={}", next, entries_at_once),
                       .patience = answer_patience},
                      [&next](std::string_view) { return ++next > 0; });
        return next > first;
    };
    while (next <= last) {
        output.progress(static_cast<double>(next) / static_cast<double>(last),
                        "reading this console's log, which --despite-gap skips");
        if (desk.time_left().count() == 0 || !desk.wait_until(read_on, output)) {
            return false;
        }
    }
    return true;
}

}  // namespace emberline
