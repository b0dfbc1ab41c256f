#include "core/service/admin/revocation.h"

#include "core/service/command/command_body.h"
#include "core/service/proof/crypto.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

// By then nearly every node has delivered the last page, and can follow the first that switches.
constexpr Duration switch_delay = 5s;
// Most volunteers offer sooner. An empty seat is filled later all the same.
constexpr Duration volunteers_awaited = 10s;
constexpr Duration look_gap = 1s;
constexpr Duration later_key_remembered = 2min;

}  // namespace

Revocation::Revocation(const NodeConfig& config, const Records& records, WriteQueue& writes,
                       GossipStore& gossip_store, Console* console)
    : config_(config),
      chain_(config.credentials, records, writes, gossip_store),
      keys_(config, records, writes, gossip_store) {
    if (console != nullptr) {
        courier_.emplace(*console, chain_, keys_).add(config.orders.open);
        return;
    }
    // A relay that was a console has new keys, which no console uses until the order is in the log.
    for (const Bytes& bytes : config.orders.open) {
        if (const auto order = read_order_as<UnitRecord>(bytes)) {
            chain_.hand_on(*order, bytes);
        }
    }
}

// An order counts at once, even past a gap, so that a console that is still fetching the log knows of its
// end.
void Revocation::on_entry(LogIndex index, const StoredEntry& entry, bool is_in_prefix) {
    if (index <= config_.inheritance.entries || !may_hold_admin_record(entry.body)) {
        return;
    }
    const Bytes payload = open_entry(index, entry).payload;
    if (const auto order = read_order_as<UnitRecord>(payload)) {
        chain_.on_entry(index, *order, payload);
    } else if (const auto page = read_order_as<KeyPage>(payload);
               page && is_in_prefix && page->order == chain_.name_of(page->number)) {
        keys_.add_page(*page, payload);
    }
}

void Revocation::hear_notice(const Notice& notice) {
    notice.key.topic == Topic::unit_order ? chain_.hear(notice) : keys_.hear(notice);
}

std::optional<std::string> Revocation::carry(Instant now, std::span<const Bytes> signed_orders,
                                             Order& ordering) {
    for (const Bytes& bytes : signed_orders) {
        const std::optional<AdminRecord> order = read_order(bytes);
        if (!order || !is_order_of(config_.credentials.authority, bytes)) {
            return "that is no order of this mesh's authority";
        }
        if (const auto* const go_on = std::get_if<GoOnRecord>(&*order)) {
            ordering.hear_notice(now, {{Topic::go_on, no_node, go_on->view}, go_on->serial, bytes});
            continue;
        }
        if (!courier_) {
            return "only a console can put orders in the log";
        }
        const auto* const of_units = std::get_if<UnitRecord>(&*order);
        if (is_revoked_ || (of_units != nullptr && of_units->number > config_.orders.count &&
                            std::ranges::count(of_units->voided, config_.id) > 0)) {
            return "this console is among the revoked, so another must carry the order";
        }
    }
    if (courier_) {
        courier_->add(signed_orders);
    }
    return std::nullopt;
}

void Revocation::step(Instant now, Order& order) {
    if (has_news()) {
        follow_news(now, order);
    }
    keys_.follow_view(order.membership().number, order.is_provisional());
    keys_.set_knows_of_split(order.is_split());
    if (const std::optional<HistoryCall> call = keys_.take_call();
        call && !chain_.voided(call->own_since).contains(call->node)) {
        order.hear_other_history(now, call->view, call->knows_of_split);
    }
    // Damage may have taken the order, which says who must leave first.
    const bool changes_key = next_key_since_ && keys_.next() <= chain_.count();
    if (changes_key) {
        step_key_change(now, order);
    }
    if (owes_introduction_ && courier_ && !is_revoked_ && order.roles().source) {
        courier_->introduce(now);
    }
    const bool carries = courier_ && courier_->is_busy();
    if (carries) {
        courier_->step(now, order.roles().outbid || is_barred_by_others_);
    }
    deadline_ = (changes_key && (!is_revoked_ || !barred_.removes_seats)) || carries
                    ? std::optional{now + look_gap}
                    : std::nullopt;
}

