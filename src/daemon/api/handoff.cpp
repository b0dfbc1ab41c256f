#include "daemon/api/handoff.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/asio/steady_timer.hpp>
#include <nlohmann/json.hpp>

#include "daemon/api/cursor_check.h"
#include "daemon/api/documents.h"
#include "daemon/api/query_options.h"
#include "daemon/http/bad_input.h"
#include "daemon/http/inner_exchange.h"
#include "modem/wall_clock.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::chrono::milliseconds log_poll_interval{50};

struct Handoff {
    std::string verb;
    bool is_exact = false;  // or it differs in case or spaces, and would not count
    std::string subject;
    std::optional<LogIndex> condition;
};

void note_entry(Holders& holders, const nlohmann::json& entry) {
    holders.newest_cursor = entry.at("cursor");
    if (entry.at("verdict") != "applies" && entry.at("verdict") != "unproven") {
        return;
    }
    holders.newest = entry.at("index");
    const NodeId sender = entry.at("console");
    const bool takes = entry.at("text") == "take";
    const NodeId from = takes ? no_node : sender;
    if (!entry.at("if_quiet_since").is_null() && (takes || entry.at("text") == "release") &&
        holders.possible.contains(from)) {
        holders.possible.insert(takes ? sender : no_node);
        if (entry.at("authenticated")) {
            holders.possible.erase(from);
        }
    }
}

std::vector<unsigned> other_than(NodeId console, const Holders& holders) {
    std::vector<unsigned> others;
    for (const NodeId holder : holders.possible) {
        if (holder != no_node && holder != console) {
            others.push_back(fmt::underlying(holder));
        }
    }
    return others;
}

std::optional<HttpResponse> refusal_of(const Handoff& handoff, NodeId console, const Holders& holders) {
    const bool takes = handoff.verb == "take";
    // The log will call one with an older condition overridden, or a repeat.
    if (handoff.condition.value_or(holders.newest) < holders.newest ||
        (!takes && holders.possible == std::set{no_node})) {
        return std::nullopt;
    }
    // A release settles a doubt about this console, so it goes whoever else may hold the subject.
    if (const std::vector<unsigned> others = other_than(console, holders);
        !others.empty() && (takes || !holders.possible.contains(console))) {
        const std::string message =
            fmt::format("console {} {} {}; release it there", fmt::join(others, " or "),
                        holders.possible.size() > 1 ? "may hold" : "holds", in_quotes(handoff.subject));
        return held_response(message, others);
    }
    if (handoff.is_exact && handoff.condition) {
        return std::nullopt;
    }
    return error_response(
        HttpStatus::bad_request, "invalid",
        handoff.is_exact
            ? fmt::format("a hand-off counts only with a condition: send it if quiet since {}",
                          holders.newest_cursor)
            : fmt::format("a hand-off counts only if it is written exactly as {}", in_quotes(handoff.verb)));
}

// Takes the option `handoff` out of the request.
std::optional<Handoff> read_handoff(HttpRequest& request) {
    HttpRequest own;
    for (const char* const name : {"handoff", "subject", "if_quiet_since"}) {
        const auto [first, last] = request.query.equal_range(name);
        own.query.insert(first, last);
    }
    request.query.erase("handoff");
    const QueryOptions options{own, {"handoff", "subject", "if_quiet_since"}};
    Handoff handoff{.verb = boost::to_lower_copy(boost::trim_copy(request.body)),
                    .subject = options.text("subject").value_or("")};
    handoff.is_exact = handoff.verb == request.body;
    // The option is not in the entry, so it cannot make plain words of what every reader counts.
    const bool is_plain = options.text("handoff") && !options.flag("handoff") &&
                          !(handoff.is_exact && options.text("if_quiet_since"));
    if (is_plain || handoff.subject.empty() || (handoff.verb != "take" && handoff.verb != "release")) {
        return std::nullopt;
    }
    if (options.text("handoff") && !options.flag("handoff")) {
        throw InputError(
            fmt::format("with a subject and a condition, {} is always a hand-off; use other words",
                        in_quotes(handoff.verb)));
    }
    if (const std::optional<std::string> since = options.text("if_quiet_since")) {
        handoff.condition = read_entry_name("if_quiet_since", *since, options, "if_quiet_hash").index;
    }
    return handoff;
}

void check_and_submit(boost::asio::io_context& loop, const HandoffRoutes& routes, const Handoff& handoff,
                      const HttpRequest& request, const ExchangePointer& exchange, WallTime began) {
    // The queue would wait for the entry that the condition names, which may be another console's "take".
    const bool is_past_log = handoff.condition > routes.delivered();
    if (is_past_log && WallClock::now() - began < routes.log_patience) {
        const auto timer = std::make_shared<boost::asio::steady_timer>(loop, log_poll_interval);
        timer->async_wait([=, &loop, kept = timer](boost::system::error_code /*never cancelled*/) {
            check_and_submit(loop, routes, handoff, request, exchange, began);
        });
        return;
    }
    const auto on_end = [=](const Holders& holders, std::optional<HttpResponse> refusal) {
        if (!refusal && is_past_log) {
            refusal = error_response(HttpStatus::bad_request, "past_log",
                                     "this console's log lacks the entry that the condition names, so it "
                                     "cannot tell who holds the subject");
        }
        refusal = refusal ? refusal : refusal_of(handoff, routes.console, holders);
        if (refusal) {
            return exchange->reply(std::move(*refusal));
        }
        refusing_bad_input(*exchange, [&] { routes.submit(request, exchange); });
    };
    read_holders(loop, routes.read_log, handoff.subject, on_end);
}

}  // namespace

HttpResponse held_response(const std::string& message, const std::vector<unsigned>& holders) {
    return {.status = HttpStatus::conflict,
            .body = to_line({{"error", "held"}, {"message", printable(message)}, {"holders", holders}})};
}

void read_holders(boost::asio::io_context& loop, const HttpHandler& read_log, const std::string& subject,
                  std::function<void(const Holders&, std::optional<HttpResponse>)> then) {
    const auto holders = std::make_shared<Holders>();
    const auto on_line = [holders](std::string_view line) {
        note_entry(*holders, nlohmann::json::parse(line));
    };
    const auto on_end = [holders, then = std::move(then)](std::optional<HttpResponse> refusal) {
        then(*holders, std::move(refusal));
    };
    const ExchangePointer inner = make_inner_exchange(loop, on_line, on_end);
    refusing_bad_input(*inner, [&] {
        read_log({.method = "GET", .query = {{"from", "1"}, {"subject", subject}}}, inner);
    });
}

void submit_with_handoff(boost::asio::io_context& loop, const HandoffRoutes& routes, HttpRequest request,
                         const ExchangePointer& exchange) {
    if (const std::optional<Handoff> handoff = read_handoff(request)) {
        check_and_submit(loop, routes, *handoff, request, exchange, WallClock::now());
    } else {
        routes.submit(request, exchange);
    }
}

}  // namespace emberline
