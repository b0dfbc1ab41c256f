// Who may use the API. Each check gives its refusal, or nothing.
#pragma once

#include <optional>
#include <vector>

#include "daemon/http/exchange.h"

namespace emberline {

// Refuses what a browser sends for another site's page: from its origin, or to a name that it has pointed
// at this node (DNS rebinding). Addresses, "localhost" and `host_names` are ours.
[[nodiscard]] std::optional<HttpResponse> check_site(const HttpRequest& request,
                                                     const std::vector<std::string>& host_names);

[[nodiscard]] std::optional<HttpResponse> check_token(const HttpRequest& request, std::string_view token);

}  // namespace emberline
