#include "modem/direct_copies.h"

#include <algorithm>

namespace emberline {
namespace {

using namespace std::chrono_literals;

// On the node's clock.
constexpr Duration lag_max = 2ms;  // what a link may hide
constexpr Duration probe_gap = 1s;
constexpr Duration held_memory = 2min;  // three hellos of an idle node
constexpr Duration peer_memory = 5min;

constexpr std::size_t arrivals_kept = 512;  // over four seconds of slots

}  // namespace

bool DirectCopies::hear(WallTime started, const Address& sender, const AgedFrame& aged) {
    if (peers_.size() < peers_max || peers_.contains(sender)) {
        peers_[sender] = started;
    }
    if (aged.finds_group_held) {
        told_until_ = started + held_memory * slowdown_;
    }
    const auto first = std::ranges::find_if(
        arrivals_, [&](const Arrival& arrival) { return std::ranges::equal(arrival.frame, aged.frame); });
    if (first == arrivals_.end()) {
        arrivals_.push_front({{aged.frame.begin(), aged.frame.end()}, started, aged.is_copy});
        arrivals_.resize(std::min(arrivals_.size(), arrivals_kept));
        return true;
    }
    if (first->is_copy && !aged.is_copy && started - first->started > lag_max * slowdown_) {
        found_until_ = started + held_memory * slowdown_;
    }
    return false;
}

std::vector<DirectCopies::Address> DirectCopies::take_recipients(WallTime now) {
    std::erase_if(peers_, [&](const auto& peer) { return now - peer.second > peer_memory * slowdown_; });
    std::vector<Address> recipients;
    if (finds_group_held(now) || now < told_until_) {
        for (const auto& [peer, heard] : peers_) {
            recipients.push_back(peer);
        }
    } else if (!peers_.empty() && now >= next_probe_) {
        const auto next = peers_.upper_bound(probed_);
        probed_ = (next == peers_.end() ? peers_.begin() : next)->first;
        next_probe_ = now + probe_gap * slowdown_;
        recipients.push_back(probed_);
    }
    return recipients;
}

}  // namespace emberline
