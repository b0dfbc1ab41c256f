#include "core/console/receipt_board.h"

#include "core/log/command_body.h"

namespace emberline {

namespace {

NoticeKey key_of(NodeId target) {
    return {.topic = Topic::receipt, .author = target};
}

std::optional<ReceiptSheet> read_notice(const Notice& notice) {
    const LogIndex ceiling = notice.version / receipt_versions_per_index;
    BitReader in{notice.body};
    ReceiptSheet sheet = read_sheet(in, ceiling, sheet_outcomes_max);
    if (!in.ok() || !in.rest().empty() || ceiling > log_index_max ||
        notice.key != key_of(notice.key.author)) {
        return std::nullopt;
    }
    return sheet;
}

}  // namespace

Notice receipt_notice(NodeId target, std::uint64_t version, const ReceiptSheet& sheet) {
    BitWriter out;
    write_sheet(out, sheet, version / receipt_versions_per_index);
    return {key_of(target), version, std::move(out).take()};
}

std::optional<ReceiptSheet> ReceiptBoard::offer(const Notice& notice) {
    std::optional<ReceiptSheet> sheet = read_notice(notice);
    const auto old = gossip_store_.notices().find(notice.key);
    if (!sheet || (old != gossip_store_.notices().end() && old->second >= notice)) {
        return std::nullopt;
    }
    if (old != gossip_store_.notices().end()) {
        by_version_.erase({old->second.version, notice.key.author});
    }
    gossip_store_.post(notice);
    by_version_.emplace(notice.version, notice.key.author);
    trim();
    return sheet;
}

void ReceiptBoard::retire_outdated(LogIndex tip) {
    tip_ = tip;
    trim();
}

void ReceiptBoard::trim() {
    while (!by_version_.empty()) {
        const auto [version, target] = *by_version_.begin();
        const bool outdated = version / receipt_versions_per_index + receipt_lifetime_entries < tip_;
        if (!outdated && by_version_.size() <= receipt_notices_max) {
            return;
        }
        gossip_store_.retire(key_of(target));
        by_version_.erase(by_version_.begin());
    }
}

std::optional<ReceiptSheet> ReceiptBoard::sheet_of(NodeId target) const {
    const auto notice = gossip_store_.notices().find(key_of(target));
    return notice == gossip_store_.notices().end() ? std::nullopt : read_notice(notice->second);
}

}  // namespace emberline
