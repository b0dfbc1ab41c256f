#include "core/service/admin/admin_chain.h"

#include <fmt/core.h>

#include "core/base/bits.h"
#include "core/disk/records.h"
#include "core/service/command/command_body.h"

namespace emberline {

namespace {

constexpr std::string_view record_prefix = "authority/order/";
constexpr const char* history_record = "authority/history";  // of their indexes; absent in the first

// The greater notice wins, so the earliest index does. Version 0 is an order that is in no log yet.
constexpr std::uint64_t version_of(LogIndex index) {
    return log_index_max + 1 - index;
}

constexpr unsigned history_shift = 8 * sizeof(AdminNumber);

NoticeKey key_in(ViewNumber history, AdminNumber number) {
    return {.topic = Topic::unit_order, .detail = std::uint64_t{history} << history_shift | number};
}

std::string record_of(AdminNumber number) {
    return fmt::format("{}{}", record_prefix, number);
}

}  // namespace

AdminChain::AdminChain(const Credentials& credentials, const Records& records, WriteQueue& writes,
                       GossipStore& gossip_store)
    : credentials_(credentials), writes_(writes), gossip_store_(gossip_store) {
    if (const auto record = records.find(history_record); record != records.end()) {
        history_ = static_cast<ViewNumber>(BitReader{record->second}.number_up_to(~ViewNumber{0}));
    }
    for (const auto& [key, bytes] : records_under(records, record_prefix)) {
        BitReader in{bytes};
        const std::uint64_t version = in.number_up_to(log_index_max);
        const ByteView body = in.rest();
        if (const auto order = read_order_as<UnitRecord>(body);
            order && is_order_of(credentials.authority, body)) {
            gossip_store_.post({key_of(order->number), version, {body.begin(), body.end()}});
        }
    }
    link_up();
}

NoticeKey AdminChain::key_of(AdminNumber number) const {
    return key_in(history_, number);
}

void AdminChain::enter_history(ViewNumber history, LogIndex tip) {
    if (history == history_) {
        return;
    }
    const auto& notices = gossip_store_.notices();
    const std::map held(notices.lower_bound(key_of(1)), notices.upper_bound(key_of(~AdminNumber{0})));
    history_ = history;
    for (const auto& [key, notice] : held) {
        const auto number = static_cast<AdminNumber>(key.detail);
        gossip_store_.retire(key);
        if (notice.version == 0 || version_of(notice.version) <= tip) {
            gossip_store_.post({key_of(number), notice.version, notice.body});
        } else {
            writes_.erase(record_of(number));
        }
    }
    BitWriter record;
    record.number(history);
    writes_.put(history_record, std::move(record).take());
    links_.clear();
    link_up();
    news_ = true;
}

void AdminChain::on_entry(LogIndex index, const UnitRecord& order, ByteView signed_order) {
    const AdminNumber before = order.number - 1;
    if (before <= count() && order.previous == name_of(before) &&
        (before == 0 || links_[before - 1].index < index)) {
        hear({key_of(order.number), version_of(index), {signed_order.begin(), signed_order.end()}});
    }
}

void AdminChain::hand_on(const UnitRecord& order, ByteView signed_order) {
    hear({key_of(order.number), 0, {signed_order.begin(), signed_order.end()}});
}

void AdminChain::hear(const Notice& notice) {
    const std::optional<UnitRecord> order = read_order_as<UnitRecord>(notice.body);
    const auto history = static_cast<ViewNumber>(notice.key.detail >> history_shift);
    if (!order || notice.key != key_in(history, order->number) || history > history_ ||
        notice.version > log_index_max) {
        return;
    }
    keep(order->number, {key_of(order->number), history == history_ ? notice.version : 0, notice.body});
}

void AdminChain::keep(AdminNumber number, const Notice& notice) {
    const Notice* const held = find(number);
    if ((held != nullptr && *held >= notice) || !is_order_of(credentials_.authority, notice.body)) {
        return;
    }
    gossip_store_.post(notice);
    BitWriter record;
    record.number(notice.version);
    record.raw(notice.body);
    writes_.put(record_of(number), std::move(record).take());
    links_.resize(std::min(count(), number - 1));
    link_up();
    news_ = true;
}

const Notice* AdminChain::find(AdminNumber number) const {
    const auto held = gossip_store_.notices().find(key_of(number));
    return held == gossip_store_.notices().end() ? nullptr : &held->second;
}

void AdminChain::link_up() {
    for (const Notice* next = find(count() + 1); next != nullptr && next->version > 0;
         next = find(count() + 1)) {
        UnitRecord order = read_order_as<UnitRecord>(next->body).value();
        if (order.previous != name_of(count())) {
            return;
        }
        links_.push_back({std::move(order), name_of_admin_record(next->body), version_of(next->version)});
    }
}

AdminName AdminChain::name_of(AdminNumber number) const {
    return number >= 1 && number <= count() ? links_[number - 1].name : AdminName{};
}

std::vector<Bytes> AdminChain::signed_orders() const {
    std::vector<Bytes> orders;
    for (AdminNumber number = 1; number <= count(); ++number) {
        orders.push_back(find(number)->body);
    }
    return orders;
}

const Bytes* AdminChain::handed_on() const {
    const Notice* const next = find(count() + 1);
    return next != nullptr && next->version == 0 ? &next->body : nullptr;
}

std::set<NodeId> AdminChain::voided(AdminNumber after, AdminNumber through) const {
    std::set<NodeId> nodes;
    for (AdminNumber place = after; place < std::min(count(), through); ++place) {
        nodes.insert(links_[place].order.voided.begin(), links_[place].order.voided.end());
    }
    return nodes;
}

std::optional<PublicKey> AdminChain::console_key(NodeId console, LogIndex index) const {
    for (std::size_t left = links_.size(); left > 0; --left) {
        const Link& link = links_[left - 1];
        if (link.index > index) {
            continue;
        }
        if (const auto key = link.order.consoles.find(console); key != link.order.consoles.end()) {
            return key->second;
        }
        if (std::ranges::count(link.order.voided, console) > 0) {
            return std::nullopt;
        }
    }
    if (!credentials_.consoles.contains(console)) {
        return std::nullopt;
    }
    return credentials_.consoles.at(console);
}

const AdminChain::Link* AdminChain::replacement(NodeId console, LogIndex index) const {
    const Link* granted = nullptr;
    bool was_voided = false;
    for (const Link& link : links_) {
        if (link.index >= index) {
            break;
        }
        if (std::ranges::count(link.order.voided, console) > 0) {
            was_voided = true;
            granted = nullptr;
        }
        granted = was_voided && link.order.consoles.contains(console) ? &link : granted;
    }
    return granted;
}

bool AdminChain::supersedes(std::span<const Bytes> signed_orders) const {
    return std::ranges::any_of(signed_orders, [&](const Bytes& bytes) {
        const std::optional<UnitRecord> order = read_order_as<UnitRecord>(bytes);
        return order && order->number <= count() && name_of(order->number) != name_of_admin_record(bytes);
    });
}

std::set<NodeId> AdminChain::former_consoles() const {
    std::set<NodeId> nodes = voided(0);
    std::erase_if(nodes, [&](NodeId node) {
        const auto grants_it = [&](const Link& link) { return link.order.consoles.contains(node); };
        return console_key(node, log_index_max) ||
               !(console_key(node, 0) || std::ranges::any_of(links_, grants_it));
    });
    // One that comes back may be the only console there is to carry its order.
    for (AdminNumber number = count() + 1; find(number) != nullptr; ++number) {
        const UnitRecord order = read_order_as<UnitRecord>(find(number)->body).value();
        std::erase_if(nodes, [&](NodeId node) { return order.consoles.contains(node); });
    }
    return nodes;
}

}  // namespace emberline
