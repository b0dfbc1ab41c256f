#include "core/service/receipt/receipt_board.h"

#include <bitset>

#include "core/service/command/command_body.h"

namespace emberline {

namespace {

NoticeKey request_key_of(NodeId console) {
    return {.topic = Topic::receipt, .author = console, .detail = 1};
}

constexpr unsigned age_order = 8;
// A field for each ends a request, as far as any is set.
constexpr std::array request_flags{&OpenReceipt::skipped, &OpenReceipt::failed};
constexpr unsigned flags_bits = request_receipts_max;

std::optional<ReceiptRequest> read_request(const Notice& notice) {
    const LogIndex ceiling = notice.version / receipt_versions_per_index;
    BitReader in{notice.body};
    ReceiptRequest request(in.number_up_to(request_receipts_max));
    for (OpenReceipt& open : request) {
        open = {static_cast<NodeId>(in.bits(node_bits)), ceiling - in.number_up_to(ceiling, age_order),
                in.flag()};
    }
    for (const auto flag : request_flags) {
        const std::bitset<flags_bits> flags{in.bits_left() >= flags_bits ? in.bits(flags_bits) : 0};
        for (std::size_t place = 0; place < request.size(); ++place) {
            request[place].*flag = flags[place];
        }
    }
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
    for (std::uint64_t left = in.number_up_to(sheet_macs_max); left > 0; --left) {
        const auto console = static_cast<NodeId>(in.bits(node_bits));
        sheet.macs[console] = static_cast<ReceiptMac>(in.bits(receipt_mac_bits));
    }
    if (!read_reasons(in.rest(), sheet) || !in.ok() || ceiling > log_index_max ||
        notice.key.topic != Topic::receipt || is_receipt_request(notice.key)) {
        return std::nullopt;
    }
    return sheet;
}

Notice receipt_notice(NodeId target, std::uint64_t version, const ReceiptSheet& sheet) {
    BitWriter out;
    write_statement(out, sheet, version / receipt_versions_per_index);
    out.number(sheet.macs.size());
    for (const auto& [console, mac] : sheet.macs) {
        out.bits(static_cast<std::uint64_t>(console), node_bits);
        out.bits(static_cast<std::uint64_t>(mac), receipt_mac_bits);
    }
    out.raw(encode_reasons(sheet));
    return {{Topic::receipt, target}, version, std::move(out).take()};
}

// No history begins with view 1, which is the detail of a request.
NoticeKey ReceiptBoard::key_of(NodeId target) const {
    return {Topic::receipt, target, history_};
}

void ReceiptBoard::enter_history(ViewNumber history) {
    history_ = history;
    std::erase_if(by_version_, [&](const auto& posted) {
        const NoticeKey& key = posted.second;
        const bool is_foreign = !is_receipt_request(key) && key != key_of(key.author);
        if (is_foreign) {
            gossip_store_.retire(key);
        }
        return is_foreign;
    });
}

Notice ReceiptBoard::in_history(Notice notice) const {
    notice.key = key_of(notice.key.author);
    return notice;
}

std::optional<ReceiptSheet> ReceiptBoard::offer(const Notice& notice) {
    const std::optional<ReceiptSheet> sheet = read_receipt_notice(notice);
    return sheet && is_in_history(notice) && keep(notice) ? sheet : std::nullopt;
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
    out.number(request.size());
    for (const OpenReceipt& open : request) {
        out.bits(static_cast<std::uint64_t>(open.target), node_bits);
        out.number(notice.version / receipt_versions_per_index - open.index, age_order);
        out.flag(open.delivered);
    }
    for (std::span left{request_flags.begin(), request_flags.end()};
         std::ranges::any_of(left, [&](auto flag) { return std::ranges::any_of(request, flag); });
         left = left.subspan(1)) {
        std::bitset<flags_bits> flags;
        for (std::size_t place = 0; place < request.size(); ++place) {
            flags[place] = request[place].*left.front();
        }
        out.bits(flags.to_ullong(), flags_bits);
    }
    notice.body = std::move(out).take();
    keep(notice);
}

ReceiptRequest ReceiptBoard::request_of(NodeId console) const {
    const auto notice = gossip_store_.notices().find(request_key_of(console));
    return notice == gossip_store_.notices().end() ? ReceiptRequest{}
                                                   : read_request(notice->second).value_or(ReceiptRequest{});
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
    const auto notice = gossip_store_.notices().find(key_of(target));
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
