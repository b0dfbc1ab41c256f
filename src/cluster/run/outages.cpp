#include "cluster/run/outages.h"

#include <algorithm>
#include <utility>

namespace emberline::cluster {

void Outages::see(const trace::Row& row) {
    if (const auto* lost = std::get_if<trace::Lost>(&row)) {
        histories_[lost->node].emplace(lost->at, Change::lost);
    } else if (const auto* found = std::get_if<trace::Found>(&row)) {
        histories_[found->node].emplace(found->at, Change::found);
    } else if (const auto* boot = std::get_if<trace::Booted>(&row)) {
        const Change unplanned = boot->blank ? Change::blank_boot : Change::boot;
        histories_[boot->node].emplace(boot->at, boot->planned ? Change::planned_boot : unplanned);
    }
}

// A silence is a pause, unless a boot ends it, or began before the medium missed the old process.
std::vector<Fault> Outages::faults_of(const History& history) {
    std::vector<Fault> faults;
    TrueTime lost = forever;
    bool is_replaced = false;  // by a process that has yet to join
    for (const auto& [time, change] : history) {
        if (change == Change::lost) {
            lost = std::min(lost, time);
            continue;
        }
        const bool was_replaced =
            std::exchange(is_replaced, change == Change::boot || change == Change::blank_boot);
        if (is_replaced) {
            // A process that was replaced before the medium missed it still was down for a moment.
            faults.push_back({.at = std::min(lost, time - Duration{1}),
                              .until = time,
                              .kind = change == Change::boot ? FaultKind::crash : FaultKind::wipe});
        } else if (lost < time && !was_replaced) {
            faults.push_back({.at = lost, .until = time, .kind = FaultKind::pause});
        }
        lost = forever;
    }
    if (lost != forever) {
        faults.push_back({.at = lost, .kind = FaultKind::pause});
    }
    return faults;
}

std::vector<Fault> Outages::faults(TrueTime end) const {
    std::map<std::tuple<TrueTime, TrueTime, FaultKind>, Fault> shared;
    for (const auto& [node, history] : histories_) {
        for (const Fault& fault : faults_of(history)) {
            if (fault.at < end) {
                shared.try_emplace({fault.at, fault.until, fault.kind}, fault)
                    .first->second.nodes.push_back(node);
            }
        }
    }
    std::vector<Fault> faults(shared.size());
    std::ranges::transform(shared, faults.begin(), [](const auto& entry) { return entry.second; });
    return faults;
}

std::uint32_t Outages::boots_by(NodeId node, TrueTime time) const {
    const auto history = histories_.find(node);
    const auto is_earlier_boot = [time](const auto& entry) {
        return entry.first <= time && entry.second != Change::lost && entry.second != Change::found;
    };
    return history == histories_.end()
               ? 0
               : static_cast<std::uint32_t>(std::ranges::count_if(history->second, is_earlier_boot));
}

}  // namespace emberline::cluster
