#include "record/arrivals.h"

#include <algorithm>

namespace emberline {
namespace {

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
    : record_(record), connectivity_(connectivity), arrivals_(record.commands.size()) {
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
    if (since <= row.submitted && at >= arrival.last) {
        arrival.last = at;
        arrival.last_node = sighting.row.node;
    }
    arrival.lasting_nodes += stayed_to_end(sighting.node, row) ? 1 : 0;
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

NodeId Arrivals::node_that_lacks(std::size_t command, const OrderCheck& order) const {
    for (std::size_t node = 0; order.index_of(command) != 0 && node < connectivity_.node_count(); ++node) {
        if (stayed_to_end(node, record_.commands[command]) &&
            order.final_prefix(node) < order.index_of(command)) {
            return record_.scenario.nodes[node].id;
        }
    }
    return no_node;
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
    if (is_owed(command) && is_missing_somewhere(command)) {
        timing.everywhere = never;
        timing.last_node = node_that_lacks(command, order);
    } else if (arrival.last_node != no_node) {
        timing.everywhere = wait_until(arrival.last);
        timing.last_node = arrival.last_node;
    }
    return timing;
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
