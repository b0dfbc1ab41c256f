#include "sim/swarm/voter_budget.h"

#include <algorithm>

namespace emberline {
namespace {

// Stated here again, and not taken from the ordering code, so that a mistake there shows.
constexpr std::size_t old_disks_of_fewer = 2;
constexpr std::size_t old_disks_of_nine = 3;

}  // namespace

bool VoterBudget::add_view(ViewNumber number, const std::vector<NodeId>& voters) {
    return views_.try_emplace(number, voters).second;
}

bool VoterBudget::spend(NodeId node, Staleness staleness) {
    const std::map<NodeId, Staleness> before = stale_;
    stale_[node] = std::max(stale_[node], staleness);
    const auto can_bear = [&](const auto& view) {
        return std::ranges::count(view.second, node) == 0 || bears(view);
    };
    if (!std::ranges::all_of(views_, can_bear)) {
        stale_ = before;
        return false;
    }
    return true;
}

bool VoterBudget::is_voter(NodeId node) const {
    return std::ranges::count(views_.rbegin()->second, node) > 0;
}

bool VoterBudget::is_overdrawn(const std::function<bool(NodeId)>& is_seated) const {
    VoterBudget unforgiven = *this;
    std::erase_if(unforgiven.stale_, [&](const auto& fault) { return is_seated(fault.first); });
    return !unforgiven.bears(*views_.rbegin());
}

std::size_t VoterBudget::old_disks_max(const Views::value_type& view) const {
    const auto& [number, voters] = view;
    if (number == 0) {
        return is_founding_closed_ ? voters.size() : old_disks_of_fewer;
    }
    return voters.size() == voters_max ? old_disks_of_nine : old_disks_of_fewer;
}

bool VoterBudget::bears(const Views::value_type& view) const {
    const std::vector<NodeId>& voters = view.second;
    std::size_t stale = 0;
    bool any_rolled_back = false;
    for (const NodeId voter : voters) {
        if (const auto found = stale_.find(voter); found != stale_.end()) {
            ++stale;
            any_rolled_back |= found->second == Staleness::rolled_back;
        }
    }
    const std::size_t minority = (voters.size() - 1) / 2;
    return stale <= (any_rolled_back ? std::min(minority, old_disks_max(view)) : minority);
}

}  // namespace emberline
