#pragma once

#include <functional>
#include <set>

#include "core/replica/gossip_store.h"
#include "core/service/receipt/receipt_sheet.h"

namespace emberline {

// A receipt notice's version is its author's tip times this, plus a count of its notices at that tip.
inline constexpr std::uint64_t receipt_versions_per_index = 16;
// A notice is retired when the log has grown this far past it: over two minutes at peak load.
inline constexpr LogIndex receipt_lifetime_entries = 4096;
// A node that boots fetches them all, in some twenty frames.
inline constexpr std::size_t receipt_notices_max = 256;

inline constexpr std::size_t request_receipts_max = 48;  // they fit one frame, unless their topics vary

// A receipt that a console still waits for.
struct OpenReceipt {
    NodeId target{};
    LogIndex index = 0;
    bool delivered = false;  // only the outcome is lacking
    Duration spread{};       // how long its target may hold it back. Not on the air
    bool skipped = false;    // its console started at the present, and knows few hashes from there on
    NameCode topic = 0;      // for a target that has skipped the entry. 0 stands for every topic
    bool operator==(const OpenReceipt&) const = default;
};
using ReceiptRequest = std::vector<OpenReceipt>;

[[nodiscard]] Notice receipt_notice(NodeId target, std::uint64_t version, const ReceiptSheet& sheet);
// Nothing if it is malformed.
[[nodiscard]] std::optional<ReceiptSheet> read_receipt_notice(const Notice& notice);

[[nodiscard]] bool is_receipt_request(const NoticeKey& key);

// Every node's share of the gossip store: the newest receipts that each target flooded, and each console's
// request. What it keeps depends only on the notices offered and the log's tip, not on their order or on any
// clock, so gossip stores converge.
class ReceiptBoard {
public:
    using SheetTest = std::function<bool(const ReceiptSheet&)>;
    explicit ReceiptBoard(GossipStore& gossip_store, SheetTest is_of_own_log = {})
        : gossip_store_(gossip_store), is_of_own_log_(std::move(is_of_own_log)) {}

    // Sheets and requests name entries by index, and in another history an index may mean another command.
    void clear();

    // Its sheet, unless it is malformed or no news. It is posted unless it is too old to keep.
    std::optional<ReceiptSheet> offer(const Notice& notice);
    // Likewise for a console's request.
    std::optional<ReceiptRequest> offer_request(const Notice& notice);
    void post_request(NodeId console, const ReceiptRequest& request);
    // A new notice below this version would be retired as soon as it is posted.
    [[nodiscard]] std::uint64_t version_min() const;
    void retire_outdated(LogIndex tip);
    // Nothing unless this node's log shows that the sheet speaks of the same entries.
    [[nodiscard]] std::optional<ReceiptSheet> sheet_of(NodeId target) const;
    // The targets whose notices say why that entry failed.
    [[nodiscard]] std::size_t reasons_for(LogIndex index) const;

private:
    // False if it is no news.
    bool keep(const Notice& notice);
    void trim();

    GossipStore& gossip_store_;
    SheetTest is_of_own_log_;
    std::set<std::pair<std::uint64_t, NoticeKey>> by_version_;
    LogIndex tip_ = 0;
};

}  // namespace emberline
