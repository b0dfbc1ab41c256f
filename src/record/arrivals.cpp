#include "record/arrivals.h"

#include <algorithm>

namespace emberline {
namespace {

constexpr Duration unrest_before_fault = std::chrono::seconds{5};
constexpr Duration unrest_after_fault = std::chrono::seconds{30};

bool is_calm(const Scenario& scenario, TrueTime time) {
    const auto is_near = [&](TrueTime edge) {
        return time - unrest_after_fault <= edge && edge <= time + unrest_before_fault;
    };
    return std::ranges::none_of(
        scenario.faults, [&](const Fault& fault) { return is_near(fault.at) || is_near(fault.until); });
}

// A partition touches its smaller side, whichever side it lists.
std::vector<bool> bystanders_of(const Scenario& scenario) {
    std::vector<bool> untouched(scenario.nodes.size(), true);
    for (const Fault& fault : scenario.faults) {
        const bool lists_the_rest =
            fault.kind == FaultKind::partition && 2 * fault.nodes.size() > untouched.size();
        for (std::size_t node = 0; node < untouched.size(); ++node) {
            if (std::ranges::binary_search(fault.nodes, scenario.nodes[node].id) != lists_the_rest) {
                untouched[node] = false;
            }
        }
    }
    return untouched;
}

std::string why_late(const CommandRow& row, const CommandTiming& timing) {
    const std::string command = fmt::format("command {} (console {}, submitted at {:.3f} s)", row.id,
                                            fmt::underlying(row.console), timing.submitted);
    if (row.refused) {
        return command + " was refused";
    }
    if (!timing.first_delivery) {
        return command + " was never delivered";
    }
    if (timing.last_node == no_node) {
        return command + " is missing at a connected node";
    }
    return fmt::format("{} never reached node {}", command, fmt::underlying(timing.last_node));
}

}  // namespace

Arrivals::Arrivals(const Record& record, const Connectivity& connectivity)
    : record_(record),
      connectivity_(connectivity),
      arrivals_(record.commands.size()),
      is_bystander_(bystanders_of(record.scenario)) {
    for (std::size_t node = 0; node < connectivity.node_count(); ++node) {
        last_spells_.push_back(connectivity.connected_for_good(node));
    }
    std::ranges::sort(last_spells_);
}

void Arrivals::see(const Sighting& sighting) {
    const TrueTime at = sighting.row.at;
    last_delivery_ = std::max(last_delivery_, at);
    if (!sighting.command) {
        return;
    }
    const CommandRow& row = record_.commands[*sighting.command];
    Arrival& arrival = arrivals_[*sighting.command];
    arrival.first = std::min(arrival.first, at);
    const TrueTime since = connectivity_.connected_since(sighting.node, at);
    if (since != forever) {
        arrival.first_connected = std::min(arrival.first_connected, at);
    }
    arrival.lasting_nodes += stayed_to_end(sighting.node, row) ? 1 : 0;
    if (since > row.submitted) {
        return;
    }
    if (arrival.last_node != no_node) {
        arrival.last_but_one = std::max(arrival.last_but_one, {std::min(at, arrival.last)});
    }
    if (at >= arrival.last) {
        arrival.last = at;
        arrival.last_node = sighting.row.node;
    }
    if (const OfferedCommand* offer = record_.offer_of(row);
        offer != nullptr && std::ranges::binary_search(offer->targets, sighting.row.node)) {
        arrival.acted =
            std::max(arrival.acted, at + acting_time(record_.scenario, sighting.row.node, row.digest));
    }
    if (is_bystander_[sighting.node]) {
        arrival.last_bystander = std::max(arrival.last_bystander, {at});
    }
}

bool Arrivals::stayed_to_end(std::size_t node, const CommandRow& row) const {
    return connectivity_.connected_for_good(node) <= row.submitted;
}

// Only a command whose console was cut off before anyone accepted or delivered it may vanish.
bool Arrivals::is_owed(std::size_t command) const {
    const CommandRow& row = record_.commands[command];
    const std::size_t console = record_.scenario.index_of(row.console);
    if (row.refused) {
        return connectivity_.is_connected(console, row.submitted);
    }
    return row.accepted || arrivals_[command].first != forever || stayed_to_end(console, row);
}

bool Arrivals::is_missing_somewhere(std::size_t command) const {
    const auto lasting = std::ranges::upper_bound(last_spells_, record_.commands[command].submitted);
    return arrivals_[command].first == forever ||
           arrivals_[command].lasting_nodes < static_cast<std::size_t>(lasting - last_spells_.begin());
}

// Empty if no node has it.
std::vector<std::size_t> Arrivals::nodes_that_lack(std::size_t command, const OrderCheck& order) const {
    std::vector<std::size_t> nodes;
    for (std::size_t node = 0; order.index_of(command) != 0 && node < connectivity_.node_count(); ++node) {
        if (stayed_to_end(node, record_.commands[command]) &&
            order.final_prefix(node) < order.index_of(command)) {
            nodes.push_back(node);
        }
    }
    return nodes;
}

CommandTiming Arrivals::timing_of(std::size_t command, const OrderCheck& order) const {
    const CommandRow& row = record_.commands[command];
    const Arrival& arrival = arrivals_[command];
    const auto wait_until = [&](TrueTime time) {
        return time == forever ? std::nullopt : std::optional{to_seconds(time - row.submitted)};
    };
    CommandTiming timing{.id = row.id,
                         .console = row.console,
                         .submitted = to_seconds(row.submitted),
                         .stamped = wait_until(row.stamped.value_or(forever)),
                         .accepted = wait_until(row.accepted.value_or(forever)),
                         .first_delivery = wait_until(arrival.first)};
    std::vector<std::size_t> lacking;
    if (is_owed(command) && is_missing_somewhere(command)) {
        timing.everywhere = never;
        lacking = nodes_that_lack(command, order);
        timing.last_node = lacking.empty() ? no_node : record_.scenario.nodes[lacking.front()].id;
    } else if (arrival.last_node != no_node) {
        timing.everywhere = wait_until(arrival.last);
        timing.last_node = arrival.last_node;
    }
    timing.confirmed = confirm_time(row);
    if (timing.confirmed) {
        timing.gap = *timing.confirmed - to_seconds(arrival.acted - row.submitted);
    }
    add_narrower_waits(command, lacking, timing);
    return timing;
}

std::optional<double> Arrivals::confirm_time(const CommandRow& row) const {
    const OfferedCommand* offer = record_.offer_of(row);
    const auto stayed = [&](NodeId id) {
        const std::size_t node = record_.scenario.index_of(id);
        return row.confirmed ? connectivity_.connected_since(node, *row.confirmed) <= row.submitted
                             : stayed_to_end(node, row);
    };
    if (offer == nullptr || offer->targets.empty() || row.superseded || !stayed(row.console) ||
        !std::ranges::all_of(offer->targets, stayed)) {
        return std::nullopt;
    }
    return row.confirmed ? to_seconds(*row.confirmed - row.submitted) : never;
}

void Arrivals::add_narrower_waits(std::size_t command, std::span<const std::size_t> lacking,
                                  CommandTiming& timing) const {
    const CommandRow& row = record_.commands[command];
    const Arrival& arrival = arrivals_[command];
    const Scenario& scenario = record_.scenario;
    const auto wait_until = [&](std::optional<TrueTime> time) {
        return time ? std::optional{to_seconds(*time - row.submitted)} : std::nullopt;
    };
    if (is_calm(scenario, row.submitted)) {
        timing.calm = timing.everywhere;
    }
    if (const OfferedCommand* offer = record_.offer_of(row); offer != nullptr && offer->urgent) {
        timing.urgent = timing.everywhere;
    }
    if (timing.everywhere != never) {
        timing.others = wait_until(arrival.last_but_one);
    } else {
        timing.others =
            lacking.size() == 1 && arrival.last_node != no_node ? wait_until(arrival.last) : never;
    }
    if (!scenario.faults.empty() && is_bystander_[scenario.index_of(row.console)]) {
        const bool is_late = timing.everywhere == never &&
                             (lacking.empty() || std::ranges::any_of(lacking, [&](std::size_t node) {
                                  return is_bystander_[node];
                              }));
        timing.bystanders = is_late ? never : wait_until(arrival.last_bystander);
    }
}

Findings Arrivals::conclude(const OrderCheck& order, RunReport& report) const {
    Findings late;
    Findings lost;
    for (std::size_t command = 0; command < arrivals_.size(); ++command) {
        const CommandRow& row = record_.commands[command];
        const CommandTiming& timing = report.timings.emplace_back(timing_of(command, order));
        const bool is_late = timing.everywhere == never;
        ++report.counts.submitted;
        report.counts.refused += row.refused ? 1 : 0;
        report.counts.accepted += row.accepted ? 1 : 0;
        report.counts.everywhere += timing.everywhere && !is_late ? 1 : 0;
        report.counts.late += is_late ? 1 : 0;
        report.counts.unconfirmed += timing.confirmed == never ? 1 : 0;
        report.counts.superseded += row.superseded ? 1 : 0;
        if (is_late) {
            late.add("{}", why_late(row, timing));
        }
        if (is_late && row.accepted) {
            lost.add("accepted {}", why_late(row, timing));
        }
    }
    report.complete = !late.any();
    report.first_late = late.text();
    return lost;
}

}  // namespace emberline
