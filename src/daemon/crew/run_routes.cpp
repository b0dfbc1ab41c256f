#include "daemon/crew/run_routes.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "bundle/secrets.h"
#include "core/base/names.h"
#include "core/base/require.h"
#include "core/base/short_text.h"
#include "daemon/api/command_topic.h"
#include "daemon/api/log_routes.h"
#include "daemon/host/standing_commands.h"
#include "daemon/words/instruction.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::uint64_t entries_max = 8192;
constexpr std::uint64_t listed_default = 5;
constexpr std::uint64_t listed_max = 16;
constexpr std::size_t later_max = 64;  // of a unit's commands, to find one of a topic
constexpr int tries_max = 64;          // to send the steps that a run lacks
constexpr std::uint32_t lead_s = 10;   // a command has reached its units by then

// Any console can make a try of the same command.
Errand keyed(std::string text) {
    const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
    const std::string digits = fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
    const std::string key = fmt::format("{:.8}-{:.4}-{:.4}-{:.4}-{}", digits, digits.substr(8),
                                        digits.substr(12), digits.substr(16), digits.substr(20));
    return {std::move(text), {{"retry_key", key}, {"subject", std::string{run_subject}}}};
}

Errand step_errand(RunId id, std::size_t place, const Step& step) {
    Errand errand = keyed(step_text(id, place, step));
    errand.options.insert({{"targets", step.to}, {"topic", step.topic}});
    return errand;
}

Document plan_document(const CheckedPlan& checked) {
    Document steps = Document::array();
    for (std::size_t place = 0; checked.fault.empty() && place < checked.units.size(); ++place) {
        const Step& step = checked.plan.steps[place];
        steps.push_back({{"to", printable(step.to)},
                         {"topic", step.topic},
                         {"action", step.action},
                         {"start_s", step.start_s},
                         {"units", checked.units[place]}});
    }
    const std::string shown = to_line(steps);
    return {{"name", checked.plan.name},
            {"fault", text_or_null(printable(checked.fault))},
            {"checksum", hex_name(XXH3_64bits(shown.data(), shown.size()))},
            {"steps", std::move(steps)}};
}

std::optional<RunId> id_in(const QueryOptions& options) {
    const std::optional<std::string> text = options.text("id");
    if (text && !parse_number<RunId>(*text)) {
        throw InputError("a run's id is a whole number below 2^32");
    }
    return text ? parse_number<RunId>(*text) : std::nullopt;
}

// Whether a command of the step's topic has stood at the unit since the run began, or may have.
bool has_later(const Run& run, const Step& step, NodeId unit, LogIndex last, Node& node, Instant now) {
    const auto found = run.head.index < last
                           ? StandingCommands{later_max}.search(node, now, unit, {run.head.index + 1, last})
                           : StandingCommands::Found{};
    return !found || found->has_gap || found->last.contains(step.topic);
}

RunChoice choice_in(const HttpRequest& request) {
    const QueryOptions options{request, {"id", "plan", "given", "giver", "timeout_s"}};
    return {id_in(options), options.text("plan")};
}

LogIndex last_index(const std::vector<ErrandEnd>& ends) {
    return ends.empty() ? 0 : std::ranges::max_element(ends, {}, &ErrandEnd::index)->index;
}

}  // namespace

RunRoutes::RunRoutes(NodeHost& host, const Logbook& logbook, const Errands& errands,
                     std::filesystem::path file)
    : host_(host),
      errands_(errands),
      file_(std::move(file)),
      reader_(
          host, {.subject = std::string{run_subject}}, entries_max, [this](LogIndex) { runs_ = {}; },
          std::bind_front(&Runs::add, &runs_)),
      table_(host, logbook) {}

void RunRoutes::on_update(const CommandUpdate& update) {
    if (const auto report = update.receipts.empty() ? std::nullopt : host_.node().command(update.ticket);
        report && report->submission.subject == run_subject) {
        table_.note(update);
    }
}

void RunRoutes::list_plans(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions none{request, {}};
    std::string lines;
    if (std::error_code error; std::filesystem::exists(file_, error) || error) {
        for (const CheckedPlan& plan : read_plans(file_, host_.node().roster())) {
            lines += to_line(plan_document(plan));
        }
    }
    exchange->reply({.content_type = json_lines_type, .body = lines});
}

