#include "core/service/admin/admin_issuer.h"

#include <algorithm>
#include <ranges>

#include "core/base/require.h"
#include "core/port/crypto.h"
#include "core/service/admin/key_wrap.h"
#include "core/service/roster/open_change.h"

namespace emberline {

namespace {

PublicKey console_key_of(const Authority& authority, NodeId console) {
    return public_key_of(authority.console_key(console));
}

// So a run that is interrupted and repeated signs the same pages, and an old register can work it out.
MeshKey key_made_by(const Authority& authority, ByteView signed_order) {
    return derive_key<MeshKey>(authority.secret, "mesh", name_of_admin_record(signed_order));
}

void note_first_consoles(const Authority& authority, const std::map<NodeId, Role>& roles,
                         AdminHistory& history) {
    for (const auto& [node, role] : roles) {
        if (history.orders.empty() && history.enrolments.empty() && role == Role::console) {
            history.first_consoles[node] = console_key_of(authority, node);
        }
    }
}

void set_salt(std::map<NodeId, AdminSalt>& salts, NodeId node, std::optional<AdminSalt> salt) {
    if (salt) {
        salts[node] = *salt;
    } else {
        salts.erase(node);
    }
}

void draw_next_keys(Authority& authority, NodeId node, std::optional<AdminSalt> salt) {
    ++authority.generations[node];
    set_salt(authority.node_salts, node, salt);
}

// It drops half a change, which it would otherwise put in force.
UnitRecord next_record(const AdminHistory& history, AdminSalt salt) {
    return {.number = static_cast<AdminNumber>(history.orders.size() + 1),
            .previous = history.orders.empty() ? AdminName{} : name_of_admin_record(history.orders.back()),
            .salt = salt,
            .continues = ends_in_half_a_change(history.orders)};
}

AdminNumber last_voiding(const AdminHistory& history, NodeId id) {
    AdminNumber last = 0;
    for (const Bytes& bytes : history.orders) {
        const UnitRecord order = read_order_as<UnitRecord>(bytes).value();
        last = std::ranges::count(order.voided, id) > 0 ? order.number : last;
    }
    return last;
}

// A long change takes several orders. Each voids before it grants, so all the voiding comes first.
void sign_unit_orders(std::vector<NodeId> voided, std::vector<NodeId> consoles, AdminSalt salt,
                      const Authority& authority, AdminHistory& history) {
    do {
        UnitRecord order = next_record(history, salt);
        for (; !voided.empty() && order.voided.size() < order_voided_max; voided.pop_back()) {
            order.voided.push_back(voided.back());
        }
        for (; voided.empty() && !consoles.empty() && order.consoles.size() < order_consoles_max;
             consoles.pop_back()) {
            order.consoles[consoles.back()] = console_key_of(authority, consoles.back());
        }
        history.orders.push_back(sign_admin_record(authority.signing_key(), order));
    } while (!voided.empty() || !consoles.empty());
}

KeyNumber confirmed_key(const AdminHistory& history) {
    const auto later = history.keys.upper_bound(history.confirmed);
    return later == history.keys.begin() ? 0 : std::prev(later)->first;
}

UnitGeneration first_reader(const AdminHistory& history, NodeId id) {
    return history.readers.contains(id) ? history.readers.at(id) : 0;
}

void note_retirements(const UnitRecord& order, AdminHistory& history) {
    for (const auto& [id, generation] : order.retired) {
        if (generation >= first_reader(history, id)) {
            history.readers[id] = generation + 1;
            history.displaced.insert(id);
        }
    }
}

// Another copy of the register may have retired spares that this one never knew.
void count_past_retired(const UnitRecord& order, Authority& authority, std::map<NodeId, Role>& roles) {
    for (const auto& [id, generation] : order.retired) {
        roles.try_emplace(id, Role::relay);
        if (generation > 0 && generation > authority.incarnations[id].generation) {
            authority.incarnations[id] = {generation};
        }
    }
}

// A unit that was revoked, replaced or retired keeps the keys of its groups, so those are never used again.
std::set<IdGroup> spoilt_groups(const Authority& authority, const AdminHistory& history) {
    std::set<IdGroup> spoilt;
    for (const auto& ended : {authority.generations, history.readers}) {
        for (const NodeId id : std::views::keys(ended)) {
            for (unsigned bits = 1; authority.grouped.contains(id) && bits <= IdGroup::bits_max; ++bits) {
                spoilt.insert(IdGroup::around(id, bits));
            }
        }
    }
    return spoilt;
}

std::optional<IdGroup> widest_group(NodeId id, const Authority& authority, const std::set<IdGroup>& spoilt) {
    for (unsigned bits = IdGroup::bits_max; authority.grouped.contains(id) && bits > 0; --bits) {
        if (const IdGroup group = IdGroup::around(id, bits); !spoilt.contains(group)) {
            return group;
        }
    }
    return std::nullopt;
}

void sign_key_pages(const Authority& authority, const std::map<NodeId, Role>& roles, AdminHistory& history) {
    const auto number = static_cast<KeyNumber>(history.orders.size());
    const MeshKey key = key_made_by(authority, history.orders.back());
    // An id that was revoked earlier gets a wrap for its next bundle, which this copy may not know of.
    const std::set<NodeId> leaving = revoked_after(history, confirmed_key(history));
    std::vector<KeyPage> pages(1);
    std::set<NodeId> nodes = history.strangers;
    std::ranges::copy(std::views::keys(roles), std::inserter(nodes, nodes.end()));
    const std::set<IdGroup> spoilt = spoilt_groups(authority, history);
    std::set<IdGroup> served;
    for (const NodeId node : nodes) {
        if (history.revoked.contains(node) && leaving.contains(node)) {
            continue;
        }
        const std::optional<IdGroup> group = widest_group(node, authority, spoilt);
        if (group && !served.insert(*group).second) {
            continue;
        }
        // The groups' widths take the room of two wraps.
        const std::size_t room = page_wraps_max - (group || !pages.back().group_bits.empty() ? 2 : 0);
        KeyPage& page = pages.back().wraps.size() < room ? pages.back() : pages.emplace_back();
        page.wraps[node] = wrap_key(
            group ? authority.group_key(*group) : authority.node_key(node, first_reader(history, node)),
            number, key);
        if (group) {
            page.group_bits[node] = group->bits;
        }
    }
    history.keys[number] = key;
    history.displaced.clear();
    history.pages.clear();
    for (KeyPage& page : pages) {
        page = {number,
                name_of_admin_record(history.orders.back()),
                history.pages.size(),
                pages.size(),
                page.wraps,
                page.group_bits};
        history.pages.push_back(sign_admin_record(authority.signing_key(), page));
    }
}

}  // namespace

void order_change(const UnitChange& change, Authority& authority, std::map<NodeId, Role>& roles,
                  AdminHistory& history) {
    note_first_consoles(authority, roles, history);
    const std::set<NodeId> voided{change.revoked.begin(), change.revoked.end()};
    for (const NodeId node : voided) {
        history.revoked.insert(node);
        draw_next_keys(authority, node, change.salt);
    }
    std::vector<NodeId> consoles;
    for (const auto& [node, role] : change.added) {
        roles[node] = role;
        history.revoked.erase(node);
        history.strangers.erase(node);
        if (role == Role::console) {
            consoles.push_back(node);
            authority.console_salts[node] = change.salt;
        }
    }
    const bool changes_key = change.new_key || !voided.empty();
    if (changes_key || !consoles.empty()) {
        sign_unit_orders({voided.begin(), voided.end()}, consoles, change.salt, authority, history);
    }
    if (changes_key) {
        sign_key_pages(authority, roles, history);
    }
}

void enrol(NodeId id, Role role, const std::optional<UnitLabel>& label, AdminSalt salt, Authority& authority,
           std::map<NodeId, Role>& roles, AdminHistory& history) {
    note_first_consoles(authority, roles, history);
    Incarnation& incarnation = authority.incarnations[id];
    incarnation = {incarnation.generation + 1, salt};
    roles[id] = role;
    history.revoked.erase(id);
    history.strangers.erase(id);
    history.enrolments[id] = sign_admin_record(
        authority.signing_key(),
        Enrolment{id, role, incarnation, console_key_of(authority, id), label, last_voiding(history, id)});
}

void order_amendments(const RosterLog& roster, const LabelChange& change, const Authority& authority,
                      const std::map<NodeId, Role>& roles, AdminHistory& history) {
    note_first_consoles(authority, roles, history);
    const Bytes last = history.orders.empty() ? Bytes{} : history.orders.back();
    std::ranges::move(sign_amendments(roster, change, last, authority.signing_key()),
                      std::back_inserter(history.orders));
}

void order_retirement(std::span<const NodeId> ids, AdminSalt salt, Authority& authority,
                      const std::map<NodeId, Role>& roles, AdminHistory& history, const Directory& names) {
    constexpr std::size_t retired_max = 100;
    note_first_consoles(authority, roles, history);
    while (!ids.empty()) {
        UnitRecord order = next_record(history, salt);
        for (; !ids.empty() && order.retired.size() < retired_max; ids = ids.subspan(1)) {
            const NodeId id = ids.front();
            const auto latest = authority.incarnations.find(id);
            UnitRecord longer = order;
            longer.voided.push_back(id);
            longer.retired[id] = latest == authority.incarnations.end() ? 0 : latest->second.generation;
            if (const std::string name = names.label_of(id).name;
                !name.empty() && name.size() <= unit_name_bytes_max) {
                longer.amended.push_back({{id, name}});
            }
            if (!fits_a_command(longer)) {
                break;
            }
            order = std::move(longer);
        }
        history.orders.push_back(sign_admin_record(authority.signing_key(), order));
        note_retirements(order, history);
        for (const NodeId id : order.voided) {
            history.revoked.insert(id);
            draw_next_keys(authority, id, salt);
        }
    }
}

void note_enrolment(const Bytes& signed_enrolment, Authority& authority, std::map<NodeId, Role>& roles,
                    AdminHistory& history) {
    const std::optional<Enrolment> taken = read_order_as<Enrolment>(signed_enrolment);
    if (!taken || !is_order_of(authority.public_key(), signed_enrolment)) {
        throw InputError("that is no enrolment of this register's authority");
    }
    const NodeId id = taken->id;
    const UnitGeneration generation = taken->incarnation.generation;
    note_first_consoles(authority, roles, history);
    history.strangers.erase(id);
    if (generation > first_reader(history, id)) {
        if (generation > 1 || !taken->label) {
            history.displaced.insert(id);
        }
        history.readers[id] = generation;
    }
    if (taken->own_since == last_voiding(history, id)) {
        history.revoked.erase(id);
    }
    if (Incarnation& latest = authority.incarnations[id]; generation >= latest.generation) {
        latest = taken->incarnation;
        roles[id] = taken->role;
        history.enrolments[id] = signed_enrolment;
    }
}

AdminNumber last_order_about(const AdminHistory& history, NodeId id) {
    AdminNumber last = last_voiding(history, id);
    for (const Bytes& bytes : history.orders | std::views::drop(last)) {
        const UnitRecord order = read_order_as<UnitRecord>(bytes).value();
        last = order.consoles.contains(id) ? order.number : last;
    }
    return last;
}

void order_key_for_history(KeyNumber in_use, const KeyName& name, AdminSalt salt, Authority& authority,
                           std::map<NodeId, Role>& roles, AdminHistory& history) {
    if (in_use == newest_key(history) && (in_use == 0 || name == name_of_key(history.keys.at(in_use)))) {
        return;
    }
    while (history.pages.empty() || newest_key(history) <= in_use) {
        order_change({.new_key = true, .salt = salt}, authority, roles, history);
    }
}

History sign_history(History draft, const MeshKey& first_key, const Authority& authority,
                     const AdminHistory& history) {
    draft.key = newest_key(history);
    draft.key_name = short_name_of_key(history.keys.empty() ? first_key : history.keys.rbegin()->second);
    draft.orders = static_cast<AdminNumber>(history.orders.size());
    return read_order_as<History>(sign_admin_record(authority.signing_key(), draft)).value();
}

std::vector<Bytes> open_orders(const AdminHistory& history) {
    std::vector<Bytes> open(history.orders.begin() + history.confirmed, history.orders.end());
    open.insert(open.end(), history.pages.begin(), history.pages.end());
    return open;
}

KeyNumber newest_key(const AdminHistory& history) {
    return history.keys.empty() ? 0 : history.keys.rbegin()->first;
}

void confirm_orders(AdminHistory& history) {
    history.confirmed = static_cast<AdminNumber>(history.orders.size());
    history.keys.erase(history.keys.begin(), history.keys.find(newest_key(history)));
    history.pages.clear();
}

void recall_key(KeyNumber number, const Authority& authority, AdminHistory& history) {
    if (number > 0 && number < newest_key(history)) {
        history.keys.try_emplace(number, key_made_by(authority, history.orders.at(number - 1)));
    }
}

std::set<NodeId> voided_after(const AdminHistory& history, AdminNumber count) {
    std::set<NodeId> nodes;
    for (std::size_t place = count; place < history.orders.size(); ++place) {
        const UnitRecord order = read_order_as<UnitRecord>(history.orders[place]).value();
        nodes.insert(order.voided.begin(), order.voided.end());
    }
    return nodes;
}

std::set<NodeId> revoked_after(const AdminHistory& history, AdminNumber count) {
    std::set<NodeId> nodes;
    for (const Bytes& bytes : history.orders | std::views::drop(count)) {
        if (const UnitRecord order = read_order_as<UnitRecord>(bytes).value(); order.retired.empty()) {
            nodes.insert(order.voided.begin(), order.voided.end());
        }
    }
    return nodes;
}

void restore_orders(std::vector<Bytes> orders, KeyNumber key_in_use, Authority& authority,
                    std::map<NodeId, Role>& roles, AdminHistory& history, AdminSalt salt) {
    note_first_consoles(authority, roles, history);
    const auto shared =
        static_cast<AdminNumber>(std::ranges::mismatch(orders, history.orders).in1 - orders.begin());
    const std::set<NodeId> untaken = revoked_after(history, shared);
    AdminHistory restored{.first_consoles = history.first_consoles,
                          .confirmed = static_cast<AdminNumber>(orders.size()),
                          .strangers = history.strangers,
                          .enrolments = history.enrolments,
                          .readers = history.readers,
                          .displaced = history.displaced};
    Authority current{.secret = authority.secret,
                      .policy = authority.policy,
                      .incarnations = authority.incarnations,
                      .grouped = authority.grouped};
    // A retirement that the mesh has not taken ends nobody. Its enrolments will show the holder again.
    for (const Bytes& bytes : history.orders | std::views::drop(shared)) {
        const UnitRecord order = read_order_as<UnitRecord>(bytes).value();
        std::erase_if(restored.readers, [&](const auto& unit) { return order.retired.contains(unit.first); });
    }
    std::map<NodeId, PublicKey> named = history.first_consoles;
    bool owes_a_key = newest_key(history) > std::min(shared, key_in_use);
    for (Bytes& bytes : orders) {
        const std::optional<UnitRecord> order = read_order_as<UnitRecord>(bytes);
        if (!order || !is_order_of(authority.public_key(), bytes) ||
            order->previous !=
                (restored.orders.empty() ? AdminName{} : name_of_admin_record(restored.orders.back()))) {
            throw InputError("those are not the orders of this register's authority");
        }
        for (const NodeId node : order->voided) {
            draw_next_keys(current, node, order->salt);
            owes_a_key = owes_a_key || (order->number > key_in_use && order->retired.empty());
            restored.revoked.insert(node);
            roles.try_emplace(node, Role::relay);
        }
        for (const auto& [console, key] : order->consoles) {
            restored.revoked.erase(console);
            named[console] = key;
            set_salt(current.console_salts, console, order->salt);
            // No order shows that a console was made a relay, but this copy may know it.
            if ((order->number > shared || untaken.contains(console)) &&
                !current.incarnations.contains(console)) {
                roles[console] = Role::console;
            }
        }
        count_past_retired(*order, current, roles);
        note_retirements(*order, restored);
        if (order->number == key_in_use) {
            restored.keys[key_in_use] = key_made_by(authority, bytes);
        }
        restored.orders.push_back(std::move(bytes));
    }
    // This copy may know that a revoked id has had a new bundle.
    const std::set<NodeId> voided_since = voided_after(restored, shared);
    std::erase_if(restored.revoked, [&](NodeId node) {
        return !voided_since.contains(node) && !history.revoked.contains(node);
    });
    // A console that only this copy has named is none, until it is provisioned again.
    std::erase_if(roles, [&](const auto& unit) {
        return unit.second == Role::console && !untaken.contains(unit.first) &&
               !voided_since.contains(unit.first) && !named.contains(unit.first) &&
               !current.incarnations.contains(unit.first);
    });
    std::erase_if(restored.strangers, [&](NodeId node) { return roles.contains(node); });
    authority = std::move(current);
    history = std::move(restored);
    order_change({.revoked = {untaken.begin(), untaken.end()}, .new_key = owes_a_key, .salt = salt},
                 authority, roles, history);
}

void apply_history(const AdminHistory& history, NodeConfig& config) {
    if (history.orders.empty() && history.enrolments.empty()) {
        return;
    }
    config.credentials.consoles = history.first_consoles;
    config.orders = {.count = static_cast<AdminNumber>(history.orders.size()),
                     .own_since = last_voiding(history, config.id)};
    for (const auto& [number, key] : history.keys) {
        if (number <= history.confirmed) {
            config.key = key;
            config.orders.key_number = number;
        } else {
            config.orders.later_keys[number] = key;
        }
    }
    const AdminNumber last = config.role == Role::console ? config.orders.count : config.orders.own_since;
    config.orders.open.assign(history.orders.begin() + std::min(history.confirmed, last),
                              history.orders.begin() + last);
    if (config.role == Role::console) {
        config.orders.open = open_orders(history);
    }
    if (const auto own = history.enrolments.find(config.id); own != history.enrolments.end()) {
        config.incarnation = read_order_as<Enrolment>(own->second).value().incarnation;
        config.orders.open.push_back(own->second);
    }
}

}  // namespace emberline
