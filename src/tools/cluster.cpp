#include "cluster/cluster.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "airlink/link/messages.h"
#include "cluster/up.h"
#include "medium/medium_server.h"
#include "medium/trace.h"
#include "tools/commands.h"
#include "tools/print_report.h"

namespace emberline {

namespace {

using namespace cluster;

struct Options {
    std::filesystem::path scenario;
    LocalOptions local;
    ShareOptions share;
    UpOptions up;
    std::vector<std::filesystem::path> trace_folders;
    bool frames = false;
};

using ScenarioAction = std::function<ExitCode(const Scenario&, const Observer&, Output&)>;

void on_scenario(Command command, Options& options, ScenarioAction action) {
    command.on_run([&options, action = std::move(action)](Output& output) {
        const Observer observer{
            .progress = [&](double fraction, std::string_view words) { output.progress(fraction, words); },
            .note = [&](std::string_view words) { output.note(words); }};
        try {
            return action(load_scenario(options.scenario), observer, output);
        } catch (const Interrupted&) {
            throw CommandFailure{ExitCode::interrupted, "interrupted; every process has been ended"};
        }
    });
}

Options& add_scenario(Command command) {
    auto& options = command.state<Options>();
    command.option("SCENARIO", options.scenario, "A scenario's TOML file, or its folder").required();
    return options;
}

void add_local_options(Command command, LocalOptions& local) {
    command.option("--speed", local.speed, "The most mesh seconds to a real second")
        .between(airlink::speed_min, airlink::speed_max);
    command.flag("--keep", local.keep, "Leave the nodes' folders and logs in the --out folder");
}

ExitCode print_run(Output& output, const MergedRun& run) {
    std::set<NodeId> struck;
    for (const Fault& outage : run.outages) {
        struck.insert(outage.nodes.begin(), outage.nodes.end());
    }
    if (!struck.empty()) {
        output.note(
            fmt::format("{} of the nodes had outages that the scenario had not planned, from t = {:.1f} s. "
                        "The record's scenario lists them as faults.",
                        struck.size(), to_seconds(run.outages.front().at)));
    }
    return print_report(output, run.report);
}

void add_run(Command parent) {
    Command command = parent.subcommand({"run", "Play a scenario on this machine, and judge it.",
                                         "emberline cluster run scenarios/demo --out out/demo"});
    Options& options = add_scenario(command);
    command.option("--out", options.local.folder, "The folder for the run's record").required();
    command.flag("--frames", options.frames, "Also write frames.csv");
    add_local_options(command, options.local);
    on_scenario(command, options,
                [&options](const Scenario& scenario, const Observer& observer, Output& output) {
                    return print_run(output, run_here(scenario, options.local, options.frames, observer));
                });
}

void announce(Output& output, const MeshAccess& access) {
    const std::string page = fmt::format("{}/#token={}", access.page.url, access.page.token);
    const std::string addresses = printable(access.address_file.string());
    output.result({{"addresses", addresses},
                   {"page", page},
                   {"url", access.page.url},
                   {"token", access.page.token},
                   {"medium", access.medium.host_and_port},
                   {"medium_key", printable(access.medium.key_file.string())}},
                  fmt::format("The nodes are up, and Ctrl-C ends them.\n"
                              "  the map:   {0}\n"
                              "  addresses: {1}\n"
                              "  try:       emberline send --cluster {1} 'close gate 7'",
                              page, addresses));
}

void add_up(Command parent) {
    Command command = parent.subcommand({"up", "Keep a mesh running, with a live map, until Ctrl-C.",
                                         "emberline cluster up scenarios/small --out out/mesh"});
    Options& options = add_scenario(command);
    UpOptions& up = options.up;
    command.option("--out", up.local.folder, "The folder for addresses.csv and the nodes' folders")
        .required();
    command.option("--listen", up.page_listen, "The map's address; port 0 takes any free one")
        .value_name("HOST:PORT");
    command.flag("--load", up.load, "Also submit the scenario's commands");
    add_local_options(command, up.local);
    on_scenario(command, options, [&up](const Scenario& scenario, const Observer& observer, Output& output) {
        try {
            keep_up(scenario, up, observer, [&](const MeshAccess& access) { announce(output, access); });
        } catch (const Interrupted&) {
            output.note("every process has been ended");
        }
        return ExitCode::ok;
    });
}

void add_share(Command parent) {
    Command command = parent.subcommand({"share", "Play one machine's share of a scenario.",
                                         "emberline cluster share scenarios/demo --number 2 --of 4 --medium "
                                         "HOST:7500 --medium-key medium.key "
                                         "--data data --out share-2"});
    Options& options = add_scenario(command);
    ShareOptions& share = options.share;
    command.option("--number", share.number, "This machine's share, from 1")
        .required()
        .between(1, airlink::cluster_nodes_max);
    command.option("--of", share.shares, "How many shares there are")
        .required()
        .between(1, airlink::cluster_nodes_max);
    command.option("--medium", share.medium.host_and_port, "The medium's address")
        .required()
        .value_name("HOST:PORT");
    command.option("--medium-key", share.medium.key_file, "A copy of the medium's key file").required();
    command.option("--data", share.data_folder, "The folder for the nodes' own folders").required();
    command.option("--out", share.trace_folder, "The folder for this share's trace").required();
    on_scenario(command, options,
                [&share](const Scenario& scenario, const Observer& observer, Output& output) {
                    run_share(scenario, share, observer);
                    output.result({{"share", share.number}, {"ended_s", to_seconds(scenario.duration)}},
                                  fmt::format("The run has ended. This share's trace is in {}.",
                                              printable(share.trace_folder.string())));
                    return ExitCode::ok;
                });
}

void add_merge(Command parent) {
    Command command =
        parent.subcommand({"merge", "Join the traces of a run on many machines, and judge it.",
                           "emberline cluster merge scenarios/demo medium share-1 share-2 --out out/demo"});
    Options& options = add_scenario(command);
    command.option("TRACES", options.trace_folders, "The --out folders of the medium and of every share")
        .required();
    command.option("--out", options.local.folder, "The folder for the run's record").required();
    command.flag("--frames", options.frames, "Also write frames.csv; the medium must have had --frames");
    on_scenario(command, options, [&options](const Scenario& scenario, const Observer&, Output& output) {
        std::vector<std::filesystem::path> traces = options.trace_folders;
        for (std::filesystem::path& trace : traces) {
            trace /= trace_file_name;
        }
        return print_run(output, merge_traces(scenario, traces,
                                              {.folder = options.local.folder, .frames = options.frames}));
    });
}

}  // namespace

void add_cluster_command(Command program) {
    Command command = program.subcommand({"cluster", "Run a mesh as real processes, one for each node.",
                                          "emberline cluster run scenarios/demo --out out/demo"});
    add_run(command);
    add_up(command);
    add_share(command);
    add_merge(command);
}

}  // namespace emberline
