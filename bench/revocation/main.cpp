// Plays a scenario twice, once with a console and a voter revoked in the middle of it, and compares the two.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/frame/command.h"
#include "sim/simulated_register.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr Duration step = 100ms;
constexpr Duration cut_lead = 10s;
constexpr Duration aftermath = 10s;
constexpr Duration patience = 120s;

struct Options {
    std::filesystem::path scenario;
    double at_s = 30;
    std::optional<double> rate;
    std::size_t away = 0;
};

// Times count from the moment at which a console is given the order.
struct Figures {
    std::optional<Duration> in_force;  // at every remaining node
    std::optional<Duration> first_switch;
    std::optional<Duration> last_switch;
    std::optional<Duration> rejoined;  // from the return of the nodes that were away, until all have the key
    Duration span{};                   // of the figures below: until 10 s after the first switch
    Duration stall{};                  // commands waited, and no node delivered a new one
    std::vector<Duration> everywhere;  // of the commands since, rising
    std::size_t lost = 0;              // of those: not at every remaining node in the end
    std::uint64_t frames = 0;
};

// The last console falls silent when it is stolen, in both runs.
Scenario scenario_of(const Options& options, NodeId& stolen) {
    Scenario scenario = load_scenario(options.scenario);
    for (const ScenarioNode& node : scenario.nodes) {
        stolen = node.role == Role::console ? node.id : stolen;
    }
    std::vector<OfferedCommand>& commands = scenario.commands;
    if (options.rate && commands.size() > 1) {
        const double pace =
            static_cast<double>(commands.size()) / to_seconds(commands.back().at) / *options.rate;
        for (OfferedCommand& command : commands) {
            command.at = from_seconds(to_seconds(command.at) * pace);
        }
    }
    NodeId other = no_node;
    for (OfferedCommand& command : commands) {
        other = command.console == stolen ? other : command.console;
        command.console =
            command.at > from_seconds(options.at_s) - 5s && other != no_node ? other : command.console;
    }
    return scenario;
}

// The relays nearest to the field's corner.
std::vector<NodeId> corner_of(const Scenario& scenario, std::size_t count) {
    std::vector<ScenarioNode> relays = scenario.nodes;
    std::erase_if(relays, [](const ScenarioNode& node) { return node.role != Role::relay; });
    std::ranges::sort(relays, {}, [](const ScenarioNode& node) { return node.place.x_m + node.place.y_m; });
    std::vector<NodeId> corner;
    std::ranges::transform(std::span{relays}.first(std::min(count, relays.size())),
                           std::back_inserter(corner), &ScenarioNode::id);
    return corner;
}

class Run {
public:
    // Given the span of a run with the revocation, it plays the same span without.
    Run(const Options& options, const Scenario& scenario, NodeId stolen, std::optional<Duration> span)
        : mesh_(scenario),
          office_(scenario, mesh_),
          at_(from_seconds(options.at_s)),
          remaining_(mesh_.nodes()) {
        mesh_.run_for(at_ - cut_lead - mesh_.now());
        const NodeId carrier = scenario.commands.back().console;
        std::vector<NodeId> away = corner_of(scenario, options.away);
        if (!away.empty()) {
            mesh_.cut(FaultKind::partition, away);
        }
        mesh_.run_for(cut_lead);
        const std::vector<NodeId> voters = mesh_.status(carrier).voters;
        const std::vector<NodeId> out{stolen, voters.front() == carrier ? voters.back() : voters.front()};
        std::erase_if(remaining_, [&](NodeId node) {
            // Consoles drive through that corner.
            const bool may_stray = !away.empty() && mesh_.host(node).config().role == Role::console;
            return may_stray || std::ranges::count(out, node) + std::ranges::count(away, node) > 0;
        });
        if (!span) {
            office_.sign({.revoked = out});
            office_.hand_to(carrier);
        }
        watch_change(span, scenario.commands.back().at);
        mesh_.heal();
        std::erase_if(away, [&](NodeId node) { return node == out.back(); });
        watch_return(away, !span);
    }

    [[nodiscard]] const Figures& figures() const { return figures_; }

private:
    void watch_change(std::optional<Duration> span, TrueTime load_ends) {
        mesh_.on_air = [this](const AirRecord&) { ++figures_.frames; };
        for (TrueTime news = at_; mesh_.now() < (span ? at_ + *span : load_ends);) {
            mesh_.run_for(step);
            watch_keys();
            span = figures_.first_switch ? *figures_.first_switch + aftermath : span;
            note_submissions();
            news = watch_commands() ? mesh_.now() : news;
            figures_.stall = std::max(figures_.stall, mesh_.now() - news);
        }
        figures_.span = mesh_.now() - at_;
        mesh_.on_air = nullptr;
    }

    void watch_return(const std::vector<NodeId>& away, bool has_revoked) {
        const TrueTime healed = mesh_.now();
        const auto is_back = [&](NodeId node) { return !has_revoked || office_.has_taken_effect(node); };
        while ((!unspread_.empty() || !figures_.rejoined) && mesh_.now() < healed + patience) {
            if (!figures_.rejoined && std::ranges::all_of(away, is_back)) {
                figures_.rejoined = mesh_.now() - healed;
            }
            mesh_.run_for(step);
            watch_commands();
        }
        figures_.lost = unspread_.size();
        std::ranges::sort(figures_.everywhere);
    }

