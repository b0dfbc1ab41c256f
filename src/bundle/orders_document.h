// What bundles and the register say of the authority's orders.
#pragma once

#include <nlohmann/json.hpp>

#include "core/service/admin/admin_issuer.h"

namespace emberline {

[[nodiscard]] nlohmann::json orders_to_json(const OrdersAtIssue& orders);
[[nodiscard]] OrdersAtIssue orders_from_json(const nlohmann::json& document);

[[nodiscard]] nlohmann::json history_to_json(const AdminHistory& history);
[[nodiscard]] AdminHistory history_from_json(const nlohmann::json& document);

}  // namespace emberline
