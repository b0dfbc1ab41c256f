#include "daemon/api/api.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/service/console/command.h"
#include "daemon/api/documents.h"
#include "daemon/api/link_routes.h"
#include "daemon/api/metrics.h"
#include "daemon/api/page_files.h"
#include "daemon/api/query_options.h"
#include "daemon/http/bad_input.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::size_t enclosures_max = 8192;  // the oldest give way, and a history that lacks one is refused

// If `path` fits `pattern`, the number or cursor that stands for its #, if it has one.
std::optional<std::string> match(std::string_view pattern, std::string_view path) {
    const std::size_t hole = pattern.find('#');
    if (hole == std::string_view::npos) {
        return pattern == path ? std::optional<std::string>{""} : std::nullopt;
    }
    if (path.size() < pattern.size() || !path.starts_with(pattern.substr(0, hole)) ||
        !path.ends_with(pattern.substr(hole + 1))) {
        return std::nullopt;
    }
    const std::string name{path.substr(hole, path.size() - pattern.size() + 1)};
    const bool fits =
        parse_number<std::uint64_t>(name) || (pattern.starts_with("/v1/log/") && parse_cursor(name));
    return fits ? std::optional{name} : std::nullopt;
}

}  // namespace

Api::Api(NodeHost& host, LogbookKeeper& keeper, ApiTokens tokens, std::vector<std::string> host_names,
         std::filesystem::path plans, std::filesystem::path supplies)
    : host_(host),
      keeper_(keeper),
      tokens_(std::move(tokens)),
      host_names_(std::move(host_names)),
      own_(host, std::move(supplies)),
      commands_(host, keeper.logbook()),
      log_(host, keeper.logbook(), own_),
      units_(host, own_,
             [this](NodeId id, const UnitStatus& status) {
                 if (const RosterLog& roster = host_.node().roster(); roster.lists(id)) {
                     keeper_.notebook().note_unit(keeper_.present(), id, roster.directory().name_of(id),
                                                  status);
                 }
             }),
      events_(host),
      shift_(host, keeper.notebook()),
      runs_(host, keeper.logbook(), errands_, std::move(plans)),
      routes_(make_routes()) {}

void Api::on_update(const CommandUpdate& update) {
    keeper_.on_update(update);
    commands_.on_update(update);
    runs_.on_update(update);
    if (Notebook& notebook = keeper_.notebook(); notebook.lacks(update)) {
        if (const std::optional<CommandReport> report = host_.node().command(update.ticket)) {
            notebook.note_command(keeper_.present(), commands_.document_of(*report));
        }
    }
}

