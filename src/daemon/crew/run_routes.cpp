#include "daemon/crew/run_routes.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "bundle/secrets.h"
#include "core/base/names.h"
#include "core/base/require.h"
#include "core/base/short_text.h"
#include "daemon/api/command_topic.h"
#include "daemon/api/target_words.h"
#include "daemon/http/bad_input.h"
#include "daemon/words/instruction.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::uint64_t listed_default = 5;
constexpr std::uint64_t listed_max = 16;
constexpr std::chrono::seconds catch_up_patience{10};
constexpr std::chrono::milliseconds catch_up_gap{100};

// Any console can make a try of the same command.
Errand keyed(std::string text) {
    const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
    const std::string digits = fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
    const std::string key = fmt::format("{:.8}-{:.4}-{:.4}-{:.4}-{}", digits, digits.substr(8),
                                        digits.substr(12), digits.substr(16), digits.substr(20));
    return {std::move(text), {{"retry_key", key}, {"subject", std::string{run_subject}}}};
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

}  // namespace

HttpResponse left_as_it_is(const Run& run, std::string_view why) {
    return error_response(
        HttpStatus::conflict, "overtaken",
        fmt::format("{}, run {}, is left as it is, since {}; if you mean it, ask again with its id",
                    printable(run.plan.name), run.id, why));
}

HttpResponse has_other_steps(const Run& run) {
    return error_response(HttpStatus::conflict, "key_reused",
                          fmt::format("run {} has other steps; to start a new one, give no id", run.id));
}

RunRoutes::RunRoutes(NodeHost& host, const Logbook& logbook, const Errands& errands,
                     std::filesystem::path file)
    : host_(host),
      errands_(errands),
      file_(std::move(file)),
      reader_(
          host, {{.subject = std::string{run_subject}}},
          [this](LogIndex incident) { runs_ = Runs{incident}; }, std::bind_front(&Runs::add, &runs_)),
      table_(host, logbook) {}

RunChoice RunRoutes::choice_in(const HttpRequest& request) {
    const QueryOptions options{request, {"id", "plan", "given", "giver", "timeout_s"}};
    return {id_in(options), options.text("plan")};
}

Errand RunRoutes::step_errand(RunId id, std::size_t place, const Step& step) {
    Errand errand = keyed(step_text(id, place, step));
    errand.options.insert({{"targets", step.to}, {"topic", step.topic}});
    return errand;
}

Errand RunRoutes::note() {
    return {"which run is the last?", {{"subject", std::string{run_subject}}, {"wait", "delivered"}}, true};
}

