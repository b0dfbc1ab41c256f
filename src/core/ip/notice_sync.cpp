#include "core/ip/notice_sync.h"

#include <ranges>
#include <utility>

#include "core/base/backoff.h"

namespace emberline::ip {

namespace {

using namespace std::chrono_literals;

constexpr Backoff inventory_gap{.first = 1s, .longest = 16s};

}  // namespace

void NoticeSync::hear(Instant now, const Packet& packet, const Flow& flow, bool is_vouched) {
    if (packet.inventory) {
        theirs_.emplace(packet.inventory->begin(), packet.inventory->end());
        offered_.reset();
    }
    for (const Notice& notice : packet.notices) {
        if (theirs_ && theirs_->size() < 2 * inventory_max) {
            theirs_->insert(fingerprint(notice));
        }
        if (may_take(notice, is_vouched)) {
            feed_.hear_notice(now, notice);
        }
    }
    if (packet.digest == digest()) {
        agreed_at_ = now;
        tries_ = 0;
    } else if (now - agreed_at_ > inventory_gap.least_after(tries_) + flow.patience()) {
        agreed_at_ = now;
        ++tries_;
        owes_inventory_ = true;
    }
}

void NoticeSync::write(Packet& packet, std::size_t room) {
    const GossipStore& store = feed_.gossip_store();
    if (room > 0 && std::exchange(owes_inventory_, false)) {
        std::ranges::transform(store.notices() | std::views::values | std::views::take(inventory_max),
                               std::back_inserter(packet.inventory.emplace()), fingerprint);
    }
    if (room == 0 || !theirs_ || offered_ == store.digest()) {
        return;
    }
    std::set<std::uint64_t> shared;
    std::size_t used = 0;
    for (const Notice& notice : store.notices() | std::views::values) {
        if (const std::uint64_t print = fingerprint(notice); theirs_->contains(print)) {
            shared.insert(print);
        } else if (used < room) {
            shared.insert(print);
            packet.notices.push_back(notice);
            used += sizeof(Notice) + notice.body.size();
        }
    }
    offered_ = used < room ? std::optional{store.digest()} : std::nullopt;
    theirs_ = std::move(shared);
}

}  // namespace emberline::ip
