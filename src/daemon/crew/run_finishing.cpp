// Sends the steps that a run lacks. Each is as old as its run, so the log refuses it behind a later command,
// a call-off or its own first try, whatever this console knows of those.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "core/base/require.h"
#include "daemon/api/target_words.h"
#include "daemon/crew/run_routes.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::uint32_t lead_s = 10;  // a command has reached its units by then

// Those that the step meant when the run began, and still means.
std::vector<NodeId> lasting_units(const Run& run, const Step& step, const RosterLog& roster) {
    const Targets targets = parse_targets(step.to, roster);
    const std::vector<NodeId> first = units_of(step, roster, run.head.index);
    std::vector<NodeId> units = units_of(step, roster);
    std::erase_if(units, [&](NodeId unit) {
        const bool is_by_name = targets.by_name && std::ranges::count(targets.numbered_units, unit) == 0 &&
                                std::ranges::count(targets.named_units.value_or(targets.units), unit) > 0;
        return !std::ranges::binary_search(first, unit) || roster.holder(unit).is_retired ||
               (is_by_name && roster.name_at(unit, run.head.index) != roster.name_at(unit, end_of_log));
    });
    return units;
}

// A head of release 4.0.0 has none, but the steps that went out with it had the same.
Span span_of(const Run& run) {
    for (const Entry& step : run.sent | std::views::values) {
        if (!run.head.span && step.span && !step.if_quiet_since) {
            return *step.span;
        }
    }
    return run.head.span.value_or(Span{.end = run.head.stamp});
}

}  // namespace

void RunRoutes::finish(const HttpRequest& request, const ExchangePointer& exchange) {
    finish_run(request, exchange, choice_in(request), std::nullopt);
}

// A repeat never starts a run, since nothing tells when its first try was given.
void RunRoutes::finish_run(const HttpRequest& request, const ExchangePointer& exchange,
                           const RunChoice& choice, const std::optional<Plan>& expected) {
    reader_.read(exchange, 0, [=, this](Doubt, Node&, Instant) {
        const auto go_on = [=, this, known = reader_.through()](const Run& run, Doubt doubt, Instant now) {
            if (expected && run.plan != *expected) {
                exchange->reply(has_other_steps(run));
            } else if (!choice.id && run.head.index > known) {
                exchange->reply(left_as_it_is(run, "this console has only now heard of it"));
            } else if (!choice.id && doubt == Doubt::incomplete) {
                exchange->reply(refusal_for(doubt, "which run is the last"));
            } else {
                send_missing_steps(request, exchange, run, now);
            }
        };
        if (choice.id && runs_.last(choice) != nullptr) {
            return with_run(exchange, choice, 0, go_on);
        }
        errands_.send(request, note(), [=, this](const ErrandEnd& end) {
            const std::optional<HttpResponse> refusal = first_refusal({end});
            refusal ? exchange->reply(*refusal) : with_run(exchange, choice, end.index, go_on);
        });
    });
}

std::optional<Errand> RunRoutes::late_step(const Run& run, std::size_t place, Instant now) const {
    Step step = run.plan.steps[place];
    const RosterLog& roster = host_.node().roster();
    bool is_to_zone = false;
    try {
        is_to_zone = !parse_targets(step.to, roster).zone.empty();
        const std::vector<NodeId> units = lasting_units(run, step, roster);
        if (units.empty()) {
            return std::nullopt;
        }
        step.to = is_to_zone ? step.to : targets_text(units);
    } catch (const InputError&) {
        return std::nullopt;
    }
    // It keeps its time in the sequence, as far as that can still be kept.
    const auto passed_s = static_cast<std::uint32_t>(std::min<std::int64_t>(
        std::chrono::floor<std::chrono::seconds>(table_.surely_passed(run.head, now)).count(), step.start_s));
    const std::uint32_t least_s =
        std::min(step.start_s, lead_s * static_cast<std::uint32_t>(host_.config().radio.slowdown));
    step.start_s = passed_s == step.start_s ? 0 : std::max(step.start_s - passed_s, least_s);
    Errand errand = step_errand(run.id, place, step);
    errand.options.erase("retry_key");
    // A test undoes nothing, so it counts as given now.
    errand.amend = [began_at = run.head.index, span = span_of(run), is_test = run.plan.is_test,
                    is_to_zone](Submission& submission) {
        submission.zone_shown_at = is_to_zone ? std::optional{began_at} : std::nullopt;
        if (!is_test) {
            submission.copied_span = span;
            submission.giver.reset();
        }
    };
    return errand;
}

void RunRoutes::send_missing_steps(const HttpRequest& request, const ExchangePointer& exchange,
                                   const Run& run, Instant now) {
    std::vector<Errand> errands;
    std::vector<std::size_t> places;
    std::string left_out;
    for (std::size_t place = 0; run.call_offs.empty() && place < run.plan.steps.size(); ++place) {
        if (run.sent.contains(place)) {
            continue;
        }
        if (std::optional<Errand> errand = late_step(run, place, now)) {
            errands.push_back(std::move(*errand));
            places.push_back(place);
        } else {
            left_out +=
                fmt::format("step {} is not sent, since the roster has none of its units now; ", place + 1);
        }
    }
    errands_.send_all(
        request, std::move(errands), [=, this, id = run.id](const std::vector<ErrandEnd>& ends) {
            if (std::optional<HttpResponse> refusal = first_refusal(ends)) {
                return exchange->reply(std::move(*refusal));
            }
            with_run(exchange, {id}, last_index(ends), [=, this](const Run& sent, Doubt doubt, Instant then) {
                std::string missed = left_out;
                for (const std::size_t place : places) {
                    std::vector<std::string> names;
                    std::ranges::transform(
                        table_.overtaken_at(sent, place), std::back_inserter(names),
                        [&](NodeId unit) { return host_.node().roster().directory().name_of(unit); });
                    missed +=
                        names.empty()
                            ? ""
                            : fmt::format("step {} is overtaken at {}, by a command that may be later; ",
                                          place + 1, fmt::join(names, ", "));
                }
                missed.empty() ? answer_sent(exchange, sent, doubt, then, places, ends)
                               : exchange->reply(error_response(
                                     HttpStatus::conflict, "overtaken",
                                     printable(missed) + "send what is still wanted yourself"));
            });
        });
}

}  // namespace emberline