void RunRoutes::list(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions options{request, {"id", "plan", "limit", "stale"}};
    if (auto refusal = refusal_until_caught_up(host_.node(), options)) {
        return exchange->reply(std::move(*refusal));
    }
    const RunChoice choice{id_in(options), options.text("plan")};
    const std::uint64_t limit =
        std::min(options.whole_number("limit", 1).value_or(listed_default), listed_max);
    reader_.read(exchange, 0, [=, this, is_limited = options.text("limit").has_value()](Node&, Instant now) {
        // Neither tests nor newer runs may push out a plan that may have to be called off.
        const auto waits = [&](const auto& each) {
            return !is_limited && table_.is_early(each.second, now) && table_.is_open(each.second);
        };
        std::deque<Run> runs;
        for (const Run& run : runs_.newest_first()) {
            const bool is_last = &run == &runs_.newest_first().front() && !choice.id && !choice.name;
            if (is_last ||
                (choice.fits(run) && (runs.size() < limit || std::ranges::any_of(run.sent, waits)))) {
                runs.push_back(run);
            }
        }
        add_tables(exchange, std::move(runs), "");
    });
}

// One at a time, since the same thread serves the radio.
void RunRoutes::add_tables(const ExchangePointer& exchange, std::deque<Run> runs, std::string lines) {
    if (runs.empty()) {
        return exchange->reply({.content_type = json_lines_type, .body = std::move(lines)});
    }
    host_.soon(
        [this, exchange, runs = std::move(runs), lines = std::move(lines)](Node& node, Instant now) mutable {
            table_.refresh(runs.front());
            seek_receipts(runs.front(), node, now);
            lines += to_line(table_.document(runs.front(), now));
            runs.pop_front();
            add_tables(exchange, std::move(runs), std::move(lines));
        });
}

// Receipts go to a command's sender, and the others learn of them by a census. If the sender is gone, this
// console takes its place: a try of a logged command sends nothing, and asks for the first one's receipts.
void RunRoutes::seek_receipts(const Run& run, Node& node, Instant now) {
    const auto is_awaited = [&](const auto& each) {
        return each.second.console != host_.config().id && table_.is_open(each.second);
    };
    if (std::ranges::none_of(run.sent, is_awaited) && std::ranges::none_of(run.call_offs, is_awaited)) {
        return;
    }
    node.want_census(now, false);
    const bool is_gone = std::ranges::count(node.status(now).sources, run.head.console) == 0;
    for (const auto& [place, entry] : run.sent) {
        if (is_gone && !entry.if_quiet_since && table_.is_open(entry) && adopted_.insert(entry.hash).second) {
            Errand errand = step_errand(run.id, place, run.plan.steps[place]);
            errand.options.insert({{"wait", "queued"}, {"expiry_s", "1"}, {"waited_s", "2"}});  // never anew
            errands_.send({}, std::move(errand), [](const ErrandEnd&) {});
        }
    }
}

CheckedPlan RunRoutes::chosen_plan(const QueryOptions& options) const {
    const std::optional<std::string> tested = options.text("test");
    const std::optional<std::string> topic = options.text("topic");
    if (tested ? options.text("plan").has_value() : topic.has_value()) {
        throw InputError("give either plan, or test and perhaps topic");
    }
    if (tested) {
        const std::vector<std::string> usual{std::string{gate_topic}, std::string{siren_topic}};
        return plan_test(*tested, topic ? std::vector{read_topic(*topic)} : usual, host_.node().roster());
    }
    const std::string name = plain_name(options.text("plan").value_or(""));
    for (CheckedPlan& each : read_plans(file_, host_.node().roster())) {
        if (each.plan.name == name) {
            return each.fault.empty() ? std::move(each) : throw InputError(printable(each.fault));
        }
    }
    throw InputError(fmt::format("{} has no plan called {}", file_.string(), in_quotes(name)));
}

