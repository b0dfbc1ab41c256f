#include "core/service/admin/revocation.h"

#include "core/entry/command_body.h"
#include "core/port/crypto.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

// By then nearly every node has delivered the last page, and can follow the first that switches.
constexpr Duration switch_delay = 5s;
constexpr Duration look_gap = 1s;
// A record is in the log by then, unless the console before has failed.
constexpr Duration courier_turn = 5s;
constexpr Duration later_key_remembered = 2min;

// A replacement takes its seat only once it has refilled its log, and one of two seats only by an order to go
// on.
bool needs_replaced_voters(Instant now, const Order& order, const DuplicateIds& twins) {
    const Membership& view = order.membership();
    int replaced = 0;
    for (std::size_t seat = 0; seat < view.voter_indexes.size(); ++seat) {
        replaced += twins.may_be_replaced(view.voter_indexes[seat], view.voter_boots[seat]) ? 1 : 0;
    }
    return replaced > 0 && replaced > order.status(now).voters_to_spare;
}

}  // namespace

Revocation::Revocation(const NodeConfig& config, const Records& records, WriteQueue& writes,
                       GossipStore& gossip_store, AdminChain& chain, Console* console)
    : config_(config), chain_(chain), keys_(config, records, writes, gossip_store) {
    if (console != nullptr) {
        courier_.emplace(*console, chain_, keys_).add(config.orders.open);
    }
}

void Revocation::on_prefix(LogIndex index, const StoredEntry& entry) {
    if (index <= config_.inheritance.entries || !may_hold_admin_record(entry.body)) {
        return;
    }
    const Bytes payload = open_entry(index, entry).payload;
    if (const auto page = read_order_as<KeyPage>(payload);
        page && page->order == chain_.name_of(page->number)) {
        keys_.add_page(*page, payload);
    }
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
        if (std::holds_alternative<NewIncident>(*order)) {
            return courier_->send_once(now, bytes);
        }
    }
    if (courier_) {
        courier_->add(signed_orders);
    }
    return std::nullopt;
}

void Revocation::step(Instant now, Order& order, const DuplicateIds& twins) {
    if (has_news()) {
        follow_news(now, order);
    }
    keys_.follow_view(order.membership().number, order.is_provisional());
    // Damage may have taken the order, which says who must leave first.
    const bool changes_key = next_key_since_ && keys_.next() <= chain_.count();
    if (changes_key) {
        step_key_change(now, order, twins);
    }
    if (owes_introduction_ && courier_ && !is_revoked_ && order.roles().source) {
        courier_->introduce(now);
    }
    const bool carries = courier_ && courier_->is_busy();
    if (carries) {
        courier_->step(now, standing() == Standing::awaited, order.roles().outbid || is_barred_by_others_);
    }
    deadline_ = (changes_key && !is_revoked_) || carries ? std::optional{now + look_gap} : std::nullopt;
}

void Revocation::follow_news(Instant now, Order& order) {
    // The records came with the key that it has left, and would come back into force if it told of them.
    if (keys_.number() < std::exchange(key_in_use_, keys_.number())) {
        chain_.forget_after(0);
    }
    std::ignore = chain_.take_news();
    std::ignore = keys_.take_news();
    revoked_since_ = is_revoked_ ? revoked_since_ : now;
    is_disowned_ = is_named_by_no_order();
    is_revoked_ = is_void();
    if (courier_ && is_revoked_) {
        courier_->give_up();
        order.sign_off();
    } else if (!is_revoked_) {
        pass_records_on(now, order);
    }
    // Not before the wraps are in: a replacement has the old unit's id, and may be the one that carries them.
    leaving_ = chain_.voided(keys_.number(), keys_.next().value_or(0));
    next_key_since_ = keys_.next() ? std::optional{next_key_since_.value_or(now)} : std::nullopt;
    barred_ = {.nodes = chain_.former_members(),
               .added_consoles = chain_.added_consoles(),
               .is_replaced = standing() == Standing::replaced,
               .is_replacement = config_.incarnation.generation > 0};
    for (const NodeId node : barred_.nodes) {
        if (const Holder holder = chain_.roster().holder(node);
            holder.role == Role::relay && !holder.is_retired && !leaving_.contains(node)) {
            barred_.relays.insert(node);
        }
    }
    barred_.nodes.insert(leaving_.begin(), leaving_.end());
    is_barred_by_others_ = !is_revoked_ && barred_.nodes.erase(config_.id) > 0;
    barred_.doomed = chain_.voided(keys_.number());
    std::erase_if(barred_.doomed,
                  [this](NodeId node) { return chain_.roster().holder(node).role.has_value(); });
    order.set_barred(barred_);
}

