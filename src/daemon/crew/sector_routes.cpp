#include "daemon/crew/sector_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "core/base/require.h"
#include "core/base/short_text.h"
#include "daemon/api/command_goal.h"
#include "daemon/api/documents.h"
#include "daemon/api/query_options.h"
#include "daemon/api/target_words.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::size_t reason_bytes_max = 200;
constexpr std::chrono::seconds cut_noticed_within{15};  // on the node's clock
constexpr std::chrono::milliseconds settling_gap{100};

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
          host, {{.subject = std::string{sector_subject}}},
          [this](LogIndex incident) {
              sectors_ = Sectors{incident};
              seizures_.clear();
          },
          [this](const Entry& entry) {
              add(entry);
              return true;
          }) {}

void SectorRoutes::add(const Entry& entry) {
    sectors_.add(entry);
    const std::optional<SectorStep> step = sector_step_in(entry);
    if (step && step->verb == SectorVerb::seize && !sectors_.has_dropped(entry.index) &&
        step->other != no_node && step->other != host_.config().id) {
        seizures_[step->sector][step->other] = {entry, std::nullopt};
    }
}

// A cut that kept the entry from it began before the entry came here, or at about that time.
bool SectorRoutes::is_settling(const std::string& name, Instant now) {
    const auto found = seizures_.find(name);
    if (found == seizures_.end()) {
        return false;
    }
    for (auto& [loser, seizure] : found->second) {
        seizure.first_look = seizure.first_look.value_or(now);
    }
    std::erase_if(found->second, [&](const auto& each) {
        const auto& [loser, seizure] = each;
        const ReceiptState receipt = host_.node().fate_of(seizure.entry, loser).receipt;
        return receipt == ReceiptState::delivered || receipt == ReceiptState::done ||
               now - seizure.first_look.value() >= cut_noticed_within ||
               host_.freshness(now, seizure.entry).since_stamp >= host_.pace().real(2 * cut_noticed_within);
    });
    return !found->second.empty();
}

void SectorRoutes::with_sectors(const ExchangePointer& exchange, LogIndex index, Doubt allowed,
                                std::function<void(Node&, Instant)> then) {
    reader_.read(exchange, index, [=, then = std::move(then)](Doubt doubt, Node& node, Instant now) {
        doubt <= allowed ? then(node, now) : exchange->reply(refusal_for(doubt, "who holds a sector"));
    });
}

void SectorRoutes::read(const ExchangePointer& exchange,
                        const std::function<void(const Sectors*, Node&, Instant)>& then) {
    reader_.read(exchange, 0, [=, this](Doubt doubt, Node& node, Instant now) {
        then(doubt != Doubt::incomplete ? &sectors_ : nullptr, node, now);
    });
}

std::string SectorRoutes::line_of(const std::string& name, Instant now) {
    const Sector sector = sectors_.find(name);
    return to_line({{"sector", printable(name)},
                    {"holder", id_or_null(sector.holder)},
                    {"offered_to", id_or_null(sector.offered_to)},
                    {"seized_from", id_or_null(sector.seized_from)},
                    {"index", sector.index},
                    {"settling", is_settling(name, now)},
                    {"summary", printable(sector.in_words(host_.node().roster().directory()))}});
}

HttpResponse SectorRoutes::refusal(const std::string& name, std::string_view why,
                                   std::string_view advice) const {
    const std::string words = sectors_.find(name).in_words(host_.node().roster().directory());
    return error_response(HttpStatus::conflict, "held",
                          printable(fmt::format("{}: {} {}{}", why, name, words, advice)));
}

void SectorRoutes::list(const HttpRequest& request, const ExchangePointer& exchange) {
    const Doubt allowed = QueryOptions{request, {"stale"}}.flag("stale") ? Doubt::behind : Doubt::none;
    with_sectors(exchange, 0, allowed, [this, exchange](Node&, Instant now) {
        std::string lines;
        for (const std::string& name : sectors_.all() | std::views::keys) {
            lines += line_of(name, now);
        }
        exchange->reply({.content_type = json_lines_type, .body = lines});
    });
}

void SectorRoutes::change(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions options{request,
                               {"step", "sector", "to", "reason", "after", "given", "giver", "timeout_s"}};
    const std::optional<LogIndex> shown = options.whole_number("after", 0);
    const WallTime deadline =
        WallClock::now() +
        options.seconds("timeout_s", patience_max).value_or(host_.pace().real(patience_default));
    with_sectors(exchange, 0, Doubt::none, [=, this, asked = read_step(options, host_)](Node&, Instant) {
        const Sector sector = sectors_.find(asked.sector);
        SectorStep step = asked;
        step.after = reader_.through();
        const bool is_seizure = step.verb == SectorVerb::seize;
        const bool is_own = sector.holder == host_.config().id;
        step.other = is_seizure && !is_own ? sector.holder : step.other;
        if (is_seizure && !sector.may_be_seized(host_.config().id, shown)) {
            exchange->reply(
                refusal(step.sector, "it has changed hands, and its new holder may be flying",
                        fmt::format(". If that drone is down too, seize it with --after {}", sector.index)));
        } else if (!is_seizure && shown.value_or(sector.index) != sector.index) {
            exchange->reply(refusal(step.sector, "it has changed since it was shown"));
        } else if (!sector.allows(step, host_.config().id)) {
            exchange->reply(refusal(step.sector, "this console cannot do that"));
        } else {
            send(request, exchange, step, deadline);
        }
    });
}

// It is also a message to the other console, whose crew must hear of it.
void SectorRoutes::send(const HttpRequest& request, const ExchangePointer& exchange, const SectorStep& step,
                        WallTime deadline) {
    Errand errand{step.text(), {{"subject", std::string{sector_subject}}}, true};
    if (host_.node().consoles().contains(step.other)) {
        errand.options.insert({{"targets", std::to_string(fmt::underlying(step.other))},
                               {"topic", std::string{message_topic}}});
    }
    const LogIndex offer = step.verb == SectorVerb::accept ? sectors_.find(step.sector).index : 0;
    errands_.send(request, std::move(errand), [=, this](const ErrandEnd& end) {
        if (end.index == 0 || end.error == "revoked") {
            return exchange->reply(end.refusal.value_or(
                error_response(HttpStatus::timed_out, "timed_out", "this console's log lacks the step yet")));
        }
        if (offer > 0) {  // its crew has seen it
            host_.soon([offer](Node& node, Instant now) { node.report_outcome(now, offer, Outcome::done); });
        }
        answer(exchange, step, end.index, deadline);
    });
}

void SectorRoutes::answer(const ExchangePointer& exchange, const SectorStep& step, LogIndex index,
                          WallTime deadline) {
    with_sectors(exchange, index, Doubt::behind, [=, this](Node&, Instant now) {
        const bool gives_up = step.verb == SectorVerb::offer || step.verb == SectorVerb::release;
        if (!sectors_.find(step.sector).is_as_asked(step, host_.config().id)) {
            exchange->reply(refusal(step.sector, "another step came first"));
        } else if (gives_up || !is_settling(step.sector, now)) {
            exchange->reply({.body = line_of(step.sector, now)});
        } else if (WallClock::now() >= deadline) {
            exchange->reply(error_response(
                HttpStatus::timed_out, "timed_out",
                "it is seized, but its former holder may not know yet, so do not fly; ask again"));
        } else {
            exchange->after(settling_gap, [=, this] { answer(exchange, step, index, deadline); });
        }
    });
}

}  // namespace emberline
