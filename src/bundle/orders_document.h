// What bundles and the register say of the authority's orders.
#pragma once

#include <nlohmann/json.hpp>

#include "core/revocation/order_issuer.h"

namespace emberline {

[[nodiscard]] nlohmann::json orders_to_json(const OrdersAtIssue& orders);
[[nodiscard]] OrdersAtIssue orders_from_json(const nlohmann::json& document);

[[nodiscard]] nlohmann::json history_to_json(const OrderHistory& history);
[[nodiscard]] OrderHistory history_from_json(const nlohmann::json& document);

}  // namespace emberline
