#include "record/verdicts.h"

#include <fmt/format.h>

#include <algorithm>

#include "record/figures.h"
#include "record/wording.h"

namespace emberline {
namespace {

constexpr double loss_promised = 0.3;

// Catch-up takes a fixed time up to a stated backlog, and beyond that goes at a stated rate.
constexpr double catch_up_promised_s = 5;
struct RefillPromise {
    double backlog;
    double commands_per_s;
};
constexpr RefillPromise refill_of_one_node{100, 40};
constexpr RefillPromise refill_of_region{50, 12};
// The rates are promised beside 5 live commands a second; a random load may run a fifth over its mean.
constexpr double refill_load_max = 6;
constexpr double resume_promised_s = 30;

// The cost is promised from 1 command a second, with the same allowance, and for about 12 neighbours or more.
constexpr double cost_load_min = 0.8;
constexpr std::size_t cost_command_bytes_max = 220;
constexpr double cost_neighbours_min = 10;

double offered_rate(const Scenario& scenario) {
    const LoadSpan load = load_span(scenario);
    // A short burst in a long, quiet run is no steady load.
    return static_cast<double>(scenario.commands.size()) / std::max(load.until, catch_up_promised_s);
}

double mean_loss(const RadioSpec& radio) {
    if (!radio.links) {
        return (radio.loss_min + radio.loss_max) / 2;
    }
    double sum = 0;
    for (const ListedLink& link : *radio.links) {
        sum += link.loss;
    }
    return sum / static_cast<double>(std::max<std::size_t>(radio.links->size(), 1));
}

bool is_blackout(const Heal& heal, const RunReport& report) {
    return heal.rejoined > heal.stayed &&
           std::ranges::find(report.resumes, heal.at, &Resume::last_boot) != report.resumes.end();
}

// How long catch-up after this heal may take; nothing if no time is promised.
std::optional<double> catch_up_allowed(const Scenario& scenario, const Heal& heal) {
    const RefillPromise promise = heal.rejoined > 1 ? refill_of_region : refill_of_one_node;
    const double excess = static_cast<double>(heal.backlog) - promise.backlog;
    if (excess > 0 && offered_rate(scenario) > refill_load_max) {
        return std::nullopt;
    }
    return catch_up_promised_s + std::max(excess, 0.0) / promise.commands_per_s;
}

struct Trial {
    double took = 0;
    double allowed = 0;
    std::string words;
};

std::optional<Trial> trial_of(const Scenario& scenario, const RunReport& report, const Heal& heal) {
    std::optional<Trial> trial;
    if (is_blackout(heal, report)) {
        const double took = std::ranges::find(report.resumes, heal.at, &Resume::last_boot)->took;
        trial = {took, resume_promised_s, fmt::format("resume after the boot at {:g} s", heal.at)};
    } else if (const auto allowed = catch_up_allowed(scenario, heal)) {
        trial = {heal.catch_up, *allowed,
                 fmt::format("catch-up of {} commands after the heal at {:g} s", heal.backlog, heal.at)};
    }
    const bool cut_short = trial && trial->took == never && heal.at + trial->allowed > report.duration;
    return cut_short ? std::nullopt : trial;
}

std::optional<std::string> why_cost_is_not_promised(const Scenario& scenario, const RunReport& report) {
    if (scenario.radio.model != RadioModel::disc || scenario.radio.links) {
        return "the disc radio";
    }
    if (mean_loss(scenario.radio) > loss_promised) {
        return "up to 30% loss";
    }
    if (report.mean_neighbours < cost_neighbours_min) {
        return fmt::format("about 12 neighbours or more, not {:.1f}", report.mean_neighbours);
    }
    if (offered_rate(scenario) < cost_load_min) {
        return "1 command a second and more";
    }
    if (std::ranges::max(scenario.commands, {}, &OfferedCommand::bytes).bytes > cost_command_bytes_max) {
        return "commands of up to 220 bytes";
    }
    return std::nullopt;
}

}  // namespace

PromiseVerdict catch_up_verdict(const Scenario& scenario, const RunReport& report) {
    const std::string name = "cut-off nodes catch up";
    if (report.heals.empty()) {
        return {name, Judgement::not_judged, "nothing healed in this run"};
    }
    if (mean_loss(scenario.radio) > loss_promised) {
        return {name, Judgement::not_judged, "the times are promised for up to 30% loss"};
    }
    std::optional<Trial> worst;
    for (const Heal& heal : report.heals) {
        const auto trial = trial_of(scenario, report, heal);
        if (trial && (!worst || trial->took / trial->allowed > worst->took / worst->allowed)) {
            worst = trial;
        }
    }
    if (!worst) {
        return {name, Judgement::not_judged, "each heal came too late, or with too much backlog and load"};
    }
    return {name, worst->took <= worst->allowed ? Judgement::held : Judgement::broken,
            fmt::format("{}: {}, where {} is allowed", worst->words, seconds_text(worst->took),
                        seconds_text(worst->allowed))};
}

PromiseVerdict cost_verdict(const Scenario& scenario, const RunReport& report) {
    const std::string name = fmt::format("cost at most {}", cost_promised);
    if (!report.cost) {
        return {name, Judgement::not_judged, "no command was delivered everywhere"};
    }
    const std::string figure = fmt::format("{:.3f} transmissions a command and node", *report.cost);
    if (const auto condition = why_cost_is_not_promised(scenario, report)) {
        return {name, Judgement::not_judged, fmt::format("{}; the bound is for {}", figure, *condition)};
    }
    return {name, *report.cost <= cost_promised ? Judgement::held : Judgement::broken, figure};
}

}  // namespace emberline