void RunRoutes::on_update(const CommandUpdate& update) {
    const auto report = update.receipts.empty() ? std::nullopt : host_.node().command(update.ticket);
    if (!report || report->submission.subject != run_subject) {
        return;
    }
    if (!report->submission.topic.empty()) {
        table_.note(update);
    } else if (update.index &&
               update.receipts == std::vector<Receipt>{{host_.config().id, ReceiptState::delivered}}) {
        // A head, which nothing else would answer.
        host_.soon([index = *update.index](Node& node, Instant now) {
            node.report_outcome(now, index, Outcome::done);
        });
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
    const RunChoice choice{id_in(options), options.text("plan")};
    const std::uint64_t limit =
        std::min(options.whole_number("limit", 1).value_or(listed_default), listed_max);
    const bool is_limited = options.text("limit").has_value();
    reader_.read(exchange, 0, [=, this, is_stale = options.flag("stale")](Doubt doubt, Node&, Instant now) {
        // Neither tests nor newer runs may push out a plan that may have to be called off.
        const auto waits = [&](const auto& each) {
            return !is_limited && table_.may_be_early(each.second, now) && table_.is_open(each.second);
        };
        std::deque<RunId> runs;
        for (const Run& run : runs_.newest_first()) {
            const bool is_last = &run == &runs_.newest_first().front() && !choice.id && !choice.name;
            if (is_last ||
                (choice.fits(run) && (runs.size() < limit || std::ranges::any_of(run.sent, waits)))) {
                runs.push_back(run.id);
            }
        }
        if (!is_stale && doubt != Doubt::none && (runs.empty() || !host_.node().is_caught_up())) {
            return exchange->reply(refusal_for(doubt, "which runs there are"));
        }
        const auto answer = [exchange](const Document& tables) {
            std::string lines;
            std::ranges::for_each(tables, [&](const Document& table) { lines += to_line(table); });
            exchange->reply({.content_type = json_lines_type, .body = std::move(lines)});
        };
        make_tables(exchange, std::move(runs), doubt, answer, Document::array());
    });
}

Document RunRoutes::document(const Run& run, Doubt doubt, Instant now) {
    Document table = table_.document(run, now);
    table["whole"] = doubt == Doubt::none;
    return table;
}

// One at a time, since the same thread serves the radio.
void RunRoutes::make_tables(const ExchangePointer& exchange, std::deque<RunId> runs, Doubt doubt,
                            std::function<void(Document)> then, Document tables) {
    if (runs.empty()) {
        return then(std::move(tables));
    }
    host_.soon([=, this, runs = std::move(runs), then = std::move(then), tables = std::move(tables)](
                   Node& node, Instant now) mutable {
        if (const Run* const run = runs_.last({runs.front()})) {
            table_.refresh(*run);
            table_.want_outcomes(*run, node, now);
            tables.push_back(document(*run, doubt, now));
        }
        runs.pop_front();
        make_tables(exchange, std::move(runs), doubt, std::move(then), std::move(tables));
    });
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
    if (const std::optional<RunId> id = id_in(options); id && !options.flag("first_try")) {
        return finish_run(request, exchange, {id}, checked.plan);
    }
    const auto lists_zones = [this](const Step& step) {
        return parse_targets(step.to, host_.node().roster()).named_units.has_value();
    };
    if (!host_.node().is_caught_up() && std::ranges::any_of(checked.plan.steps, lists_zones)) {
        if (WallClock::now() - request.came_by > host_.pace().real(catch_up_patience)) {
            throw InputError(
                "this console has not caught up, and may not know the members of a list of zones, so no step "
                "was sent");
        }
        return exchange->after(
            catch_up_gap, [=, this] { refusing_bad_input(*exchange, [&] { start(request, exchange); }); });
    }
    const RunId id = id_in(options).value_or(static_cast<RunId>(fresh_number()));
    // It outlasts its steps, so that none is sent without it.
    std::vector<Errand> errands{keyed(head_text(id, checked.plan))};
    errands.front().options.emplace(
        "expiry_s", std::to_string((2 * expiry_default * host_.config().radio.slowdown).count()));
    if (!checked.plan.is_test) {  // only a command with a target has a span, for later steps to copy
        errands.front().options.insert(
            {{"targets", targets_text({&host_.config().id, 1})}, {"topic", "none"}});
    }
    std::vector<std::size_t> places;
    for (std::size_t place = 0; place < checked.units.size(); ++place) {
        const std::vector<NodeId>& units = checked.units[place];
        places.push_back(place);
        errands.push_back(step_errand(id, place, checked.plan.steps[place]));
        errands.back().options.emplace("expect_targets", checksum_of({units.begin(), units.end()}));
    }
    for (Errand& errand : errands) {
        errand.options.emplace("first_try", "true");
    }
    errands_.send_all(request, std::move(errands), [=, this](const std::vector<ErrandEnd>& ends) {
        if (const ErrandEnd& head = ends.front(); head.refusal && head.error != "overtaken") {
            return exchange->reply(*head.refusal);
        }
        with_run(exchange, {id}, last_index(ends), [=, this](const Run& run, Doubt doubt, Instant now) {
            run.plan == checked.plan
                ? answer_sent(exchange, run, doubt, now, places, std::span{ends}.subspan(1))
                : exchange->reply(has_other_steps(run));
        });
    });
}

void RunRoutes::answer_sent(const ExchangePointer& exchange, const Run& run, Doubt doubt, Instant now,
                            const std::vector<std::size_t>& places, std::span<const ErrandEnd> ends) {
    Document table = document(run, doubt, now);
    for (std::size_t sent = 0; sent < places.size(); ++sent) {
        if (!run.sent.contains(places[sent]) && !ends[sent].message.empty()) {
            Document& summary = table.at("steps").at(places[sent]).at("summary");
            summary = fmt::format("{} ({})", summary.get<std::string>(), ends[sent].message);
        }
    }
    exchange->reply({.body = to_line(table)});
}

void RunRoutes::with_run(const ExchangePointer& exchange, const RunChoice& choice, LogIndex index,
                         WithRun then) {
    reader_.read(exchange, index, [=, this, then = std::move(then)](Doubt doubt, Node&, Instant now) {
        if (const Run* const run = runs_.last(choice)) {
            table_.refresh(*run);
            then(*run, doubt, now);
        } else if (doubt != Doubt::none) {
            exchange->reply(refusal_for(doubt, "whether there is such a run"));
        } else {
            exchange->reply(error_response(
                HttpStatus::not_found, "not_found",
                "the log has no such run in the present incident; to start a plan anew, give no id"));
        }
    });
}

}  // namespace emberline
