#include "daemon/http/exchange.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "table/text.h"

namespace emberline {

HttpResponse error_response(HttpStatus status, std::string_view code, std::string_view message) {
    const nlohmann::json body{{"error", code}, {"message", printable(message)}};
    return {.status = status, .body = body.dump() + '\n'};
}

HttpResponse wrong_method_response(std::string_view path, std::vector<std::string_view> methods) {
    HttpResponse response = error_response(HttpStatus::method_not_allowed, "wrong_method",
                                           fmt::format("{} takes {}", path, fmt::join(methods, " or ")));
    if (std::ranges::count(methods, "GET") > 0) {
        methods.emplace_back("HEAD");
    }
    response.allowed_methods = fmt::to_string(fmt::join(methods, ", "));
    return response;
}

}  // namespace emberline
