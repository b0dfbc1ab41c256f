#include "bundle/orders_document.h"

#include <ranges>

#include "bundle/keys_document.h"

namespace emberline {
namespace {

using nlohmann::json;

json signed_to_json(const std::vector<Bytes>& orders) {
    json document = json::array();
    std::ranges::transform(orders, std::back_inserter(document), key_to_hex);
    return document;
}

std::vector<Bytes> signed_from_json(const json& document) {
    std::vector<Bytes> orders;
    for (const std::string& hex : document.get<std::vector<std::string>>()) {
        orders.push_back(bytes_from_hex(hex));
    }
    return orders;
}

}  // namespace

json orders_to_json(const OrdersAtIssue& orders) {
    return {{"count", orders.count},
            {"own_since", orders.own_since},
            {"key_number", orders.key_number},
            {"later_keys", keys_to_json(orders.later_keys)},
            {"open", signed_to_json(orders.open)}};
}

OrdersAtIssue orders_from_json(const json& document) {
    return {.count = document.at("count"),
            .own_since = document.at("own_since"),
            .key_number = document.at("key_number"),
            .later_keys = keys_from_json<MeshKey, KeyNumber>(document.at("later_keys")),
            .open = signed_from_json(document.at("open"))};
}

json history_to_json(const AdminHistory& history) {
    const auto enrolments = std::views::values(history.enrolments);
    return {{"first_consoles", keys_to_json(history.first_consoles)},
            {"signed", signed_to_json(history.orders)},
            {"confirmed", history.confirmed},
            {"keys", keys_to_json(history.keys)},
            {"pages", signed_to_json(history.pages)},
            {"revoked", history.revoked},
            {"enrolments", signed_to_json({enrolments.begin(), enrolments.end()})},
            {"readers", history.readers},
            {"displaced", history.displaced}};
}

AdminHistory history_from_json(const json& document) {
    std::map<NodeId, Bytes> enrolments;
    for (const Bytes& bytes : signed_from_json(document.value("enrolments", json::array()))) {
        enrolments[read_order_as<Enrolment>(bytes).value().id] = bytes;
    }
    return {.first_consoles = keys_from_json<PublicKey>(document.at("first_consoles")),
            .orders = signed_from_json(document.at("signed")),
            .confirmed = document.at("confirmed"),
            .keys = keys_from_json<MeshKey, KeyNumber>(document.at("keys")),
            .pages = signed_from_json(document.at("pages")),
            .revoked = document.at("revoked").get<std::set<NodeId>>(),
            .enrolments = std::move(enrolments),
            .readers = document.value("readers", std::map<NodeId, UnitGeneration>{}),
            .displaced = document.value("displaced", std::set<NodeId>{})};
}

}  // namespace emberline
