// Whatever the clocks do, no span calls an older command the later one, and none wedges a gate.
#include <cstdlib>

#include "scenario/provisioning.h"
#include "sim/gate_story.h"

namespace emberline {
namespace {

constexpr std::size_t units = 14;
constexpr std::size_t consoles = 4;
constexpr NodeId gate = node(units);

enum class Site : std::uint8_t { one_radio, two_valleys, slow_radio };

// In two valleys the odd ids stand in the west, and the even ones in the east.
Scenario site_of(Site site, std::uint64_t seed) {
    std::vector<Point> places = grid_of(units);
    if (site == Site::two_valleys) {
        places.clear();
        for (const Point place : grid_of(units / 2)) {
            places.insert(places.end(), {place, {place.x_m + 100, place.y_m}});
        }
    }
    Scenario scenario = field(places, consoles);
    scenario.seed = seed;
    if (site == Site::two_valleys) {
        Random random{Seed{seed}};
        scenario.ip_links = {
            {node(6), node(5), {random.between(10ms, 700ms), random.between(10ms, 700ms)}, 20ms, 2000}};
    }
    return scenario;
}

MeshOptions options_for(Site site, const Scenario& scenario) {
    MeshOptions options;
    options.simulation.configs = provision_run(scenario);
    for (NodeConfig& config : options.simulation.configs) {
        config.radio.slowdown = site == Site::slow_radio ? 64 : 1;
    }
    return options;
}

class Storm {
public:
    Storm(Site site, std::uint64_t seed)
        : scenario_(site_of(site, seed)),
          mesh_(scenario_, options_for(site, scenario_)),
          random_(Seed{seed}) {
        warm_up(mesh_);
    }

    void fault() {
        const NodeId console = any_console();
        std::vector<NodeId> rest = mesh_.nodes();
        std::erase(rest, console);
        switch (random_.below(6)) {
            case 0:
                cut_power(mesh_.nodes());
                break;
            case 1:  // the others lose time, and then leap to its clock
                mesh_.cut(FaultKind::partition, {console});
                cut_power(rest);
                give_for(random_.between(5s, 60s));
                break;
            case 2:
                mesh_.cut(FaultKind::partition, {console});
                give_for(random_.between(1s, 40s));
                mesh_.run_for(random_.chance(0.2) ? 30min : 0min);  // its crystal drifts
                give_for(5s);
                break;
            case 3:
                pause_machine(console);
                break;
            case 4:
                cut_power({console});
                break;
            default:
                mesh_.crash(console);
                mesh_.act(ActionKind::wipe_disk, console);
                mesh_.boot(console);
        }
        mesh_.heal();
        give_for(random_.between(5s, 60s));
    }

    // Some givers are wrong about the future, and their counts go back.
    void give_for(Duration time) {
        for (const TrueTime end = mesh_.now() + time; mesh_.now() < end;) {
            const NodeId console = any_console();
            Submission submission = to_gate(std::to_string(++given_), gate, random_.chance(0.2));
            submission.giver = Giver{static_cast<std::uint16_t>(random_.below(3)), 1'000'000 - given_};
            const Duration wait = random_.chance(0.3) ? random_.between(-5s, 40s) : 0s;
            submission.waited = submission.least_wait = Pace{mesh_.host(console).config().radio}.real(wait);
            if (mesh_.host(console).is_running()) {
                mesh_.submit(console, std::move(submission));
            }
            mesh_.run_for(random_.between(0s, random_.chance(0.5) ? 500ms : 3s));
        }
    }

    void expect_new_commands_to_win() {
        ASSERT_TRUE(makes_progress(mesh_, 5min, {node(1), node(2), node(3), node(4)}));
        mesh_.run_for(30s);
        for (std::size_t console = 1; console <= consoles; ++console) {
            const std::string action = fmt::format("last of {}", console);
            const Mesh::Label label = mesh_.submit(node(console), to_gate(action, gate));
            ASSERT_TRUE(mesh_.run_until(
                [&] {
                    return answer_to(mesh_, label).index.value_or(~LogIndex{}) <= mesh_.delivered_count(gate);
                },
                1min));
            EXPECT_EQ(moves_of(mesh_, gate).back(), action);
            mesh_.run_for(5s);
        }
    }

private:
    NodeId any_console() { return node(1 + random_.below(consoles)); }

    void cut_power(const std::vector<NodeId>& victims) {
        std::ranges::for_each(victims, [&](NodeId unit) { mesh_.crash(unit); });
        give_for(random_.between(0s, 60s));
        std::ranges::for_each(victims, [&](NodeId unit) { mesh_.boot(unit); });
    }

    // Its clock stands, so it knows nothing of the pause until it hears the mesh.
    void pause_machine(NodeId console) {
        const TrueTime began = mesh_.now();
        mesh_.act(ActionKind::pause, console);
        give_for(random_.between(1s, 60s));
        mesh_.hold_clock(console, mesh_.now() - began);
        mesh_.act(ActionKind::resume, console);
    }

    Scenario scenario_;
    Mesh mesh_;
    Random random_;
    std::uint32_t given_ = 0;
};

class SpanStory : public testing::TestWithParam<std::tuple<Site, std::uint64_t>> {};

std::uint64_t first_seed() {
    const char* const chosen = std::getenv("STORY_SEED");  // NOLINT(concurrency-mt-unsafe)
    return chosen != nullptr ? std::stoull(chosen) : 1;
}

INSTANTIATE_TEST_SUITE_P(, SpanStory,
                         testing::Combine(testing::Values(Site::one_radio, Site::two_valleys,
                                                          Site::slow_radio),
                                          testing::Range(first_seed(), first_seed() + 8)));
// In these a command comes just after a pause of its machine.
INSTANTIATE_TEST_SUITE_P(Found, SpanStory,
                         testing::Combine(testing::Values(Site::one_radio), testing::Values(101, 102)));
// A console that was not dropped announces its pause as a later clock, and stamps by that.
INSTANTIATE_TEST_SUITE_P(FalseStep, SpanStory,
                         testing::Combine(testing::Values(Site::slow_radio), testing::Values(123)));

TEST_P(SpanStory, SpansHoldAgainstTrueTimeAndANewCommandWinsAfterAnyFault) {
    Storm storm{std::get<0>(GetParam()), std::get<1>(GetParam())};
    storm.give_for(20s);
    for (int fault = 0; fault < 4; ++fault) {
        storm.fault();
    }
    storm.expect_new_commands_to_win();
}

}  // namespace
}  // namespace emberline
