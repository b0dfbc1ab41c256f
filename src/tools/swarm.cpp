#include "sim/swarm/swarm.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "scenario/scenario.h"
#include "tools/commands.h"

namespace emberline {
namespace {

constexpr std::size_t nodes_max = 3000;
constexpr unsigned threads_max = 1024;

struct Options {
    SwarmOptions swarm{.threads = std::max(1U, std::thread::hardware_concurrency())};
    std::vector<std::string> traits;
    bool trace = false;
};

Traits traits_named(const std::vector<std::string>& names) {
    Traits traits;
    for (std::size_t trait = 0; trait < trait_names.size(); ++trait) {
        if (std::ranges::count(names, trait_names.at(trait)) > 0) {
            traits.add(static_cast<Trait>(trait));
        }
    }
    return traits;
}

std::string replay_command(const Options& options, std::uint64_t seed) {
    const std::optional<std::size_t> nodes = options.swarm.trial.nodes;
    std::string shape = nodes ? fmt::format(" --nodes {}", *nodes) : "";
    for (const std::string& trait : options.traits) {
        shape += " --trait " + trait;
    }
    return fmt::format("emberline swarm --first {} --seeds 1{} --trace", seed, shape);
}

void print_result(const Options& options, const SwarmResult& result, Output& output) {
    const auto [slowest, slowest_seed] = result.slowest_recovery;
    nlohmann::json document{{"seeds", result.seeds},
                            {"reruns", result.reruns},
                            {"delivered", result.delivered},
                            {"simulated_s", to_seconds(result.simulated)},
                            {"slowest_recovery", {{"s", to_seconds(slowest)}, {"seed", slowest_seed}}},
                            {"failures", nlohmann::json::array()}};
    std::string words = "Seeds that reached each rare branch:\n";
    for (std::size_t branch = 0; branch < branch_names.size(); ++branch) {
        document["reached"][branch_names.at(branch)] = result.reached.at(branch);
        words += fmt::format("  {:<20}{:>8}\n", branch_names.at(branch), result.reached.at(branch));
    }
    for (const auto& [seed, failure] : result.failures) {
        document["failures"].push_back(
            {{"seed", seed}, {"failure", failure}, {"replay", replay_command(options, seed)}});
    }
    words += fmt::format(
        "{} commands ordered in {:.1f} simulated hours. The slowest recovery took {:.1f} s (seed {}).\n"
        "{} seeds, {} of them run twice: {} failed.",
        result.delivered, std::chrono::duration<double, std::ratio<3600>>{result.simulated}.count(),
        to_seconds(slowest), slowest_seed, result.seeds, result.reruns, result.failures.size());
    output.result(document, words);
}

ExitCode run(Options options, Output& output) {
    if (!options.traits.empty()) {
        options.swarm.trial.traits = traits_named(options.traits);
    }
    if (options.trace) {
        options.swarm.threads = 1;
        options.swarm.trial.trace = [&output](std::string_view line) { output.note(line); };
    }
    const SwarmResult result = run_swarm(options.swarm, [&](std::uint64_t seed, const SwarmResult& so_far) {
        if (const auto failure = so_far.failures.find(seed); failure != so_far.failures.end()) {
            output.note(fmt::format("seed {} failed: {}\n  replay: {}", seed, failure->second,
                                    replay_command(options, seed)));
        }
        output.progress(static_cast<double>(so_far.seeds) / static_cast<double>(options.swarm.seeds),
                        fmt::format("{} seeds, {} failed", so_far.seeds, so_far.failures.size()));
    });
    print_result(options, result, output);
    return result.failures.empty() ? ExitCode::ok : ExitCode::negative;
}

}  // namespace

void add_swarm_command(Command program) {
    Command command =
        program.subcommand({"swarm", "Search for bugs: each seed draws a field, a load and faults.",
                            "emberline swarm --seeds 1000\nemberline swarm --seeds 4 --nodes 600"});
    auto& options = command.state<Options>();
    constexpr auto seeds_max = static_cast<double>(std::numeric_limits<std::uint32_t>::max());
    command.option("--first", options.swarm.first_seed, "The first seed");
    command.option("--seeds", options.swarm.seeds, "How many seeds to run").between(1, seeds_max);
    command
        .option("--nodes", options.swarm.trial.nodes, "The size of every field; otherwise each draws 1 to 16")
        .between(1, nodes_max);
    command.option("--threads", options.swarm.threads, "How many seeds to run at once")
        .between(1, threads_max);
    command
        .option("--rerun-every", options.swarm.rerun_every,
                "Run every Nth seed twice, and compare all frames")
        .between(1, seeds_max);
    std::vector<std::string> traits(trait_names.begin(), trait_names.end());
    traits.emplace_back("none");
    command
        .option("--trait", options.traits, "Give every seed just these traits; otherwise each draws its own")
        .one_of(traits);
    command.flag("--trace", options.trace, "Tell each seed's story: its faults, views and pauses");
    command.on_run([&options](Output& output) { return run(options, output); });
}

}  // namespace emberline
