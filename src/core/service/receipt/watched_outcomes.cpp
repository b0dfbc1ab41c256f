#include "core/service/receipt/watched_outcomes.h"

#include <utility>

#include "core/entry/address.h"

namespace emberline {
namespace {

constexpr std::chrono::seconds answers_wait{8};
constexpr std::chrono::seconds turn_gap{1};
constexpr int turns = 12;

}  // namespace

// Consoles that all watch would all ask at once.
void WatchedOutcomes::give_way_until(Instant time) {
    quiet_until_ = std::max(quiet_until_, time + turn_gap * (static_cast<int>(self_) % turns));
}

void WatchedOutcomes::want(Instant now, Times times, const Entry& entry, std::span<const Receipt> open) {
    if (std::exchange(census_, times.census) != times.census && !are_few_) {
        give_way_until(now);
    }
    if (open.empty() && !entries_.contains(entry.index)) {
        return;
    }
    Watched& watched = entries_[entry.index];
    if (watched.hash != entry.hash) {
        watched = {.hash = entry.hash, .topic = code_of(entry.topic)};
    }
    const bool has_lapsed = std::exchange(watched.until, now + life) < now;
    std::map<NodeId, std::optional<Stamp>> before;
    for (auto& [target, unit] : watched.units) {
        before[target] = std::exchange(unit.wanted_since, std::nullopt);
    }
    for (const Receipt& receipt : open) {
        Unit& unit = watched.units[receipt.target];
        const bool is_as_it_was = receipt.state <= unit.state && !has_lapsed;
        unit.wanted_since = is_as_it_was ? before[receipt.target].value_or(times.mesh_time) : times.mesh_time;
        unit.state = std::max(unit.state, receipt.state);
    }
    if (entries_.size() > entries_max) {
        entries_.erase(
            std::ranges::min_element(entries_, {}, [](const auto& each) { return each.second.until; }));
    }
}

void WatchedOutcomes::hear(NodeId target, const ReceiptSheet& sheet) {
    for (auto& [index, watched] : entries_) {
        if (const auto found = watched.units.find(target); found != watched.units.end()) {
            Unit& unit = found->second;
            unit.state = unit.state < ReceiptState::done ? std::max(unit.state, receipt_for(sheet, index))
                                                         : unit.state;
            unit.reason = unit.reason.empty() ? reason_for(sheet, index) : unit.reason;
        }
    }
}

void WatchedOutcomes::hear_request(Instant now, const ReceiptRequest& request) {
    if (std::ranges::any_of(request,
                            [&](const OpenReceipt& each) { return entries_.contains(each.index); })) {
        give_way_until(now + answers_wait);
    }
}

std::pair<ReceiptState, std::string> WatchedOutcomes::heard(const Entry& entry, NodeId target) const {
    const auto watched = entries_.find(entry.index);
    if (watched == entries_.end() || watched->second.hash != entry.hash) {
        return {};
    }
    const auto unit = watched->second.units.find(target);
    return unit == watched->second.units.end() ? std::pair<ReceiptState, std::string>{}
                                               : std::pair{unit->second.state, unit->second.reason};
}

ReceiptRequest WatchedOutcomes::take_open(Instant now, const IsInLog& is_in_log, Duration excess) {
    std::erase_if(entries_, [&](const auto& each) { return !is_in_log(each.first, each.second.hash); });
    if (excess > Duration{}) {
        give_way_until(now + excess);
    }
    ReceiptRequest open;
    for (const auto& [index, watched] : entries_) {
        for (const auto& [target, unit] : watched.units) {
            if (now < watched.until && unit.wanted_since && unit.state < ReceiptState::done) {
                open.push_back({.target = target,
                                .index = index,
                                .delivered = unit.state == ReceiptState::delivered,
                                .topic = watched.topic});
            }
        }
    }
    are_few_ = open.size() <= prompt_max;
    return open;
}

bool WatchedOutcomes::must_wait(Instant now, const OpenReceipt& receipt) const {
    const auto watched = entries_.find(receipt.index);
    if (watched == entries_.end() || !watched->second.units.contains(receipt.target)) {
        return false;
    }
    return now < quiet_until_ ||
           (!are_few_ && watched->second.units.at(receipt.target).wanted_since > census_);
}

}  // namespace emberline