void Revocation::follow_news(Instant now, Order& order) {
    std::ignore = chain_.take_news();
    std::ignore = keys_.take_news();
    revoked_since_ = is_revoked_ ? revoked_since_ : now;
    is_disowned_ = is_named_by_no_order();
    is_revoked_ = is_void();
    if (courier_ && is_revoked_) {
        courier_->give_up();
        order.sign_off();
    } else if (const Bytes* const handed_on = chain_.handed_on(); courier_ && handed_on != nullptr) {
        courier_->add({handed_on, 1});
    }
    // Not before the wraps are in: a replacement has the old unit's id, and may be the one that carries them.
    leaving_ = chain_.voided(keys_.number(), keys_.next().value_or(0));
    next_key_since_ = keys_.next() ? std::optional{next_key_since_.value_or(now)} : std::nullopt;
    barred_ = {chain_.former_consoles()};
    barred_.nodes.insert(leaving_.begin(), leaving_.end());
    is_barred_by_others_ = !is_revoked_ && barred_.nodes.erase(config_.id) > 0;
    for (const AdminChain::Link& link : chain_.links()) {
        for (const auto& [console, key] : link.order.consoles) {
            barred_.added_consoles.insert(console);
        }
    }
    order.set_barred(barred_);
}

// An old copy of the register signs an order whose number the mesh has given to another, so it never counts.
bool Revocation::is_named_by_no_order() const {
    return chain_.supersedes(config_.orders.open) && config_.credentials.signing &&
           chain_.console_key(config_.id, log_index_max) != public_key_of(*config_.credentials.signing);
}

// Only a replacement can tell that a member with its id is not the old unit.
bool Revocation::have_all_left(const Order& order) const {
    const auto has_leaving = [&](const std::vector<NodeId>& members, bool is_own_boot) {
        return std::ranges::any_of(members, [&](NodeId node) {
            return leaving_.contains(node) && (node != config_.id || !is_own_boot);
        });
    };
    return !has_leaving(order.membership().source_indexes, order.roles().source) &&
           !has_leaving(order.membership().voter_indexes, order.roles().voter);
}

// The change of key silences the revoked. If they were still in the view, that would stall the order or take
// its quorum. And until the next view has made something stable, too few of its voters may have the log.
void Revocation::step_key_change(Instant now, Order& order) {
    const Duration waited = now - next_key_since_.value();
    if (!barred_.removes_seats && waited >= volunteers_awaited) {
        barred_.removes_seats = true;
        order.set_barred(barred_);
    }
    if (waited < switch_delay || !have_all_left(order)) {
        return;
    }
    const Membership& view = order.membership();
    if (order.watermarks().commit_point.through > view.start) {
        keys_.switch_to_next();
    } else if (std::exchange(pulsed_view_, view.number) != view.number) {
        order.await_pulse(view.start + 1);
        const auto first =
            std::ranges::find_if(view.source_indexes, [](NodeId node) { return node != no_node; });
        if (first != view.source_indexes.end() && *first == config_.id) {
            order.pulse();
        }
    }
}

bool Revocation::is_void() const {
    return is_named_by_no_order() || chain_.voided(config_.orders.count).contains(config_.id);
}

RevocationStatus Revocation::status(Instant now) const {
    const std::optional<Instant> heard = keys_.heard_of_later_key();
    return {.orders = chain_.count(),
            .last_order = chain_.name_of(chain_.count()),
            .key = keys_.saved_number(),
            .key_name = name_of_key(keys_.keys().begin()->second),
            .next_key = keys_.next(),
            .is_revoked = is_revoked_,
            .is_disowned = is_disowned_,
            .revoked_for = is_revoked_ ? now - revoked_since_ : Duration{},
            .is_left_behind = heard && now < *heard + later_key_remembered,
            .hears_other_history = keys_.hears_other_history(now),
            .is_carrying = courier_ && courier_->is_busy()};
}

}  // namespace emberline
