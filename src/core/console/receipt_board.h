#pragma once

#include <set>

#include "core/console/receipt_sheet.h"
#include "core/order/gossip_store.h"

namespace emberline {

// A receipt notice's version is its author's tip times this, plus a count of its notices at that tip.
inline constexpr std::uint64_t receipt_versions_per_index = 16;
// A notice is retired when the log has grown this far past it: over two minutes at peak load.
inline constexpr LogIndex receipt_lifetime_entries = 4096;
// A node that boots fetches them all, in some twenty frames.
inline constexpr std::size_t receipt_notices_max = 256;

[[nodiscard]] Notice receipt_notice(NodeId target, std::uint64_t version, const ReceiptSheet& sheet);

// Every node's share of the gossip store: each target's newest receipts. What it keeps depends only on the
// notices offered and the log's tip, not on their order or on any clock, so gossip stores converge.
class ReceiptBoard {
public:
    explicit ReceiptBoard(GossipStore& gossip_store) : gossip_store_(gossip_store) {}

    // Its sheet, unless it is malformed or no news. It is posted unless it is too old to keep.
    std::optional<ReceiptSheet> offer(const Notice& notice);
    void retire_outdated(LogIndex tip);
    [[nodiscard]] std::optional<ReceiptSheet> sheet_of(NodeId target) const;

private:
    void trim();

    GossipStore& gossip_store_;
    std::set<std::pair<std::uint64_t, NodeId>> by_version_;
    LogIndex tip_ = 0;
};

}  // namespace emberline
