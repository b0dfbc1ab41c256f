#include "tools/field_check.h"

#include <fmt/format.h>

namespace emberline {

std::set<NodeId> listed_units(const OrderDeskOptions& options, const OrderDesk& desk) {
    auto units = desk.status().at("voters").get<std::set<NodeId>>();
    for (const nlohmann::json& row : options.node.ask_lines("/v1/roster")) {
        units.insert(row.at("node").get<NodeId>());
    }
    return units;
}

std::optional<std::set<NodeId>> call_roll(const OrderDeskOptions& options, OrderDesk& desk, Output& output,
                                          const std::function<bool()>& is_ready) {
    nlohmann::json roll = options.node.ask("POST", "/v1/roll-call");
    const auto has_ended = [&] {
        roll = options.node.ask("GET", "/v1/roll-call");
        return is_ready() && !roll.at("answered").is_null();
    };
    return desk.wait_until(has_ended, output) ? std::optional{roll.at("answered").get<std::set<NodeId>>()}
                                              : std::nullopt;
}

std::vector<NodeId> note_strangers(const std::set<NodeId>& units, Register& known) {
    std::vector<NodeId> strangers;
    for (const NodeId id : units) {
        if (!known.roles.contains(id) && known.history.strangers.insert(id).second) {
            strangers.push_back(id);
        }
    }
    return strangers;
}

bool read_whole_log(const OrderDeskOptions& options, OrderDesk& desk, Output& output) {
    constexpr LogIndex entries_at_once = 1024;
    const auto last = desk.status().at("delivered").get<LogIndex>();
    auto next = desk.status().at("first_index").get<LogIndex>();
    std::string start;
    // An answer ends at a damaged entry, and the next is refused until that is refilled.
    const auto read_on = [&] {
        if (desk.status().at("entries_missing") != 0) {
            return false;
        }
        const LogIndex first = next;
        std::ignore =
            call_node(options.node.address(),
                      {.target = fmt::format("/v1/log?stale=true&limit={}{}", entries_at_once, start),
                       .patience = answer_patience},
                      [&](std::string_view line) {
                          start = "&after=" + nlohmann::json::parse(line).at("cursor").get<std::string>();
                          return ++next > 0;
                      });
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