// A unit's own enrolment is in its bundle. It is sent again if an order to go on gives it up.
void Revocation::pass_records_on(Instant now, const Order& order) {
    if (standing() == Standing::awaited) {
        for (const Bytes& record : config_.orders.open) {
            courier_ ? courier_->add({&record, 1}) : chain_.hand_on(record);
        }
    }
    if (courier_) {
        const std::vector<NodeId>& sources = order.membership().source_indexes;
        const auto before = std::count_if(sources.begin(), std::ranges::find(sources, config_.id),
                                          [](NodeId source) { return source != no_node; });
        courier_->add(chain_.handed_on(), now + before * courier_turn);
    }
}

// An old copy of the register signs an order whose number the mesh has given to another, so it never counts.
bool Revocation::is_named_by_no_order() const {
    return config_.incarnation.generation == 0 && config_.credentials.signing &&
           chain_.supersedes(config_.orders.open) &&
           chain_.console_key(config_.id, log_index_max) != public_key_of(*config_.credentials.signing);
}

// Only a replacement can tell that a member with its id is not the old unit.
bool Revocation::have_all_left(const Order& order) const {
    const auto has_leaving = [&](const std::vector<NodeId>& members, bool is_own_boot) {
        return std::ranges::any_of(members, [&](NodeId node) {
            return (leaving_.contains(node) || barred_.unseats(node)) && (node != config_.id || !is_own_boot);
        });
    };
    return !has_leaving(order.membership().source_indexes, order.roles().source) &&
           !has_leaving(order.membership().voter_indexes, order.roles().voter);
}

// The change of key silences the revoked and the retired. If they were still in the view, that would stall
// the order or take its quorum. And until the next view has made something stable, too few of its voters may
// have the log.
void Revocation::step_key_change(Instant now, Order& order, const DuplicateIds& twins) {
    const Duration waited = now - next_key_since_.value();
    if (waited < switch_delay + 2 * order.stretch() || !have_all_left(order) ||
        needs_replaced_voters(now, order, twins)) {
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

Standing Revocation::standing() const {
    return is_named_by_no_order() ? Standing::revoked : chain_.roster().standing_of(config_);
}

bool Revocation::is_void() const {
    return has_ended(standing());
}

std::optional<UnitGeneration> Revocation::generation_of(NodeId id) const {
    const Holder holder = chain_.roster().holder(id);
    return holder.is_retired ? std::nullopt : std::optional{holder.incarnation.generation};
}

RevocationStatus Revocation::status(Instant now) const {
    const std::optional<Instant> heard = keys_.heard_of_later_key();
    return {.orders = chain_.count(),
            .last_order = chain_.name_of(chain_.count()),
            .key = keys_.saved_number(),
            .key_name = name_of_key(keys_.keys().begin()->second),
            .next_key = keys_.next(),
            .displaced = chain_.roster().displaced_after(chain_.roster().index_of(keys_.saved_number())),
            .standing = standing(),
            .is_revoked = is_revoked_,
            .is_disowned = is_disowned_,
            .revoked_for = is_revoked_ ? now - revoked_since_ : Duration{},
            .is_left_behind = heard && now < *heard + later_key_remembered,
            .hears_other_history = keys_.hears_other_history(now),
            .is_carrying = courier_ && courier_->is_busy()};
}

}  // namespace emberline