std::vector<Api::Route> Api::make_routes() {
    const auto report = [this](Outcome outcome) {
        return [this, outcome](const Call& call) {
            log_.report(call.request, call.name, outcome, call.exchange);
        };
    };
    const auto status_after = [this](void (Node::*order)(Instant)) {
        return [this, order](const Call& call) { answer_status(call, order); };
    };
    const auto at_a_console = [this](auto& routes, auto action) {
        return [this, &routes, action](const Call& call) {
            host_.config().role == Role::console
                ? std::invoke(action, routes, call.request, call.exchange)
                : call.exchange->reply(
                      error_response(HttpStatus::conflict, "not_a_console", "this node is a relay"));
        };
    };
    return {
        {"POST", "/v1/commands", [this](const Call& call) { commands_.submit(call.request, call.exchange); }},
        {"GET", "/v1/commands", [this](const Call& call) { commands_.list(call.request, call.exchange); }},
        {"GET", "/v1/commands/#",
         [this](const Call& call) {
             commands_.show(call.request, parse_number<Ticket>(call.name).value(), call.exchange);
         }},
        {"GET", "/v1/log", [this](const Call& call) { log_.read(call.request, call.exchange); }},
        {"GET", "/v1/inbox", [this](const Call& call) { log_.read_inbox(call.request, call.exchange); }},
        {"POST", "/v1/log/#/done", report(Outcome::done)},
        {"POST", "/v1/log/#/failed", report(Outcome::failed)},
        {"GET", "/v1/nodes", [this](const Call& call) { units_.list_nodes(call.request, call.exchange); }},
        {"GET", "/v1/nodes.geojson",
         [this](const Call& call) { units_.map_nodes(call.request, call.exchange); }},
        {"GET", "/v1/links", [this](const Call& call) { answer_links(host_, call.request, call.exchange); }},
        {"POST", "/v1/links", [this](const Call& call) { answer_links(host_, call.request, call.exchange); }},
        {"GET", "/v1/roll-call",
         [this](const Call& call) { answer_roll_call(host_, call.request, call.exchange); }},
        {"POST", "/v1/roll-call",
         [this](const Call& call) { answer_roll_call(host_, call.request, call.exchange); }},
        {"GET", "/v1/roster", [this](const Call& call) { units_.list_roster(call.request, call.exchange); }},
        {"POST", "/v1/state", [this](const Call& call) { units_.report_state(call.request, call.exchange); }},
        {"POST", "/v1/events", [this](const Call& call) { events_.raise(call.request, call.exchange); }},
        {"GET", "/v1/events", [this](const Call& call) { events_.read(call.request, call.exchange); }},
        {"GET", "/v1/plans", at_a_console(runs_, &RunRoutes::list_plans)},
        {"GET", "/v1/runs", at_a_console(runs_, &RunRoutes::list)},
        {"POST", "/v1/runs", at_a_console(runs_, &RunRoutes::start)},
        {"POST", "/v1/runs/finish", at_a_console(runs_, &RunRoutes::finish)},
        {"POST", "/v1/runs/call-off", at_a_console(runs_, &RunRoutes::call_off)},
        {"GET", "/v1/sectors", at_a_console(sectors_, &SectorRoutes::list)},
        {"POST", "/v1/sectors", at_a_console(sectors_, &SectorRoutes::change)},
        {"GET", "/v1/warnings", at_a_console(warnings_, &Warnings::list)},
        {"GET", "/v1/notes", [this](const Call& call) { shift_.list_notes(call.request, call.exchange); }},
        {"POST", "/v1/held/commands",
         [this](const Call& call) { shift_.offer_commands(call.request, call.exchange); }},
        {"GET", "/v1/status", status_after(nullptr)},
        {"POST", "/v1/sign-off", status_after(&Node::sign_off)},
        {"POST", "/v1/sign-on", status_after(&Node::sign_on)},
        {"POST", "/v1/renew-evidence", status_after(&Node::renew_evidence)},
        {"POST", "/v1/start-at-present", [this](const Call& call) { start_at_present(call); }},
        {"GET", "/v1/orders", [this](const Call& call) { list_orders(call); }},
        {"POST", "/v1/orders", [this](const Call& call) { carry_order(call); }},
        {"GET", "/v1/next-history",
         [this](const Call& call) {
             const QueryOptions none{call.request, {}};
             call.exchange->reply({.body = to_line(draft_document(host_.node().next_history()))});
         }},
        {"GET", "/v1/dictionary",
         [this](const Call& call) {
             const QueryOptions none{call.request, {}};
             call.exchange->reply({.body = to_line(dictionary_document(host_.config().dictionary))});
         }},
        {"GET", "/metrics", [this](const Call& call) { answer_metrics(call); }},
    };
}

void Api::handle(const HttpRequest& request, const ExchangePointer& exchange) {
    refusing_bad_input(*exchange, [&] {
        std::optional<HttpResponse> answer =
            guard_request(request, host_names_, tokens_, console_page_files());
        if (answer) {
            return exchange->reply(std::move(*answer));
        }
        if (is_read_only(request, tokens_)) {
            exchange->claim = Claim::read_token;
        } else if (request.path == "/v1/inbox" && request.query.contains("serves")) {
            exchange->claim = Claim::actuator;
        }
        route(request, exchange);
    });
}

