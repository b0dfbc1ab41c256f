#include "record/verdicts.h"

#include <fmt/format.h>

#include <algorithm>

#include "record/figures.h"
#include "record/wording.h"

namespace emberline {
namespace {

constexpr double loss_promised = 0.3;
constexpr std::size_t cost_command_bytes_max = 220;

constexpr double catch_up_promised_s = 5;

// The mesh is known to miss that time with a large backlog and after a power cut. Up to the following limits
// such a run has missed the promise, and past them it has broken it.
struct RefillLimit {
    double backlog;
    double commands_per_s;
};
constexpr RefillLimit refill_of_one_node{100, 40};
constexpr RefillLimit refill_of_region{50, 12};
// The rates hold beside 5 live commands a second; a random load may run a fifth over its mean.
constexpr double refill_load_max = 6;
constexpr double resume_limit_s = 30;

// The cost is known to be missed under 1 command a second, with the same allowance, and on sparse fields.
constexpr double cost_load_min = 0.8;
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

double catch_up_limit(const Scenario& scenario, const Heal& heal) {
    const RefillLimit limit = heal.rejoined > 1 ? refill_of_region : refill_of_one_node;
    const double excess = static_cast<double>(heal.backlog) - limit.backlog;
    if (excess > 0 && offered_rate(scenario) > refill_load_max) {
        return never;
    }
    return catch_up_promised_s + std::max(excess, 0.0) / limit.commands_per_s;
}

struct Trial {
    double from = 0;
    double took = 0;
    double limit = 0;
    std::string words;
};

// The time before anybody sent a command is not the mesh's fault.
Trial resume_trial(const RunReport& report, double boot) {
    double first = never;
    for (const CommandTiming& timing : report.timings) {
        first = timing.submitted >= boot ? std::min(first, timing.submitted) : first;
    }
    const double idle = first - boot;
    const double resume = std::ranges::find(report.resumes, boot, &Resume::last_boot)->took;
    return {first, resume - idle, resume_limit_s - idle,
            fmt::format("resume {} after the boot at {:g} s, counted from the first command",
                        seconds_text(resume), boot)};
}

std::vector<Trial> trials_of(const Scenario& scenario, const RunReport& report) {
    std::vector<Trial> trials;
    for (const Heal& heal : report.heals) {
        const bool blackout = is_blackout(heal, report);
        trials.push_back(
            {heal.at, heal.catch_up, blackout ? never : catch_up_limit(scenario, heal),
             fmt::format("catch-up of {} commands after the heal at {:g} s", heal.backlog, heal.at)});
        if (blackout) {
            trials.push_back(resume_trial(report, heal.at));
        }
    }
    return trials;
}

std::optional<std::string> known_cause_of_high_cost(const Scenario& scenario, const RunReport& report) {
    if (scenario.radio.model != RadioModel::disc || scenario.radio.links) {
        return "other radios than the disc";
    }
    if (report.mean_neighbours < cost_neighbours_min) {
        return fmt::format("{:.1f} neighbours", report.mean_neighbours);
    }
    if (offered_rate(scenario) < cost_load_min) {
        return "under 1 command a second";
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
    const std::vector<Trial> trials = trials_of(scenario, report);
    const Trial* worst = nullptr;
    std::pair<bool, double> worst_rank;  // whether it is broken, and its time
    for (const Trial& trial : trials) {
        // One that the run's end cut short took at least until then.
        const double least = trial.took == never ? report.duration - trial.from : trial.took;
        const std::pair rank{least > trial.limit, trial.took};
        if ((trial.took != never || least > catch_up_promised_s) && (worst == nullptr || rank > worst_rank)) {
            worst = &trial;
            worst_rank = rank;
        }
    }
    if (worst == nullptr) {
        return {name, Judgement::not_judged, "each heal came too near the run's end"};
    }
    const std::string detail = fmt::format("{}: {}, where {} is promised", worst->words,
                                           seconds_text(worst->took), seconds_text(catch_up_promised_s));
    if (worst->took <= catch_up_promised_s) {
        return {name, Judgement::held, detail};
    }
    if (worst_rank.first) {
        return {name, Judgement::broken, detail};
    }
    return {name, Judgement::missed, detail + "; a known issue"};
}

PromiseVerdict cost_verdict(const Scenario& scenario, const RunReport& report) {
    const std::string name = fmt::format("cost at most {}", cost_promised);
    if (!report.cost) {
        return {name, Judgement::not_judged, "no command was delivered everywhere"};
    }
    const std::string figure = fmt::format("{:.3f} transmissions a command and node", *report.cost);
    if (*report.cost <= cost_promised) {
        return {name, Judgement::held, figure};
    }
    if (mean_loss(scenario.radio) > loss_promised) {
        return {name, Judgement::not_judged, figure + "; the bound is for up to 30% loss"};
    }
    if (std::ranges::max(scenario.commands, {}, &OfferedCommand::bytes).bytes > cost_command_bytes_max) {
        return {name, Judgement::not_judged, figure + "; the bound is for commands of up to 220 bytes"};
    }
    if (const auto cause = known_cause_of_high_cost(scenario, report)) {
        return {name, Judgement::missed, fmt::format("{}; a known issue with {}", figure, *cause)};
    }
    return {name, Judgement::broken, figure};
}

}  // namespace emberline
