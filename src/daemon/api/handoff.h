// A hand-off is "take" or "release", about a subject that one console holds at a time.
//
// The log alone says who holds it. Of the subject's entries that have a condition and apply, a "take" counts
// if the subject is free, and a "release" if it is the holder's. Any other would be accepted and change
// nothing, so the console refuses it. It supplies no condition itself: a retry would get a newer one, and
// be a second command.
#pragma once

#include <boost/asio/io_context.hpp>

#include "core/base/types.h"
#include "daemon/http/exchange.h"

namespace emberline {

struct HandoffRoutes {
    NodeId console{};
    std::function<LogIndex()> delivered;
    std::chrono::duration<double> log_patience{};  // for the entry that a condition names
    HttpHandler read_log;
    HttpHandler submit;
};

// Passes any other submit straight on. Throws InputError.
void submit_with_handoff(boost::asio::io_context& loop, const HandoffRoutes& routes, HttpRequest request,
                         const ExchangePointer& exchange);

}  // namespace emberline
