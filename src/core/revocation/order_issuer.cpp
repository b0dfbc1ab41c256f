#include "core/revocation/order_issuer.h"

#include <algorithm>

#include "core/base/require.h"
#include "core/proof/crypto.h"
#include "core/revocation/key_wrap.h"

namespace emberline {

namespace {

PublicKey console_key_of(const Authority& authority, NodeId console) {
    return public_key_of(authority.console_key(console));
}

// So a run that is interrupted and repeated signs the same pages, and an old register can work it out.
MeshKey key_made_by(const Authority& authority, ByteView signed_order) {
    return derive_key<MeshKey>(authority.secret, "mesh", name_of_order(signed_order));
}

void note_first_consoles(const Authority& authority, const std::map<NodeId, Role>& roles,
                         OrderHistory& history) {
    for (const auto& [node, role] : roles) {
        if (history.orders.empty() && role == Role::console) {
            history.first_consoles[node] = console_key_of(authority, node);
        }
    }
}

// A long change takes several orders. Each voids before it grants, so all the voiding comes first.
void sign_unit_orders(std::vector<NodeId> voided, std::vector<NodeId> consoles, const Authority& authority,
                      OrderHistory& history) {
    do {
        UnitOrder order{
            .number = static_cast<OrderNumber>(history.orders.size() + 1),
            .previous = history.orders.empty() ? OrderName{} : name_of_order(history.orders.back())};
        for (; !voided.empty() && order.voided.size() < order_voided_max; voided.pop_back()) {
            order.voided.push_back(voided.back());
        }
        for (; voided.empty() && !consoles.empty() && order.consoles.size() < order_consoles_max;
             consoles.pop_back()) {
            order.consoles[consoles.back()] = console_key_of(authority, consoles.back());
        }
        history.orders.push_back(sign_order(authority.signing_key(), order));
    } while (!voided.empty() || !consoles.empty());
}

void sign_key_pages(const Authority& authority, const std::map<NodeId, Role>& roles, OrderHistory& history) {
    const auto number = static_cast<KeyNumber>(history.orders.size());
    const MeshKey key = key_made_by(authority, history.orders.back());
    std::vector<KeyPage> pages(1);
    for (const auto& [node, role] : roles) {
        if (history.revoked.contains(node)) {
            continue;
        }
        KeyPage& page = pages.back().wraps.size() < page_wraps_max ? pages.back() : pages.emplace_back();
        page.wraps[node] = wrap_key(authority.node_key(node), number, key);
    }
    history.keys[number] = key;
    history.pages.clear();
    for (KeyPage& page : pages) {
        page = {number, name_of_order(history.orders.back()), history.pages.size(), pages.size(), page.wraps};
        history.pages.push_back(sign_order(authority.signing_key(), page));
    }
}

}  // namespace

void order_change(const UnitChange& change, Authority& authority, std::map<NodeId, Role>& roles,
                  OrderHistory& history) {
    note_first_consoles(authority, roles, history);
    std::vector<NodeId> voided;
    for (const auto& nodes : {change.revoked, change.replaced}) {
        std::ranges::copy_if(nodes, std::back_inserter(voided),
                             [&](NodeId node) { return history.revoked.insert(node).second; });
    }
    for (const NodeId node : voided) {
        ++authority.generations[node];
    }
    std::vector<NodeId> consoles;
    for (const auto& [node, role] : change.added) {
        roles[node] = role;
        history.revoked.erase(node);
        if (role == Role::console) {
            consoles.push_back(node);
        }
    }
    const bool changes_key = change.new_key || !voided.empty();
    if (changes_key || !consoles.empty()) {
        sign_unit_orders(voided, consoles, authority, history);
    }
    if (changes_key) {
        sign_key_pages(authority, roles, history);
    }
}

std::vector<Bytes> open_orders(const OrderHistory& history) {
    std::vector<Bytes> open(history.orders.begin() + history.confirmed, history.orders.end());
    open.insert(open.end(), history.pages.begin(), history.pages.end());
    return open;
}

KeyNumber newest_key(const OrderHistory& history) {
    return history.keys.empty() ? 0 : history.keys.rbegin()->first;
}

void confirm_orders(OrderHistory& history) {
    history.confirmed = static_cast<OrderNumber>(history.orders.size());
    history.keys.erase(history.keys.begin(), history.keys.find(newest_key(history)));
    history.pages.clear();
}

void restore_orders(std::vector<Bytes> orders, KeyNumber key_in_use, Authority& authority,
                    std::map<NodeId, Role>& roles, OrderHistory& history) {
    note_first_consoles(authority, roles, history);
    OrderHistory restored{.first_consoles = history.first_consoles,
                          .confirmed = static_cast<OrderNumber>(orders.size())};
    std::map<NodeId, std::uint32_t> generations;
    bool owes_a_key = false;
    for (Bytes& bytes : orders) {
        const std::optional<UnitOrder> order = read_order_as<UnitOrder>(bytes);
        if (!order || !is_order_of(authority.public_key(), bytes) ||
            order->previous !=
                (restored.orders.empty() ? OrderName{} : name_of_order(restored.orders.back()))) {
            throw InputError("those are not the orders of this register's authority");
        }
        for (const NodeId node : order->voided) {
            ++generations[node];
            owes_a_key = order->number > key_in_use;
            restored.revoked.insert(node);
            roles.try_emplace(node, Role::relay);
        }
        for (const auto& [console, key] : order->consoles) {
            restored.revoked.erase(console);
            roles[console] = Role::console;
        }
        if (order->number == key_in_use) {
            restored.keys[key_in_use] = key_made_by(authority, bytes);
        }
        restored.orders.push_back(std::move(bytes));
    }
    // This copy may know that a revoked id has had a new bundle.
    std::erase_if(restored.revoked, [&](NodeId node) {
        return authority.generations.contains(node) &&
               authority.generations.at(node) == generations.at(node) && !history.revoked.contains(node);
    });
    authority.generations = std::move(generations);
    history = std::move(restored);
    order_change({.new_key = owes_a_key}, authority, roles, history);
}

void apply_history(const OrderHistory& history, NodeConfig& config) {
    if (history.orders.empty()) {
        return;
    }
    config.credentials.value().consoles = history.first_consoles;
    config.orders = {.count = static_cast<OrderNumber>(history.orders.size())};
    for (const Bytes& bytes : history.orders) {
        if (const UnitOrder order = read_order_as<UnitOrder>(bytes).value();
            std::ranges::count(order.voided, config.id) > 0) {
            config.orders.own_since = order.number;
        }
    }
    for (const auto& [number, key] : history.keys) {
        if (number <= history.confirmed) {
            config.key = key;
            config.orders.key_number = number;
        } else {
            config.orders.later_keys[number] = key;
        }
    }
    if (config.role == Role::console) {
        config.orders.open = open_orders(history);
    }
}

}  // namespace emberline
