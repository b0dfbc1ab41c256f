#include "daemon/http/exchange.h"

#include <nlohmann/json.hpp>

#include "table/text.h"

namespace emberline {

HttpResponse error_response(HttpStatus status, std::string_view code, std::string_view message) {
    const nlohmann::json body{{"error", code}, {"message", printable(message)}};
    return {.status = status, .body = body.dump() + '\n'};
}

}  // namespace emberline
