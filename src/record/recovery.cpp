#include "record/recovery.h"

#include <algorithm>
#include <set>

namespace emberline {

CatchUp::CatchUp(const Scenario& scenario, const Connectivity& connectivity)
    : scenario_(scenario), connectivity_(connectivity) {
    std::set<TrueTime> times;
    for (const Fault& fault : scenario.faults) {
        times.insert(fault.until);
    }
    for (std::size_t node = 0; node < connectivity.node_count(); ++node) {
        for (const Spell& spell : connectivity.spells(node)) {
            times.insert(spell.from);
        }
    }
    times_.assign(times.upper_bound(TrueTime::zero()), times.lower_bound(scenario.duration));
    targets_.resize(times_.size());
    chases_.resize(times_.size() * connectivity.node_count());
}

void CatchUp::see_first_time(const Sighting& sighting) {
    auto heal = static_cast<std::size_t>(std::ranges::lower_bound(times_, sighting.row.at) - times_.begin());
    for (; heal < times_.size() && targets_[heal] < sighting.row.index; ++heal) {
        targets_[heal] = sighting.row.index;
    }
}

void CatchUp::see_second_time(const Sighting& sighting) {
    const DeliveryRow& row = sighting.row;
    const TrueTime since = connectivity_.connected_since(sighting.node, row.at);
    auto heal = static_cast<std::size_t>(std::ranges::lower_bound(targets_, row.index) - targets_.begin());
    for (; heal < times_.size() && times_[heal] < row.at; ++heal) {
        if (since <= times_[heal]) {
            Chase& chase = chases_[heal * connectivity_.node_count() + sighting.node];
            ++chase.delivered;
            chase.last = row.at;
        }
    }
}

Heal CatchUp::heal_at(std::size_t heal, const OrderCheck& order) const {
    const TrueTime at = times_[heal];
    Heal result{.at = to_seconds(at)};
    for (std::size_t node = 0; node < connectivity_.node_count(); ++node) {
        const TrueTime since = connectivity_.connected_since(node, at);
        result.rejoined += since == at ? 1 : 0;
        result.stayed += since < at ? 1 : 0;

        const Chase& chase = chases_[heal * connectivity_.node_count() + node];
        LogIndex backlog = chase.delivered;
        double took = backlog == 0 ? 0 : to_seconds(chase.last - at);
        if (connectivity_.connected_for_good(node) <= at && order.final_prefix(node) < targets_[heal]) {
            backlog += targets_[heal] - order.final_prefix(node);
            took = never;
        }
        result.backlog = std::max(result.backlog, backlog);
        if (took > result.catch_up) {
            result.catch_up = took;
            result.last_node = scenario_.nodes[node].id;
        }
    }
    return result;
}

std::vector<Heal> CatchUp::conclude(const OrderCheck& order) const {
    std::vector<Heal> heals;
    heals.reserve(times_.size());
    for (std::size_t heal = 0; heal < times_.size(); ++heal) {
        heals.push_back(heal_at(heal, order));
    }
    return heals;
}

std::vector<Resume> resume_times(const Scenario& scenario, std::span<const CommandTiming> timings) {
    std::vector<TrueTime> last_boots;
    for (const Fault& fault : scenario.faults) {
        if (!fault.cuts_power() || fault.until >= scenario.duration) {
            continue;
        }
        if (!last_boots.empty() && fault.at <= last_boots.back()) {
            last_boots.back() = std::max(last_boots.back(), fault.until);
        } else {
            last_boots.push_back(fault.until);
        }
    }
    std::vector<Resume> resumes;
    for (const TrueTime last_boot : last_boots) {
        const double boot = to_seconds(last_boot);
        std::optional<double> took;
        for (const CommandTiming& timing : timings) {
            if (timing.submitted >= boot && timing.everywhere) {
                took = std::min(took.value_or(never), timing.submitted + *timing.everywhere - boot);
            }
        }
        if (took) {
            resumes.push_back({boot, *took});
        }
    }
    return resumes;
}

}  // namespace emberline