void Api::route(const HttpRequest& request, const ExchangePointer& exchange) {
    std::vector<std::string_view> methods;
    for (const Route& candidate : routes_) {
        if (const std::optional<std::string> name = match(candidate.path, request.path)) {
            if (candidate.method == request.method) {
                candidate.action({request, exchange, *name});
                return;
            }
            methods.push_back(candidate.method);
        }
    }
    if (methods.empty()) {
        std::string known;
        for (const Route& each : routes_) {
            known += fmt::format("{}{} {}", known.empty() ? "" : ", ", each.method, each.path);
        }
        std::ranges::replace(known, '#', 'N');
        exchange->reply(
            error_response(HttpStatus::not_found, "not_found",
                           fmt::format("there is no {}; try {}", in_quotes(request.path), known)));
    } else {
        exchange->reply(wrong_method_response(request.path, methods));
    }
}

NodeStatus Api::full_status(Instant now) const {
    NodeStatus status = host_.status(now);
    std::ranges::move(own_.alarms(), std::back_inserter(status.alarms));
    return status;
}

void Api::answer_status(const Call& call, void (Node::*order)(Instant)) {
    const QueryOptions none{call.request, {}};
    host_.soon([this, order, exchange = call.exchange, read_only = is_read_only(call.request, tokens_)](
                   Node& node, Instant now) {
        if (order != nullptr) {
            std::invoke(order, node, now);
        }
        Document status = status_document(host_.config(), full_status(now), now);
        const std::optional<Cursor> cursor =
            host_.cursor_at(std::max(host_.delivered(), node.first_index() - 1));
        status["cursor"] = text_or_null(cursor ? cursor_text(*cursor) : "");
        const std::optional<Cursor> incident =
            host_.cursor_at(std::max(node.incident_began_at(), node.first_index() - 1));
        status["incident_began_at"] = node.incident_began_at();
        status["incident_cursor"] = text_or_null(incident ? cursor_text(*incident) : "");
        status["read_only"] = read_only;
        exchange->reply({.body = to_line(status)});
    });
}

void Api::start_at_present(const Call& call) {
    const QueryOptions none{call.request, {}};
    host_.soon([this, request = call.request, exchange = call.exchange](Node& node, Instant now) {
        const std::optional<WriteId> write = node.start_at_present(now);
        if (!write) {
            exchange->reply(error_response(
                HttpStatus::conflict, "order_refused",
                "this console may lack commands that were sent under its id, and would send their retries "
                "again; if it still refuses once it has signed on, let it refill, or import a log"));
            return;
        }
        host_.once_saved(*write, [this, request, exchange](bool is_saved) {
            if (is_saved) {
                answer_status({request, exchange}, nullptr);
            } else {
                exchange->reply(
                    error_response(HttpStatus::unavailable, "disk_failing",
                                   "this node cannot save the order yet, and a restart would undo it"));
            }
        });
    });
}

void Api::list_orders(const Call& call) {
    const QueryOptions none{call.request, {}};
    call.exchange->reply({.body = to_line(orders_in_force_document(host_.node().orders_in_force()))});
}

void Api::carry_order(const Call& call) {
    const bool is_enclosure = QueryOptions{call.request, {"enclose"}}.flag("enclose");
    const Bytes order(call.request.body.begin(), call.request.body.end());
    if (is_enclosure && std::ranges::count(enclosures_, order) == 0) {
        if (enclosures_.size() == enclosures_max) {
            enclosures_.erase(enclosures_.begin());
        }
        enclosures_.push_back(order);
    }
    std::vector<Bytes> orders{order};
    if (is_enclosure) {
        orders.clear();
    } else if (read_order_as<History>(order)) {
        std::ranges::move(std::exchange(enclosures_, {}), std::back_inserter(orders));
    }
    host_.soon([this, orders, exchange = call.exchange](Node& node, Instant now) {
        const std::optional<std::string> refusal = node.carry_orders(now, orders);
        exchange->reply(
            refusal ? error_response(HttpStatus::conflict, "order_refused", *refusal)
                    : HttpResponse{.body = to_line(status_document(host_.config(), full_status(now), now))});
    });
}

void Api::answer_metrics(const Call& call) {
    host_.soon([this, exchange = call.exchange](Node&, Instant now) {
        exchange->reply({.content_type = metrics_type,
                         .body = metrics_text(full_status(now), host_.counters(), commands_.totals(),
                                              WallClock::now() - started_) +
                                 unit_metrics_text(own_, units_.conditions())});
    });
}

}  // namespace emberline
