#include <cstdlib>
#include <nlohmann/json.hpp>

#include "airlink/link/messages.h"
#include "medium/medium_server.h"
#include "tools/commands.h"

namespace emberline {

using namespace airlink;

namespace {

struct Options {
    std::filesystem::path scenario;
    MediumOptions medium;
};

void show_progress(Output& output, const Scenario& scenario, const MediumOptions& options,
                   const MediumProgress& progress) {
    std::string words =
        progress.running
            ? fmt::format("t = {:.0f} s, {}, {} of {} nodes, {} frames", to_seconds(progress.now),
                          speed_in_words(progress.speed, options.speed), progress.nodes_present,
                          scenario.nodes.size(), progress.frames)
            : fmt::format("waiting for shares: {} of {} have joined", progress.runners_present,
                          options.runners);
    if (progress.datagrams_rejected > 0) {
        words += fmt::format(", {} datagrams not under this key", progress.datagrams_rejected);
    }
    if (progress.sends_refused > 0) {
        words += fmt::format(", {} sends against the radio's rules", progress.sends_refused);
    }
    output.progress(scenario_fraction(scenario, progress.now), words);
}

ExitCode run(const Options& options, Output& output) {
    const Scenario scenario = load_scenario(options.scenario);
    const MediumObserver observer{
        .on_listening =
            [&](const std::string& address) {
                output.result({{"listening", address}}, fmt::format("The medium listens on {}.", address));
            },
        .on_progress =
            [&](const MediumProgress& now) { show_progress(output, scenario, options.medium, now); }};
    const MediumProgress end = serve_medium(scenario, options.medium, observer);
    output.result(
        {{"ended_s", to_seconds(end.now)}, {"sends_refused", end.sends_refused}},
        fmt::format("The run has ended. Its trace is in {}.", printable(options.medium.folder.string())));
    return ExitCode::ok;
}

}  // namespace

void add_medium_command(Command program) {
    Command command =
        program.subcommand({"medium", "Stand in for the radios of node processes, and keep their time.",
                            "emberline medium scenarios/small --key medium.key"});
    auto& options = command.state<Options>();
    MediumOptions& medium = options.medium;
    command.option("SCENARIO", options.scenario, "Gives the field, the radio and the faults").required();
    command.option("--key", medium.key_file, "The secret that admits nodes; written if it is missing")
        .required();
    command.option("--listen", medium.listen, "The UDP address; port 0 takes any free one")
        .value_name("HOST:PORT");
    const Option out = command.option(
        "--out", medium.folder, "Keep a trace here for `cluster merge`, and stop at the scenario's end");
    command.flag("--frames", medium.frames, "Also trace who received each frame").needs(out);
    command.option("--shares", medium.runners, "Start time once this many `cluster share` have joined")
        .between(0, cluster_nodes_max);
    command.option("--speed", medium.speed, "The most mesh seconds to a real second")
        .between(speed_min, speed_max);
    // For tests: it keeps a busy host from adding faults of its own. It is off elsewhere, since a node that
    // is cut off from the medium, or hangs, would stop everyone's time. See journal/steady-tests.md.
    // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing sets it
    medium.patient = std::getenv("EMBERLINE_PATIENT_MEDIUM") != nullptr;
    command.on_run([&options](Output& output) { return run(options, output); });
}

}  // namespace emberline
