#include "core/service/receipt/receipt_board.h"

#include <utility>

#include "core/base/two_way.h"
#include "core/entry/command_body.h"

namespace emberline {

namespace {

using namespace two_way;

NoticeKey sheet_key_of(NodeId target) {
    return {.topic = Topic::receipt, .author = target};
}

NoticeKey request_key_of(NodeId console) {
    return {.topic = Topic::receipt, .author = console, .detail = 1};
}

constexpr unsigned age_order = 8;
constexpr unsigned topic_bits = 8 * sizeof(NameCode);

void code_request(auto& io, auto& request, LogIndex ceiling) {
    NameCode topic = 0;
    list(io, request, {request_receipts_max}, [&](auto& open) {
        bits(io, open.target, node_bits);
        set(io, open.index, ceiling - number(io, ceiling - open.index, {ceiling, age_order}));
        flag(io, open.delivered);
        flag(io, open.skipped);
        topic = flag(io, open.topic != topic) ? bits(io, open.topic, topic_bits) : set(io, open.topic, topic);
    });
}

void code_macs(auto& io, auto& sheet) {
    list(io, sheet.macs, {sheet_macs_max}, [&](auto& mac) {
        bits(io, mac.first, node_bits);
        bits(io, mac.second, receipt_mac_bits);
    });
}

std::optional<ReceiptRequest> read_request(const Notice& notice) {
    const LogIndex ceiling = notice.version / receipt_versions_per_index;
    BitReader in{notice.body};
    ReceiptRequest request;
    code_request(in, request, ceiling);
    if (!in.ok() || !in.rest().empty() || ceiling > log_index_max ||
        notice.key != request_key_of(notice.key.author)) {
        return std::nullopt;
    }
    return request;
}

}  // namespace

bool is_receipt_request(const NoticeKey& key) {
    return key == request_key_of(key.author);
}

std::optional<ReceiptSheet> read_receipt_notice(const Notice& notice) {
    const LogIndex ceiling = notice.version / receipt_versions_per_index;
    BitReader in{notice.body};
    ReceiptSheet sheet = read_statement(in, ceiling);
    code_macs(in, sheet);
    if (!read_reasons(in.rest(), sheet) || !in.ok() || ceiling > log_index_max ||
        notice.key != sheet_key_of(notice.key.author)) {
        return std::nullopt;
    }
    return sheet;
}

Notice receipt_notice(NodeId target, std::uint64_t version, const ReceiptSheet& sheet) {
    BitWriter out;
    write_statement(out, sheet, version / receipt_versions_per_index);
    code_macs(out, sheet);
    out.raw(encode_reasons(sheet));
    return {sheet_key_of(target), version, std::move(out).take()};
}

void ReceiptBoard::clear() {
    for (const auto& [version, key] : std::exchange(by_version_, {})) {
        gossip_store_.retire(key);
    }
}

std::optional<ReceiptSheet> ReceiptBoard::offer(const Notice& notice) {
    const std::optional<ReceiptSheet> sheet = read_receipt_notice(notice);
    return sheet && keep(notice) ? sheet : std::nullopt;
}

std::optional<ReceiptRequest> ReceiptBoard::offer_request(const Notice& notice) {
    const std::optional<ReceiptRequest> request = read_request(notice);
    return request && keep(notice) ? request : std::nullopt;
}

void ReceiptBoard::post_request(NodeId console, const ReceiptRequest& request) {
    Notice notice{request_key_of(console), std::max(tip_ * receipt_versions_per_index, version_min())};
    if (const auto old = gossip_store_.notices().find(notice.key); old != gossip_store_.notices().end()) {
        notice.version = std::max(notice.version, old->second.version + 1);
    }
    for (const OpenReceipt& open : request) {
        notice.version = std::max(notice.version, open.index * receipt_versions_per_index);
    }
    BitWriter out;
    code_request(out, request, notice.version / receipt_versions_per_index);
    notice.body = std::move(out).take();
    keep(notice);
}

bool ReceiptBoard::keep(const Notice& notice) {
    if (const auto old = gossip_store_.notices().find(notice.key); old != gossip_store_.notices().end()) {
        if (old->second >= notice) {
            return false;
        }
        by_version_.erase({old->second.version, notice.key});
    }
    gossip_store_.post(notice);
    by_version_.emplace(notice.version, notice.key);
    trim();
    return true;
}

std::uint64_t ReceiptBoard::version_min() const {
    return by_version_.size() < receipt_notices_max ? 0 : by_version_.begin()->first + 1;
}

void ReceiptBoard::retire_outdated(LogIndex tip) {
    tip_ = tip;
    trim();
}

void ReceiptBoard::trim() {
    while (!by_version_.empty()) {
        const auto [version, key] = *by_version_.begin();
        const bool outdated = version / receipt_versions_per_index + receipt_lifetime_entries < tip_;
        if (!outdated && by_version_.size() <= receipt_notices_max) {
            return;
        }
        gossip_store_.retire(key);
        by_version_.erase(by_version_.begin());
    }
}

std::optional<ReceiptSheet> ReceiptBoard::sheet_of(NodeId target) const {
    const auto notice = gossip_store_.notices().find(sheet_key_of(target));
    const std::optional<ReceiptSheet> sheet =
        notice == gossip_store_.notices().end() ? std::nullopt : read_receipt_notice(notice->second);
    return sheet && (!is_of_own_log_ || is_of_own_log_(*sheet)) ? sheet : std::nullopt;
}

std::size_t ReceiptBoard::reasons_for(LogIndex index) const {
    return static_cast<std::size_t>(std::ranges::count_if(by_version_, [&](const auto& posted) {
        const std::optional<ReceiptSheet> sheet =
            read_receipt_notice(gossip_store_.notices().at(posted.second));
        return sheet && !reason_for(*sheet, index).empty();
    }));
}

}  // namespace emberline
