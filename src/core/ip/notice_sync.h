#pragma once

#include <set>

#include "core/ip/flow.h"
#include "core/transport/transport.h"

namespace emberline::ip {

// Gives one peer each notice once. While the two still differ, it sends inventories, ever more seldom, and
// the peer answers with what those lack.
class NoticeSync {
public:
    NoticeSync(NoticeFeed& feed, Instant now) : feed_(feed), agreed_at_(now) {}

    // A notice of the new view may have come too early, and been refused.
    void on_view_change() { owes_inventory_ = true; }
    void hear(Instant now, const Packet& packet, const Flow& flow, bool is_vouched);
    void write(Packet& packet, std::size_t room);
    [[nodiscard]] std::uint32_t digest() const {
        return static_cast<std::uint32_t>(feed_.gossip_store().digest());
    }

private:
    NoticeFeed& feed_;
    std::optional<std::set<std::uint64_t>> theirs_;  // the fingerprints of those that it has, or was sent
    std::optional<std::uint64_t> offered_;           // the digest when it last lacked none
    bool owes_inventory_ = true;
    Instant agreed_at_;
    unsigned tries_ = 0;
};

}  // namespace emberline::ip
