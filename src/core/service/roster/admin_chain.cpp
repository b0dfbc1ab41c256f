#include "core/service/roster/admin_chain.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <ranges>

#include "core/base/bits.h"
#include "core/disk/records.h"
#include "core/entry/command_body.h"

namespace emberline {

namespace {

constexpr std::string_view order_prefix = "authority/order/";
constexpr std::string_view enrolment_prefix = "authority/enrolment/";
constexpr unsigned serial_bits = 32;

// The greater notice wins, so the earliest index does. Version 0 is a record that is in no log yet.
constexpr std::uint64_t version_of(LogIndex index) {
    return index == end_of_log ? 0 : log_index_max + 1 - index;
}

constexpr LogIndex index_of(std::uint64_t version) {
    return version == 0 ? end_of_log : log_index_max + 1 - version;
}

std::string record_of(AdminChain::Slot slot) {
    return slot.unit == no_node
               ? fmt::format("{}{}", order_prefix, slot.serial)
               : fmt::format("{}{}/{}", enrolment_prefix, fmt::underlying(slot.unit), slot.serial);
}

std::optional<AdminChain::Slot> slot_of(const AdminRecord& record, const AdminName& name) {
    if (const auto* const enrolment = std::get_if<Enrolment>(&record)) {
        return {{enrolment->id, static_cast<std::uint32_t>(BitReader{name}.bits(serial_bits))}};
    }
    const auto* const order = std::get_if<UnitRecord>(&record);
    return order != nullptr ? std::optional{AdminChain::Slot{no_node, order->number}} : std::nullopt;
}

Bytes record_in(LogIndex index, const StoredEntry& entry) {
    return may_hold_admin_record(entry.body) ? open_entry(index, entry).payload : Bytes{};
}

}  // namespace

AdminChain::AdminChain(const NodeConfig& config, const Records& records, const EntryStore& log,
                       WriteQueue& writes, GossipStore& gossip_store)
    : config_(config), log_(log), writes_(writes), gossip_store_(gossip_store), roster_(config) {
    for (const std::string_view prefix : {order_prefix, enrolment_prefix}) {
        for (const auto& [key, bytes] : records_under(records, prefix)) {
            BitReader in{bytes};
            const LogIndex index = index_of(in.number_up_to(log_index_max));
            std::ignore = hold(in.rest(), index);
        }
    }
    link_up();
    changed_at_.reset();
}

NoticeKey AdminChain::key_of(Slot slot) {
    return {slot.unit == no_node ? Topic::unit_order : Topic::roster, slot.unit, slot.serial};
}

void AdminChain::forget_after(LogIndex index) {
    for (auto later = by_index_.upper_bound(index); later != by_index_.end(); ++later) {
        drop(later->second);
    }
    link_up();
}

void AdminChain::enter_history() {
    const LogIndex tip = log_.state().tip.index;
    std::vector<Bytes> displaced;
    for (auto later = by_index_.upper_bound(tip); later != by_index_.end(); ++later) {
        displaced.push_back(held_.at(later->second).bytes);
    }
    forget_after(tip);
    std::ranges::for_each(displaced, [this](const Bytes& record) { hand_on(record); });
}

bool AdminChain::follows(AdminNumber number, LogIndex index) const {
    return roster_.index_of(number) < index;
}

void AdminChain::on_entry(LogIndex index, const StoredEntry& entry) {
    const Bytes payload = index > config_.inheritance.entries ? record_in(index, entry) : Bytes{};
    const std::size_t held_before = held_.size();
    for (auto [claim, past] = by_index_.equal_range(index); claim != past; ++claim) {
        if (held_.at(claim->second).bytes != payload) {
            drop(claim->second);
        }
    }
    held_.size() < held_before ? link_up() : follow_tip();
    if (const auto order = read_order_as<UnitRecord>(payload);
        order && follows(order->number - 1, index) && order->previous == name_of(order->number - 1)) {
        keep(payload, index);
    }
    if (const auto enrolment = read_order_as<Enrolment>(payload);
        enrolment && follows(enrolment->own_since, index)) {
        keep(payload, index);
    }
}

void AdminChain::follow_tip() {
    if (by_index_.upper_bound(tip_) != by_index_.upper_bound(log_.state().tip.index)) {
        link_up();
    }
}

void AdminChain::hear(const Notice& notice) {
    const std::optional<AdminRecord> record = read_order(notice.body);
    const std::optional<Slot> slot =
        record ? slot_of(*record, name_of_admin_record(notice.body)) : std::nullopt;
    if (!slot || notice.key != key_of(*slot) || notice.version > log_index_max) {
        return;
    }
    const LogIndex index = index_of(notice.version);
    if (!is_contradicted(notice.body, index)) {
        keep(notice.body, index);
    }
}

bool AdminChain::is_contradicted(ByteView signed_record, LogIndex index) const {
    if (index <= log_.state().base.index || index > log_.state().judged.index) {
        return index <= config_.inheritance.entries;
    }
    // It has read that entry once, even if the disk has lost it since.
    const std::optional<StoredEntry> entry = log_.peek(index);
    return !entry || !std::ranges::equal(record_in(index, *entry), signed_record);
}

void AdminChain::keep(ByteView signed_record, LogIndex index) {
    if (const std::optional<Slot> slot = hold(signed_record, index)) {
        BitWriter record;
        record.number(version_of(index));
        record.raw(signed_record);
        writes_.put(record_of(*slot), std::move(record).take());
        link_up();
    }
}

std::optional<AdminChain::Slot> AdminChain::hold(ByteView signed_record, LogIndex index) {
    std::optional<AdminRecord> record = read_order(signed_record);
    const AdminName name = name_of_admin_record(signed_record);
    const std::optional<Slot> slot = record ? slot_of(*record, name) : std::nullopt;
    if (!slot) {
        return std::nullopt;
    }
    Bytes bytes{signed_record.begin(), signed_record.end()};
    const auto old = held_.find(*slot);
    const bool is_news =
        old == held_.end() || std::tie(index, old->second.bytes) < std::tie(old->second.index, bytes);
    if (!is_news || !is_order_of(config_.credentials.authority, signed_record)) {
        return std::nullopt;
    }
    held_.insert_or_assign(*slot, Held{std::move(*record), std::move(bytes), name, index});
    post(*slot);
    return slot;
}

void AdminChain::post(Slot slot) {
    const Held& held = held_.at(slot);
    gossip_store_.post({key_of(slot), version_of(held.index), held.bytes});
}

void AdminChain::drop(Slot slot) {
    held_.erase(slot);
    gossip_store_.retire(key_of(slot));
    writes_.erase(record_of(slot));
}

void AdminChain::link_up() {
    news_ = true;
    tip_ = log_.state().tip.index;
    links_.clear();
    by_index_.clear();
    std::vector<Placed> placed;
    for (const auto& [slot, held] : held_) {
        if (held.index != unplaced) {
            by_index_.emplace(held.index, slot);
        }
        if (held.index > tip_) {
            continue;
        }
        if (const auto* const order = std::get_if<UnitRecord>(&held.record)) {
            if (order->number != count() + 1 || order->previous != name_of(count()) ||
                (count() > 0 && held.index <= links_.back().index)) {
                continue;
            }
            links_.push_back({*order, held.name, held.index});
        }
        placed.push_back({held.index, held.name, slot});
    }
    std::ranges::sort(placed);
    renew_roster(std::move(placed));
}

// Nearly always, one more record has come at the end.
void AdminChain::renew_roster(std::vector<Placed> placed) {
    auto [fresh, stale] = std::ranges::mismatch(placed, placed_);
    for (const LogIndex index : {fresh != placed.end() ? fresh->index : unplaced,
                                 stale != placed_.end() ? stale->index : unplaced}) {
        changed_at_ = index < changed_at_.value_or(unplaced) ? std::optional{index} : changed_at_;
    }
    if (stale != placed_.end()) {
        roster_ = RosterLog{config_};
        counted_.clear();
        fresh = placed.begin();
    }
    for (; fresh != placed.end(); ++fresh) {
        const AdminRecord& record = held_.at(fresh->slot).record;
        if (fresh->slot.unit == no_node ? roster_.apply(fresh->index, std::get<UnitRecord>(record))
                                        : roster_.apply(fresh->index, std::get<Enrolment>(record))) {
            counted_.push_back(*fresh);
        }
    }
    placed_ = std::move(placed);
}

std::uint64_t AdminChain::digest_through(LogIndex index) const {
    std::uint64_t digest = 0;
    for (const Placed& record : counted_) {
        digest += record.index <= index
                      ? XXH3_64bits_withSeed(record.name.data(), record.name.size(), record.index)
                      : 0;
    }
    return digest;
}

AdminName AdminChain::name_of(AdminNumber number) const {
    return number >= 1 && number <= count() ? links_[number - 1].name : AdminName{};
}

std::map<LogIndex, Bytes> AdminChain::signed_records() const {
    std::map<LogIndex, Bytes> records;
    for (const Placed& record : counted_) {
        records[record.index] = held_.at(record.slot).bytes;
    }
    return records;
}

std::vector<Bytes> AdminChain::handed_on() const {
    std::vector<Bytes> records;
    for (const auto& [slot, held] : held_) {
        if (held.index == unplaced &&
            (slot.unit == no_node ? slot.serial == count() + 1
                                  : roster_.would_count(std::get<Enrolment>(held.record)))) {
            records.push_back(held.bytes);
        }
    }
    return records;
}

std::set<NodeId> AdminChain::voided(AdminNumber after, AdminNumber through) const {
    std::set<NodeId> nodes;
    for (AdminNumber place = after; place < std::min(count(), through); ++place) {
        nodes.insert(links_[place].order.voided.begin(), links_[place].order.voided.end());
    }
    return nodes;
}

std::optional<PublicKey> AdminChain::console_key(NodeId console, LogIndex index) const {
    if (const Holder holder = roster_.holder(console, std::min(index, log_index_max) + 1); holder.since > 0) {
        return holder.role == Role::console ? holder.key : std::nullopt;
    }
    const auto key = config_.credentials.consoles.find(console);
    return key == config_.credentials.consoles.end() ? std::nullopt : std::optional{key->second};
}

bool AdminChain::supersedes(std::span<const Bytes> signed_orders) const {
    return std::ranges::any_of(signed_orders, [&](const Bytes& bytes) {
        const std::optional<UnitRecord> order = read_order_as<UnitRecord>(bytes);
        return order && order->number <= count() && name_of(order->number) != name_of_admin_record(bytes);
    });
}

std::set<NodeId> AdminChain::added_consoles() const {
    std::set<NodeId> consoles;
    for (const Placed& placed : counted_) {
        const AdminRecord& record = held_.at(placed.slot).record;
        if (const auto* const order = std::get_if<UnitRecord>(&record)) {
            std::ranges::copy(std::views::keys(order->consoles), std::inserter(consoles, consoles.end()));
        } else if (std::get<Enrolment>(record).role == Role::console) {
            consoles.insert(placed.slot.unit);
        }
    }
    return consoles;
}

std::set<NodeId> AdminChain::ever_consoles() const {
    std::set<NodeId> nodes = added_consoles();
    std::ranges::copy(std::views::keys(config_.credentials.consoles), std::inserter(nodes, nodes.end()));
    return nodes;
}

std::set<NodeId> AdminChain::consoles() const {
    std::set<NodeId> nodes = ever_consoles();
    std::erase_if(nodes, [this](NodeId node) { return !console_key(node, end_of_log); });
    return nodes;
}

std::set<NodeId> AdminChain::former_members() const {
    std::set<NodeId> nodes = ever_consoles();
    std::erase_if(nodes, [this](NodeId node) { return console_key(node, end_of_log).has_value(); });
    nodes.merge(roster_.retired());
    // One that comes back may be the only console there is to carry its record.
    for (const auto& [slot, held] : held_) {
        if (const auto* const enrolment = std::get_if<Enrolment>(&held.record)) {
            if (enrolment->role == Role::console &&
                (roster_.would_count(*enrolment) || enrolment->own_since > count())) {
                nodes.erase(slot.unit);
            }
        } else if (slot.serial > count()) {
            std::erase_if(nodes, [&](NodeId node) {
                return std::get<UnitRecord>(held.record).consoles.contains(node);
            });
        }
    }
    return nodes;
}

}  // namespace emberline
