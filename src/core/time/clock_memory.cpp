#include "core/time/clock_memory.h"

namespace emberline {

namespace {
constexpr std::size_t seen_max = 256;
}  // namespace

// A clock that came and went between two looks made no stamp before the commit point at the first.
void ClockMemory::follow(const ClockLedger& ledger, Stamp commit_point) {
    const Stamp forgotten = ledger.forgotten_through();
    if (forgotten > std::max(forgotten_through_, commit_point_)) {
        missed_through_ = std::max(missed_through_, forgotten);
    }
    for (auto& [name, seen] : seen_) {
        if (!seen.is_gone && ledger.find(name) == nullptr) {
            seen.is_gone = true;
            if (forgotten > forgotten_through_) {  // or it was renamed, or made no stamp
                seen.clock.last = std::max(seen.clock.last, forgotten);
            }
        }
    }
    for (const ClockLedger::Clock& clock : ledger.clocks()) {
        Seen& seen = seen_.try_emplace(clock.name, clock).first->second;
        seen.clock.first =
            std::min(seen.clock.first, clock.first);  // it may have been forgotten, and come back
        seen.clock.last = std::max(seen.clock.last, clock.last);
        seen.is_gone = false;
    }
    std::erase_if(seen_, [this](const auto& each) {
        return each.second.is_gone && each.second.clock.last <= missed_through_;
    });
    if (seen_.size() > seen_max) {
        const auto oldest = std::ranges::min_element(seen_, {}, [](const auto& each) {
            return std::pair{!each.second.is_gone, each.second.clock.last};
        });
        missed_through_ = oldest->second.clock.last;
        seen_.erase(oldest);
    }
    forgotten_through_ = forgotten;
    commit_point_ = commit_point;
}

std::vector<ClockLedger::Clock> ClockMemory::makers_of(const ClockLedger& ledger, Stamp stamp,
                                                       std::optional<SourceIndex> source) const {
    std::vector<ClockLedger::Clock> makers;
    if (stamp <= missed_through_ || ledger.forgotten_through() != forgotten_through_) {
        return makers;
    }
    for (const auto& [name, seen] : seen_) {
        if (stamp >= seen.clock.first &&
            (stamp <= seen.clock.last || (source && ledger.name_at(*source) == name))) {
            makers.push_back(seen.clock);
        }
    }
    return makers;
}

void ClockMemory::note(ClockName name, const Measure& measure) {
    seen_.at(name).measure = measure;
}

std::optional<ClockMemory::Measure> ClockMemory::measure_of(ClockName name) const {
    const auto seen = seen_.find(name);
    return seen != seen_.end() ? seen->second.measure : std::nullopt;
}

}  // namespace emberline
