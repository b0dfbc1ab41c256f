// A hand-off is "take" or "release", about a subject that one console holds at a time.
//
// The log alone says who holds it. Of the subject's entries that have a condition and apply, a "take" counts
// if the subject is free, and a "release" if it is the holder's. Any other would be accepted and change
// nothing, so the console refuses it. It supplies no condition itself: a retry would get a newer one, and
// be a second command.
#pragma once

#include <boost/asio/io_context.hpp>
#include <optional>
#include <set>

#include "core/base/types.h"
#include "daemon/http/exchange.h"

namespace emberline {

// Who may hold a subject. An entry with no proof may or may not be true, so there can be several.
struct Holders {
    std::set<NodeId> possible{no_node};
    LogIndex newest = 0;              // of the subject's entries that may apply
    std::string newest_cursor = "0";  // of any: even one that is overridden overrides an older condition
};

// Without the whole log, `then` gets a refusal.
void read_holders(boost::asio::io_context& loop, const HttpHandler& read_log, const std::string& subject,
                  std::function<void(const Holders&, std::optional<HttpResponse> refusal)> then);

struct HandoffRoutes {
    NodeId console{};
    std::function<LogIndex()> delivered;
    std::chrono::duration<double> log_patience{};  // for the entry that a condition names
    HttpHandler read_log;
    HttpHandler submit;
};

[[nodiscard]] HttpResponse held_response(const std::string& message, const std::vector<unsigned>& holders);

// Passes any other submit straight on. Throws InputError.
void submit_with_handoff(boost::asio::io_context& loop, const HandoffRoutes& routes, HttpRequest request,
                         const ExchangePointer& exchange);

}  // namespace emberline
