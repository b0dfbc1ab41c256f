#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

namespace emberline {

// The one word that a crew needs, on the page and in a timeline: sending, sent, done, failed, overtaken,
// "not sent" or unknown. `command` has `state`, `verdict` and `receipts`, as the API gives them.
[[nodiscard]] std::string_view outcome_of(const nlohmann::ordered_json& command);

}  // namespace emberline
