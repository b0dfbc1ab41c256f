#include "daemon/crew/sector_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "core/base/require.h"
#include "core/base/short_text.h"
#include "core/service/command/topics.h"
#include "daemon/api/documents.h"
#include "daemon/api/log_routes.h"
#include "daemon/api/target_words.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::size_t reason_bytes_max = 200;

SectorStep read_step(const QueryOptions& options, const NodeHost& host) {
    const std::optional<std::size_t> verb = options.choice("step", sector_verb_names);
    const std::string typed = options.text("sector").value_or("");
    // Two names that look alike must not be two sectors.
    SectorStep step{.verb = static_cast<SectorVerb>(verb.value_or(0)),
                    .sector = subject_name(name_skeleton(typed)),
                    .reason = printable(trimmed(options.text("reason").value_or("")))};
    if (!verb || step.sector.empty() || short_text_fault(subject_name(typed)) ||
        short_text_fault(step.sector)) {
        throw InputError("give a step, and a sector's name of up to 32 bytes");
    }
    if ((step.verb == SectorVerb::seize) == step.reason.empty() || step.reason.size() > reason_bytes_max) {
        throw InputError(
            fmt::format("to seize, and only then, give a reason of up to {} bytes", reason_bytes_max));
    }
    if (const std::optional<std::string> to = options.text("to")) {
        step.other = parse_filter(to, std::nullopt, host.node().roster()).unit.value_or(no_node);
    }
    const bool is_to_another = step.other != host.config().id && host.node().consoles().contains(step.other);
    if (step.verb == SectorVerb::offer ? !is_to_another : options.text("to").has_value()) {
        throw InputError("to offer, and only then, name another console");
    }
    return step;
}

Document id_or_null(NodeId id) {
    return id == no_node ? Document{} : Document(id);
}

}  // namespace

SectorRoutes::SectorRoutes(NodeHost& host, const Errands& errands)
    : host_(host),
      errands_(errands),
      reader_(
          host, {.subject = std::string{sector_subject}}, std::numeric_limits<std::uint64_t>::max(),
          [this](LogIndex incident) { sectors_ = Sectors{incident}; },
          std::bind_front(&Sectors::add, &sectors_)) {}

void SectorRoutes::with_sectors(const ExchangePointer& exchange, LogIndex index,
                                std::function<void(Node&, Instant)> then) {
    reader_.read(exchange, index, [this, exchange, then = std::move(then)](Node& node, Instant now) {
        reader_.is_whole() ? then(node, now)
                           : exchange->reply(error_response(
                                 HttpStatus::unavailable, "refilling",
                                 "this console lacks a part of the incident's log, or cannot judge "
                                 "it, so it cannot tell who holds a sector"));
    });
}

void SectorRoutes::read(const ExchangePointer& exchange,
                        const std::function<void(const Sectors*, Node&, Instant)>& then) {
    reader_.read(exchange, 0, [=, this](Node& node, Instant now) {
        then(reader_.is_whole() ? &sectors_ : nullptr, node, now);
    });
}

std::string SectorRoutes::line_of(const std::string& name) const {
    const Sector sector = sectors_.find(name);
    return to_line({{"sector", printable(name)},
                    {"holder", id_or_null(sector.holder)},
                    {"offered_to", id_or_null(sector.offered_to)},
                    {"seized_from", id_or_null(sector.seized_from)},
                    {"index", sector.index},
                    {"summary", printable(sector.in_words(host_.node().roster().directory()))}});
}

HttpResponse SectorRoutes::refusal(const std::string& name, std::string_view why) const {
    const std::string words = sectors_.find(name).in_words(host_.node().roster().directory());
    return error_response(HttpStatus::conflict, "held",
                          printable(fmt::format("{}: {} {}", why, name, words)));
}

void SectorRoutes::list(const HttpRequest& request, const ExchangePointer& exchange) {
    if (auto early = refusal_until_caught_up(host_.node(), QueryOptions{request, {"stale"}})) {
        return exchange->reply(std::move(*early));
    }
    with_sectors(exchange, 0, [this, exchange](Node&, Instant) {
        std::string lines;
        for (const std::string& name : sectors_.all() | std::views::keys) {
            lines += line_of(name);
        }
        exchange->reply({.content_type = json_lines_type, .body = lines});
    });
}

void SectorRoutes::change(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions options{request,
                               {"step", "sector", "to", "reason", "after", "given", "giver", "timeout_s"}};
    const std::optional<LogIndex> shown = options.whole_number("after", 0);
    if (auto early = refusal_until_caught_up(host_.node(), options)) {
        return exchange->reply(std::move(*early));
    }
    with_sectors(exchange, 0, [=, this, asked = read_step(options, host_)](Node&, Instant) {
        const Sector sector = sectors_.find(asked.sector);
        SectorStep step = asked;
        step.after = reader_.through();
        step.other =
            step.verb == SectorVerb::seize && sector.holder != host_.config().id ? sector.holder : step.other;
        if (shown.value_or(sector.index) != sector.index) {
            exchange->reply(refusal(step.sector, "it has changed since it was shown"));
        } else if (!sector.allows(step, host_.config().id)) {
            exchange->reply(refusal(step.sector, "this console cannot do that"));
        } else {
            send(request, exchange, step);
        }
    });
}

// It is also a message to the other console, whose crew must hear of it.
void SectorRoutes::send(const HttpRequest& request, const ExchangePointer& exchange, const SectorStep& step) {
    Errand errand{step.text(), {{"subject", std::string{sector_subject}}}, true};
    if (const RosterLog& roster = host_.node().roster();
        roster.lists(step.other) &&
        member_owes_report(roster.directory().label_of(step.other).kind, message_topic)) {
        errand.options.insert({{"targets", std::to_string(fmt::underlying(step.other))},
                               {"topic", std::string{message_topic}}});
    }
    const LogIndex offer = step.verb == SectorVerb::accept ? sectors_.find(step.sector).index : 0;
    errands_.send(request, std::move(errand), [=, this](const ErrandEnd& end) {
        if (end.index == 0 || end.error == "revoked") {
            return exchange->reply(end.refusal.value_or(
                error_response(HttpStatus::timed_out, "timed_out", "this console's log lacks the step yet")));
        }
        with_sectors(exchange, end.index, [=, this](Node& node, Instant now) {
            if (offer > 0) {
                node.report_outcome(now, offer, Outcome::done);  // its crew has seen it
            }
            exchange->reply(sectors_.find(step.sector).is_as_asked(step, host_.config().id)
                                ? HttpResponse{.body = line_of(step.sector)}
                                : refusal(step.sector, "another step came first"));
        });
    });
}

}  // namespace emberline
