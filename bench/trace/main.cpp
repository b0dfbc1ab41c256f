// Shows where one run's seconds and frames go, leg by leg.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <ranges>

#include "cli/frame/command.h"
#include "trace/legs.h"

namespace emberline {
namespace {

struct Options {
    std::filesystem::path scenario;
    std::optional<std::uint64_t> seed;
    std::size_t slowest = 10;
};

double percentile_s(std::vector<Duration> times, std::size_t percent) {
    std::ranges::sort(times);
    return times.empty() ? 0 : to_seconds(times[(times.size() * percent - 1) / 100]);
}

void print_leg(std::string_view name, LegAccount leg, std::size_t commands, Output& output) {
    const double median = percentile_s(leg.times, 50);
    const double p99 = percentile_s(leg.times, 99);
    nlohmann::json frames;
    for (std::size_t purpose = 0; purpose < leg.frames.size(); ++purpose) {
        leg.frames.at(purpose) /= static_cast<double>(commands);
        frames[std::string{purpose_names.at(purpose)}] = leg.frames.at(purpose);
    }
    output.result({{"leg", name}, {"p50_s", median}, {"p99_s", p99}, {"frames", frames}},
                  fmt::format("{:12}{:8.2f}{:8.2f}{:8.1f}{:8.1f}", name, median, p99,
                              std::reduce(leg.frames.begin(), leg.frames.end()), fmt::join(leg.frames, "")));
}

void print_slowest(const Scenario& scenario, const Trace& trace, std::size_t count, Output& output) {
    struct Way {
        std::size_t command = 0;
        std::vector<double> legs_s;
    };
    std::multimap<double, Way, std::greater<>> ways;
    for (std::size_t place = 0; place < trace.commands.size(); ++place) {
        Way way{trace.commands[place]};
        for (const LegAccount& leg : trace.legs) {
            way.legs_s.push_back(to_seconds(leg.times[place]));
        }
        ways.emplace(std::reduce(way.legs_s.begin(), way.legs_s.begin() + static_cast<int>(Leg::receipts)),
                     way);
    }
    output.note(fmt::format("\nThe slowest to be everywhere, in seconds\n command console submitted{:>11}",
                            fmt::join(leg_names, "")));
    for (const auto& [everywhere_s, way] : ways) {
        if (count-- == 0) {
            break;
        }
        const OfferedCommand& offer = scenario.commands[way.command];
        output.result(
            {{"command", way.command + 1}, {"everywhere_s", everywhere_s}, {"legs_s", way.legs_s}},
            fmt::format("{:8}{:8}{:10.2f}{:11.2f}", way.command + 1, static_cast<unsigned>(offer.console),
                        to_seconds(offer.at), fmt::join(way.legs_s, "")));
    }
}

ExitCode run(const Options& options, Output& output) {
    Scenario scenario = load_scenario(options.scenario);
    scenario.seed = options.seed.value_or(scenario.seed);
    const Trace trace = trace_legs(scenario);
    output.note(
        fmt::format("{} of {} commands were delivered.", trace.commands.size(), scenario.commands.size()));
    if (trace.commands.empty()) {
        return ExitCode::negative;
    }
    output.note(
        fmt::format("\nSeconds, and frames for each command\nleg              p50     p99  frames{:>8}",
                    fmt::join(purpose_names, "")));
    for (std::size_t leg = 0; leg < leg_names.size(); ++leg) {
        print_leg(leg_names.at(leg), trace.legs.at(leg), trace.commands.size(), output);
    }
    print_leg("idle", {.frames = trace.idle_frames}, trace.commands.size(), output);
    print_slowest(scenario, trace, options.slowest, output);
    return ExitCode::ok;
}

void add_options(Command program) {
    auto& options = program.state<Options>();
    program.option("SCENARIO", options.scenario, "A scenario's TOML file, or its folder").required();
    program.option("--seed", options.seed, "Use this seed in place of the scenario's");
    program.option("--slowest", options.slowest, "List the legs of so many commands");
    program.on_run([&options](Output& output) { return run(options, output); });
}

}  // namespace
}  // namespace emberline

int main(int argc, char** argv) {
    return emberline::run_program({.name = "emberline-trace",
                                   .summary = "Shows where one run's seconds and frames go, leg by leg.",
                                   .example = "emberline-trace scenarios/demo"},
                                  emberline::add_options, argc, argv);
}
