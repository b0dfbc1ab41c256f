#include "daemon/api/event_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/base/names.h"
#include "core/base/require.h"
#include "core/clock/pace.h"
#include "daemon/api/command_goal.h"
#include "daemon/api/documents.h"
#include "daemon/api/query_options.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::chrono::milliseconds poll_gap{50};
constexpr std::chrono::seconds usual_wait{30};   // on the node's clock
constexpr std::chrono::seconds unsaved_wait{5};  // likewise, for a console to save what this unit cannot
constexpr std::chrono::seconds retry_time{10};
constexpr std::size_t events_at_once_max = 256;  // the same thread serves the radio

HttpResponse error_about(EventId id, HttpStatus status, std::string_view code, std::string_view message) {
    return {.status = status, .body = to_line({{"error", code}, {"message", message}, {"id", hex_name(id)}})};
}

}  // namespace

void EventRoutes::raise(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions options{request, {"wait", "timeout_s"}};
    require_event_text(request.body);
    const Duration patience =
        options.seconds("timeout_s", patience_max).value_or(Pace{host_.config().radio}.real(usual_wait));
    const SenderPointer sender = options.flag("wait") ? waiters_.add({exchange, WallClock::now() + patience})
                                                      : std::make_shared<Sender>(Sender{exchange});
    if (!sender) {
        return;
    }
    host_.soon([this, sender, text = request.body](Node& node, Instant now) {
        std::optional<RaisedEvent> raised = take_refused(text);
        raised = raised ? raised : node.raise_event(now, text);
        if (!raised) {
            sender->exchange->reply(
                error_response(HttpStatus::too_many, "queue_full",
                               fmt::format("{} events wait at this unit already", waiting_events_max)));
            return;
        }
        host_.once_saved(raised->write, [this, sender, text, event = *raised](bool /*is_saved*/) {
            answer_once_safe(sender, text, event, WallClock::now() + host_.pace().real(unsaved_wait));
        });
    });
}

// A refused event cannot be called back, so it stands for the post that repeats it.
std::optional<RaisedEvent> EventRoutes::take_refused(const std::string& text) {
    std::erase_if(refused_, [](const auto& each) { return WallClock::now() > each.second.at + retry_time; });
    const auto refused = refused_.extract(text);
    return refused ? std::optional{refused.mapped().event} : std::nullopt;
}

void EventRoutes::answer_once_safe(const SenderPointer& sender, const std::string& text, RaisedEvent event,
                                   WallTime until) {
    if (host_.node().is_durable(event.write) || !host_.node().is_event_waiting(event.id)) {
        answer(sender, event.id);
    } else if (WallClock::now() < sender->waits_until.value_or(until)) {
        sender->exchange->after(poll_gap, [=, this] { answer_once_safe(sender, text, event, until); });
    } else {
        refused_.emplace(text, Refused{event, WallClock::now()});
        sender->exchange->reply(error_about(
            event.id, HttpStatus::unavailable, "disk_failing",
            "this unit sends the event, but cannot save it, and a restart would lose it; post it again"));
    }
}

void EventRoutes::answer(const SenderPointer& sender, EventId id) {
    const bool is_received = !host_.node().is_event_waiting(id);
    if (is_received || !sender->waits_until) {
        sender->exchange->reply({.body = to_line({{"id", hex_name(id)}, {"received", is_received}})});
    } else if (WallClock::now() < *sender->waits_until) {
        sender->exchange->after(poll_gap, [this, sender, id] { answer(sender, id); });
    } else {
        sender->exchange->reply(
            error_about(id, HttpStatus::timed_out, "timeout",
                        "no console is known to have the event yet; this unit goes on sending it"));
    }
}

void EventRoutes::read(const HttpRequest& request, const ExchangePointer& exchange) {
    const std::optional<std::string> after = QueryOptions{request, {"after"}}.text("after");
    const std::optional<EventCursor> last = after ? from_hex_name<EventCursor>(*after) : std::nullopt;
    if (after && !last) {
        throw InputError(fmt::format("after is an event's cursor, and not {}", in_quotes(*after)));
    }
    if (host_.config().role != Role::console) {
        exchange->reply(error_response(HttpStatus::conflict, "not_a_console", "only a console hears events"));
        return;
    }
    host_.soon([exchange, last, pace = Pace{host_.config().radio}](Node& node, Instant now) {
        std::vector<HeardEvent> events = node.events(now, last);
        events.resize(std::min(events.size(), events_at_once_max));
        std::string lines;
        for (const HeardEvent& event : events) {
            const std::string name = node.roster().name_at(event.unit, end_of_log);
            const std::string former =
                node.roster().name_at(event.unit, event.raised_before.value_or(end_of_log));
            lines += to_line({{"id", hex_name(event.id)},
                              {"cursor", hex_name(event.cursor)},
                              {"node", event.unit},
                              {"name", text_or_null(name)},
                              {"former_name", text_or_null(former == name ? "" : former)},
                              {"text", printable(event.text)},
                              {"saved", event.is_saved},
                              {"before_incident", event.is_past},
                              {"age_min_s", pace.real(event.age) / std::chrono::seconds{1}}});
        }
        exchange->reply({.content_type = json_lines_type, .body = std::move(lines)});
    });
}

}  // namespace emberline
