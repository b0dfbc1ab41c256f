// Plays many scenarios, and warms each field only once.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "cli/frame/command.h"
#include "core/base/require.h"
#include "sim/shared_warm_up.h"
#include <fstream>
#include "core/probe.h"

namespace emberline {
namespace {

struct Options {
    std::vector<std::string> scenarios;
    std::filesystem::path out;
    bool deliveries = false;
    std::size_t jobs = std::max(1U, std::thread::hardware_concurrency());
};

ExitCode finish_case(WarmField& field, const Scenario& scenario, const Options& options, Output& output) {
    std::ifstream knobs(options.out / (scenario.name + ".knobs"));
    for (std::string word; knobs >> word;) {
        const auto at = word.find('=');
        setenv(("K_" + word.substr(0, at)).c_str(), word.substr(at + 1).c_str(), 1);
    }
    ++knob_generation; probe::on=true;
    try {
        const RecordedRun run =
            field.finish(scenario, {.folder = options.out / scenario.name, .deliveries = options.deliveries});
        probe::dump(options.out / (scenario.name + ".legs"));
        if (run.failure) {
            throw BrokenInvariant(*run.failure);
        }
        const bool passed = !run.report.failed();
        output.result({{"scenario", scenario.name}, {"passed", passed}},
                      fmt::format("{}: {}", scenario.name, passed ? "passed" : "FAILED"));
        return passed ? ExitCode::ok : ExitCode::negative;
    } catch (const std::exception& error) {
        output.error(scenario.name, error.what());
        return ExitCode::failed;
    }
}

ExitCode run(const Options& options, Output& output) {
    std::vector<Scenario> cases;
    std::set<std::string> names;
    for (const std::string& path : options.scenarios) {
        if (!names.insert(cases.emplace_back(load_scenario(path)).name).second) {
            throw InputError(fmt::format("two scenarios are called {}", cases.back().name));
        }
    }
    return static_cast<ExitCode>(
        play_cases(cases, make_transport, options.jobs, [&](WarmField& field, const Scenario& scenario) {
            return static_cast<int>(finish_case(field, scenario, options, output));
        }));
}

void add_options(Command program) {
    constexpr int jobs_max = 1024;
    auto& options = program.state<Options>();
    program.option("SCENARIO", options.scenarios, "Scenario files or folders").required();
    program.option("--out", options.out, "Each record goes into a folder here").value_name("DIR").required();
    program.flag("--deliveries", options.deliveries, "Also write deliveries.csv");
    program.option("--jobs", options.jobs, "So many cases at once").between(1, jobs_max);
    program.on_run([&options](Output& output) { return run(options, output); });
}

}  // namespace
}  // namespace emberline

int main(int argc, char** argv) {
    return emberline::run_program(
        {.name = "emberline-cases",
         .summary = "Plays scenarios as `emberline sim` does. Those with one field and seed share a warm-up.",
         .example = "emberline-cases scenarios/small scenarios/small-faults --out out/cases"},
        emberline::add_options, argc, argv);
}