    void watch_keys() {
        if (office_.history().orders.empty() || figures_.last_switch) {
            return;
        }
        std::size_t in_force = 0;
        std::size_t switched = 0;
        for (const NodeId node : remaining_) {
            const RevocationStatus status = mesh_.status(node).revocation;
            in_force += status.orders;
            switched += status.key;
        }
        const auto note = [&](std::optional<Duration>& figure, bool reached) {
            figure = figure || !reached ? figure : mesh_.now() - at_;
        };
        note(figures_.in_force, in_force == remaining_.size());
        note(figures_.first_switch, switched > 0);
        note(figures_.last_switch, switched == remaining_.size());
    }

    void note_submissions() {
        for (auto next = mesh_.submitted().lower_bound(submitted_); next != mesh_.submitted().end(); ++next) {
            submitted_ = next->first + 1;
            if (next->second.at > at_) {
                unspread_[next->second.digest] = next->second.at;
                unordered_.insert(next->second.digest);
            }
        }
    }

    // Whether a command was delivered for the first time, or none waits for that. Orders do not count.
    bool watch_commands() {
        const auto& log = mesh_.host(remaining_.front()).agreement().log();
        bool has_news = false;
        for (; ordered_ < log.size(); ++ordered_) {
            has_news = unordered_.erase(log[ordered_].digest) > 0 || has_news;
        }
        const NodeId last =
            std::ranges::min(remaining_, {}, [&](NodeId node) { return mesh_.delivered_count(node); });
        for (; spread_ < mesh_.delivered_count(last); ++spread_) {
            if (const auto command = unspread_.extract(log[spread_].digest)) {
                figures_.everywhere.push_back(mesh_.now() - command.mapped());
            }
        }
        return has_news || unordered_.empty();
    }

    Mesh mesh_;
    SimulatedRegister office_;
    TrueTime at_;
    std::vector<NodeId> remaining_;
    Figures figures_;
    Mesh::Label submitted_ = 0;
    LogIndex ordered_ = 0;
    LogIndex spread_ = 0;
    std::set<Digest> unordered_;
    std::map<Digest, TrueTime> unspread_;
};

double seconds_of(std::optional<Duration> time) {
    return time ? to_seconds(*time) : std::numeric_limits<double>::infinity();
}

double slowest_of(const Figures& figures) {
    return seconds_of(figures.everywhere.empty() ? std::nullopt : std::optional{figures.everywhere.back()});
}

ExitCode measure(const Options& options, Output& output) {
    NodeId stolen{};
    const Scenario scenario = scenario_of(options, stolen);
    if (scenario.commands.empty() || scenario.commands.back().at < from_seconds(options.at_s)) {
        throw InputError("the scenario has no commands after --at");
    }
    const Figures with = Run{options, scenario, stolen, std::nullopt}.figures();
    const Figures usual = Run{options, scenario, stolen, with.span}.figures();
    const double frames = (static_cast<double>(with.frames) - static_cast<double>(usual.frames)) /
                          static_cast<double>(scenario.nodes.size());
    output.result(
        {{"in_force_s", seconds_of(with.in_force)},
         {"first_switch_s", seconds_of(with.first_switch)},
         {"last_switch_s", seconds_of(with.last_switch)},
         {"stall_s", to_seconds(with.stall)},
         {"usual_stall_s", to_seconds(usual.stall)},
         {"slowest_s", slowest_of(with)},
         {"usual_slowest_s", slowest_of(usual)},
         {"lost", with.lost},
         {"rejoined_s", seconds_of(with.rejoined)},
         {"frames_a_node", frames}},
        fmt::format("In force after {:.1f} s, key changed from {:.1f} to {:.1f} s; longest stall {:.1f} s "
                    "(usually {:.1f}), slowest command {:.1f} s (usually {:.1f}), {} lost; {:.0f} more "
                    "frames a node.",
                    seconds_of(with.in_force), seconds_of(with.first_switch), seconds_of(with.last_switch),
                    to_seconds(with.stall), to_seconds(usual.stall), slowest_of(with), slowest_of(usual),
                    with.lost, frames) +
            (options.away == 0 ? ""
                               : fmt::format(" Those away had the key {:.1f} s after their return.",
                                             seconds_of(with.rejoined))));
    return with.last_switch && with.rejoined && with.lost == 0 && with.stall <= 5s ? ExitCode::ok
                                                                                   : ExitCode::negative;
}

void add_commands(Command program) {
    auto& options = program.state<Options>();
    Command runner =
        program.subcommand({"run", "Exits with 1 if a command is lost, or the order stalls for over 5 s.",
                            "emberline-revocation run out/bench/steady-30 --rate 25"});
    runner.option("SCENARIO", options.scenario, "One with a steady load and no faults").required();
    runner.option("--at", options.at_s, "When the order is given").value_name("SECONDS");
    runner.option("--rate", options.rate, "Commands a second, in place of the scenario's")
        .between(0.01, 1000);
    runner.option("--away", options.away, "So many relays in a corner are cut off until the key has changed");
    runner.on_run([&options](Output& output) { return measure(options, output); });
}

}  // namespace
}  // namespace emberline

int main(int argc, char** argv) {
    return emberline::run_program(
        {.name = "emberline-revocation",
         .summary = "Measures what revoking a console and a voter costs a simulated mesh.",
         .example = "emberline-revocation run scenarios/demo"},
        emberline::add_commands, argc, argv);
}
