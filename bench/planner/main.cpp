// Plans a scenario's slots from what its nodes could survey, and rates the plan on the true radio.
#include <fmt/format.h>

#include <cmath>
#include <ctime>
#include <nlohmann/json.hpp>
#include <utility>

#include "cli/frame/command.h"
#include "core/transport/plan/planner.h"
#include "radio/propagation.h"
#include "scenario/geometry.h"

namespace emberline {
namespace {

constexpr double signal_error_db = 0.7;  // of the mean of eight readings

using Arrivals = std::vector<std::vector<Arrival>>;  // by sender

std::vector<SurveyedNode> survey_of(const Scenario& scenario, const Arrivals& arrivals) {
    std::vector<SurveyedNode> survey;
    for (const ScenarioNode& node : scenario.nodes) {
        survey.push_back({.id = node.id, .is_console = node.role == Role::console});
    }
    Random random{Seed{scenario.seed}};
    for (std::size_t sender = 0; sender < arrivals.size(); ++sender) {
        for (const Arrival& arrival : arrivals[sender]) {
            const double error_db = scenario.radio.model == RadioModel::sinr ? signal_error_db : 0;
            if (arrival.power >= FieldModel::capture) {
                survey[arrival.station].links.push_back(
                    {survey[sender].id, static_cast<float>(10 * std::log10(arrival.power) +
                                                           error_db * standard_normal(random))});
            }
        }
    }
    return survey;
}

// The model's nodes and links, with every gain as it truly is.
FieldModel with_true_gains(FieldModel field, const Arrivals& arrivals) {
    field.doubt = 0;
    for (int sender = 0; sender < field.size(); ++sender) {
        FieldModel::Node& node = field.nodes[sender];
        node.din = 1;
        const auto guessed = std::exchange(node.paths, {});
        for (const Arrival& arrival : arrivals[sender]) {
            const auto to = static_cast<int>(arrival.station);
            const auto path = std::ranges::find(guessed, to, &FieldModel::Path::to);
            const int link = path == guessed.end() ? FieldModel::no_link : path->link;
            node.paths.push_back({to, arrival.power, link});
            if (link != FieldModel::no_link) {
                field.links[link].gain = arrival.power;
                field.links[link].delivery = usual_delivery;
            }
        }
    }
    for (FieldModel::Node& node : field.nodes) {
        std::ranges::stable_sort(node.links_in, std::greater{},
                                 [&](int link) { return field.links[link].gain; });
    }
    return field;
}

ExitCode run(const std::vector<std::string>& paths, Output& output) {
    for (const std::string& path : paths) {
        const Scenario scenario = load_scenario(path);
        Propagation propagation{scenario};
        Arrivals arrivals(scenario.nodes.size());
        for (Station sender = 0; sender < arrivals.size(); ++sender) {
            propagation.spread(sender, TrueTime{}, arrivals[sender]);
        }
        const std::clock_t started = std::clock();
        const FieldModel field = model_field(survey_of(scenario, arrivals));
        const SlotPlan plan = plan_slots(field);
        const double cpu_s = static_cast<double>(std::clock() - started) / CLOCKS_PER_SEC;
        const Rating truth = rate_schedule(with_true_gains(field, arrivals), plan.slots);
        output.result(
            {{"scenario", scenario.name},
             {"planned_rate", plan.rating.rate},
             {"true_rate", truth.rate},
             {"true_usual_rate", truth.usual_rate},
             {"work", plan.work},
             {"cpu_s", cpu_s}},
            fmt::format("{}: planned {:.1f} (usual {:.1f}, {} behind), truly {:.1f} (usual {:.1f}, {} "
                        "behind); {} unserved, exponent {:.1f}; {} million steps in {:.1f} s",
                        scenario.name, plan.rating.rate, plan.rating.usual_rate, plan.rating.behind.size(),
                        truth.rate, truth.usual_rate, truth.behind.size(), truth.unserved.size(),
                        field.path_loss_exponent, plan.work / 1'000'000, cpu_s));
    }
    return ExitCode::ok;
}

void add_options(Command program) {
    auto& paths = program.state<std::vector<std::string>>();
    program.option("SCENARIO", paths, "Scenario files or folders").required();
    program.on_run([&paths](Output& output) { return run(paths, output); });
}

}  // namespace
}  // namespace emberline

int main(int argc, char** argv) {
    return emberline::run_program(
        {.name = "emberline-planner",
         .summary = "Plans each scenario's slots, and rates them on its true radio.",
         .example = "emberline-planner scenarios/small"},
        emberline::add_options, argc, argv);
}