void RunRoutes::start(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions options{
        request, {"plan", "test", "topic", "expect", "id", "first_try", "given", "giver", "timeout_s"}};
    const CheckedPlan checked = chosen_plan(options);
    if (const auto shown = options.text("expect");
        shown && *shown != plan_document(checked).value("checksum", "")) {
        throw InputError("the plan or the roster has changed since it was shown; look at it again");
    }
    const bool is_first_try = !id_in(options) || options.flag("first_try");
    const RunId id = id_in(options).value_or(static_cast<RunId>(fresh_number()));
    // It outlasts its steps, so that none is sent without it.
    std::vector<Errand> errands{keyed(head_text(id, checked.plan))};
    errands.front().options.emplace(
        "expiry_s", std::to_string((2 * expiry_default * host_.config().radio.slowdown).count()));
    // An earlier try may have been called off since, so a later one sends its steps as finish() does.
    for (std::size_t place = 0; is_first_try && place < checked.units.size(); ++place) {
        const std::vector<NodeId>& units = checked.units[place];
        errands.push_back(step_errand(id, place, checked.plan.steps[place]));
        errands.back().options.emplace("expect_targets", checksum_of({units.begin(), units.end()}));
    }
    for (Errand& errand : errands) {
        errand.options.emplace("first_try", fmt::to_string(is_first_try));
    }
    errands_.send_all(request, std::move(errands), [=, this](std::vector<ErrandEnd> ends) {
        if (ends.front().refusal) {
            return exchange->reply(std::move(*ends.front().refusal));
        }
        const LogIndex last = last_index(ends);
        with_run(exchange, {id}, last, [=, this](const Run& run, Node&, Instant now) {
            if (run.plan != checked.plan) {
                exchange->reply(error_response(
                    HttpStatus::conflict, "key_reused",
                    fmt::format("run {} has other steps; to start a new one, give no id", id)));
            } else if (is_first_try) {
                exchange->reply(response(run, now));
            } else {
                send_next_step(request, exchange, id, last, tries_max);
            }
        });
    });
}

HttpResponse RunRoutes::response(const Run& run, Instant now) {
    return {.body = to_line(table_.document(run, now))};
}

void RunRoutes::with_run(const ExchangePointer& exchange, const RunChoice& choice, LogIndex index,
                         std::function<void(const Run&, Node&, Instant)> then) {
    reader_.read(exchange, index, [=, this, then = std::move(then)](Node& node, Instant now) {
        const Run* const run = runs_.last(choice);
        if (run == nullptr) {
            return exchange->reply(
                error_response(HttpStatus::not_found, "not_found",
                               "this console's log has no such run in the present incident"));
        }
        table_.refresh(*run);
        then(*run, node, now);
    });
}

// The last run may be beyond a cut, or in this console's own queue. So a note goes with the errands, and the
// log up to that decides. Nobody can have meant a run that comes to light only then.
void RunRoutes::with_last_run(const HttpRequest& request, const ExchangePointer& exchange,
                              const RunChoice& choice, std::vector<Errand> errands,
                              const std::function<void(const Run&, Instant)>& then) {
    if (!choice.id) {
        errands.push_back(
            {"which run is the last?", {{"subject", std::string{run_subject}}, {"wait", "delivered"}}, true});
    }
    const auto go_on = [=, known = reader_.through()](const Run& run, Node&, Instant now) {
        if (run.head.index <= known) {
            return then(run, now);
        }
        exchange->reply(error_response(HttpStatus::conflict, "overtaken",
                                       fmt::format("{}, run {}, is left as it is, since this console has "
                                                   "only now heard of it; if you mean it, ask again",
                                                   printable(run.plan.name), run.id)));
    };
    errands_.send_all(request, std::move(errands), [=, this](std::vector<ErrandEnd> ends) {
        const auto lost =
            std::ranges::find_if(ends, [](const ErrandEnd& end) { return end.refusal.has_value(); });
        lost != ends.end() ? exchange->reply(std::move(lost->refusal.value()))
                           : with_run(exchange, choice, last_index(ends), go_on);
    });
}

void RunRoutes::finish(const HttpRequest& request, const ExchangePointer& exchange) {
    reader_.read(exchange, 0, [=, this, choice = choice_in(request)](Node&, Instant) {
        with_last_run(request, exchange, choice, {}, [=, this](const Run& run, Instant) {
            send_next_step(request, exchange, run.id, 0, tries_max);
        });
    });
}

