#pragma once

#include "core/base/require.h"
#include "daemon/http/exchange.h"

namespace emberline {

// Takes a step towards a request's answer. An InputError that reached the loop would end the node.
inline void refusing_bad_input(Exchange& exchange, const std::function<void()>& step) {
    try {
        step();
    } catch (const InputError& error) {
        exchange.reply(error_response(HttpStatus::bad_request, "invalid", error.what()));
    }
}

}  // namespace emberline
