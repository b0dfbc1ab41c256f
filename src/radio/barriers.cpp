#include "radio/barriers.h"

#include <algorithm>
#include <map>

namespace emberline {

Barriers::Barriers(const Scenario& scenario) : scenario_(scenario) {
    for (const Fault& fault : scenario.faults) {
        add(fault);
    }
}

void Barriers::add(Fault fault) {
    if (fault.kind == FaultKind::partition || fault.kind == FaultKind::jam || fault.kind == FaultKind::mute) {
        faults_.push_back(std::move(fault));
        next_change_ = TrueTime::min();
    }
}

void Barriers::heal(TrueTime now) {
    std::erase_if(faults_, [&](const Fault& fault) { return fault.at <= now; });
    next_change_ = TrueTime::min();
}

bool Barriers::update(TrueTime now) {
    if (now < next_change_) {
        return any_;
    }
    std::erase_if(faults_, [&](const Fault& fault) { return fault.until <= now; });
    stations_.assign(scenario_.nodes.size(), Standing{});
    last_side_ = 0;
    any_ = false;
    next_change_ = forever;
    for (const Fault& fault : faults_) {
        if (fault.is_active(now)) {
            apply(fault);
            any_ = true;
        }
        next_change_ = std::min(next_change_, fault.is_active(now) ? fault.until : fault.at);
    }
    return any_;
}

void Barriers::apply(const Fault& fault) {
    // A partition splits every side that earlier ones left.
    std::map<std::uint32_t, std::uint32_t> split_from;
    for (const NodeId node : fault.nodes) {
        Standing& standing = stations_[scenario_.index_of(node)];
        standing.jammed |= fault.kind == FaultKind::jam;
        standing.muted |= fault.kind == FaultKind::mute;
        if (fault.kind == FaultKind::partition) {
            standing.side = split_from.try_emplace(standing.side, ++last_side_).first->second;
        }
    }
}

}  // namespace emberline