// The condition overrides the step if its first try, another console's or a call-off gets into the log before
// it. A first try that comes after it was given earlier, and is superseded.
void RunRoutes::send_next_step(const HttpRequest& request, const ExchangePointer& exchange, RunId id,
                               LogIndex index, int tries) {
    with_run(exchange, {id}, index, [=, this](const Run& run, Node& node, Instant now) {
        // A step is as old as its run, so it must undo nothing that has been given since.
        std::string barred;
        const auto may_go = [&](std::size_t place) {
            const std::vector<NodeId> units = units_of(run.plan.steps[place], node.roster());
            const auto unit = std::ranges::find_if(units, [&](NodeId each) {
                return has_later(run, run.plan.steps[place], each, host_.delivered(), node, now);
            });
            if (unit != units.end()) {
                barred += fmt::format("step {} is not sent, since it may undo a later command to {}; ",
                                      place + 1, node.roster().directory().name_of(*unit));
            }
            return unit == units.end();
        };
        const std::size_t end = run.call_offs.empty() && tries > 0 ? run.plan.steps.size() : 0;
        std::size_t place = 0;
        while (place < end && (run.sent.contains(place) || !may_go(place))) {
            ++place;
        }
        if (place == end) {
            return exchange->reply(
                barred.empty() ? response(run, now)
                               : error_response(HttpStatus::conflict, "overtaken",
                                                printable(barred) + "send what is still wanted yourself"));
        }
        if (!reader_.is_whole()) {
            throw InputError("this console lacks a part of the log, which may have the step; use another");
        }
        // It keeps its time in the sequence, as far as that can still be kept.
        Step step = run.plan.steps[place];
        const Freshness age = host_.freshness(now, run.head);
        const auto passed_s = static_cast<std::uint32_t>(std::clamp<std::int64_t>(
            std::chrono::floor<std::chrono::seconds>(age.since_stamp.value_or(Duration{})).count(), 0,
            step.start_s));
        const std::uint32_t least_s =
            std::min(step.start_s, lead_s * static_cast<std::uint32_t>(host_.config().radio.slowdown));
        step.start_s = passed_s == step.start_s ? 0 : std::max(step.start_s - passed_s, least_s);
        Errand errand = step_errand(id, place, step);
        errand.options.erase("retry_key");
        const LogIndex since = reader_.through();
        errand.options.emplace("if_quiet_since", std::to_string(since));
        errands_.send(request, std::move(errand), [=, this](const ErrandEnd& sent) {
            if (sent.index > since && sent.error != "revoked" && sent.error != "in_doubt") {
                send_next_step(request, exchange, id, sent.index, tries - 1);
            } else {
                exchange->reply(sent.refusal.value_or(
                    error_response(HttpStatus::timed_out, "timed_out", "a step is still on its way")));
            }
        });
    });
}

void RunRoutes::call_off(const HttpRequest& request, const ExchangePointer& exchange) {
    reader_.read(exchange, 0, [=, this, choice = choice_in(request)](Node&, Instant) {
        const Run* const last = runs_.last(choice);
        const auto is_open = [this](const auto& each) { return table_.is_open(each.second); };
        std::vector<Errand> errands;
        // Two crews may each have started the plan, and a gate holds both their steps.
        for (const Run& run : runs_.newest_first()) {
            if (&run == last ||
                (choice.fits(run) && run.plan.name == last->plan.name &&
                 (run.sent.size() < run.plan.steps.size() || std::ranges::any_of(run.sent, is_open)))) {
                add_call_offs(run, errands);
            }
        }
        with_last_run(request, exchange, choice, std::move(errands),
                      [=, this](const Run& run, Instant now) { exchange->reply(response(run, now)); });
    });
}

void RunRoutes::add_call_offs(const Run& run, std::vector<Errand>& errands) {
    table_.refresh(run);
    for (std::size_t place = 0; place < run.plan.steps.size(); ++place) {
        const Step step{.topic = run.plan.steps[place].topic, .action = std::string{call_off_action}};
        const std::vector<NodeId> units = table_.to_call_off(run, place);
        // By their ids, since a unit that has left the zone still holds the step.
        for (std::size_t first = 0; first < units.size(); first += targets_max) {
            const auto some = std::span{units}.subspan(first, std::min(targets_max, units.size() - first));
            errands.push_back({step_text(run.id, place, step),
                               {{"targets", targets_text(some)},
                                {"topic", step.topic},
                                {"subject", std::string{run_subject}},
                                {"urgent", "true"}}});
        }
    }
}

}  // namespace emberline
