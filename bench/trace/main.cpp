// Shows where one run's seconds and frames go, leg by leg.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <ranges>

#include "cli/frame/command.h"
#include "scenario/links.h"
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

// The commands that a column of the tables stands for.
struct Group {
    std::string_view name;
    std::span<const Passage> passages;

    template <class Pick>
    [[nodiscard]] double mean_s(Pick pick) const {
        return to_seconds(
                   std::transform_reduce(passages.begin(), passages.end(), Duration{}, std::plus{}, pick)) /
               static_cast<double>(passages.size());
    }
};

void print_passage(const Group& group, Output& output) {
    nlohmann::json result{{"commands", group.name},
                          {"least_s", group.mean_s([](const Passage& one) { return one.least; })}};
    std::string text =
        fmt::format("\nThe {} commands. The least that this radio needs is {:.2f} s.\n{:12}{:>7}%",
                    group.name, result["least_s"].get<double>(), "nodes", fmt::join(node_percents, "%"));
    for (std::size_t phase = 0; phase < phase_names.size(); ++phase) {
        std::array<double, node_percents.size()> times{};
        for (std::size_t share = 0; share < times.size(); ++share) {
            times.at(share) =
                group.mean_s([&](const Passage& one) { return one.reached.at(phase).at(share); });
        }
        result["reached_s"][std::string{phase_names.at(phase)}] = times;
        text += fmt::format("\n{:12}{:8.2f}", phase_names.at(phase), fmt::join(times, ""));
    }
    std::array<double, wait_names.size()> waits{};
    for (std::size_t wait = 0; wait < waits.size(); ++wait) {
        waits.at(wait) = group.mean_s([&](const Passage& one) { return one.waits.at(wait); });
        result["waits_s"][std::string{wait_names.at(wait)}] = waits.at(wait);
    }
    output.result(result, fmt::format("{}\n{:12}{:>8}\n{:12}{:8.2f}", text, "waiting for",
                                      fmt::join(wait_names, ""), "first 90%", fmt::join(waits, "")));
}

void print_last_nodes(const Scenario& scenario, const Group& group, Output& output) {
    std::array<double, wait_names.size()> shares{};
    std::map<std::size_t, double> by_node;
    for (const Passage& passage : group.passages) {
        const double share = 100 / static_cast<double>(group.passages.size());
        shares.at(static_cast<std::size_t>(passage.last_wait)) += share;
        by_node[passage.last_node] += share;
    }
    const auto [node, share] =
        *std::ranges::max_element(by_node, {}, [](const auto& item) { return item.second; });
    const auto id = static_cast<unsigned>(scenario.nodes[node].id);
    const auto neighbours = std::ranges::count_if(link_spells(scenario), [node](const LinkSpell& link) {
        return link.receiver == node && link.spell.contains({});
    });
    output.result(
        {{"commands", group.name}, {"last_waits_percent", shares}, {"most_often_last", id}},
        fmt::format("{:12}{:7.0f}%\n{} nodes were last: most often, at {:.0f}%, node {} with {} neighbours.",
                    "the last", fmt::join(shares, "%"), by_node.size(), share, id, neighbours));
}

void print_passages(const Scenario& scenario, const Trace& trace, Output& output) {
    std::vector<Passage> passages = trace.passages;
    std::ranges::sort(passages, {}, &Passage::everywhere);
    const std::size_t count = passages.size();
    const std::span all{passages};
    for (const Group& group : {Group{"middle half of", all.subspan(count / 4, count - count / 4 * 2)},
                               Group{"slowest 1% of", all.last(count / 100 + 1)}}) {
        print_passage(group, output);
        print_last_nodes(scenario, group, output);
    }
    const RadioUse& radio = trace.radio;
    output.result(
        {{"sending", radio.sending}, {"sending_max", radio.sending_max}, {"receiving", radio.receiving}},
        fmt::format("\nRadios sent {:.1f}% of the time, the busiest {:.1f}%, and received {:.1f}%.",
                    100 * radio.sending, 100 * radio.sending_max, 100 * radio.receiving));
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
    print_passages(scenario, trace, output);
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
