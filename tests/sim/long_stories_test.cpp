// Outages and absences that outlast every buffer and counter.
#include "scenario/provisioning.h"
#include "sim/stories.h"
#include "sim/swarm/draw.h"

namespace emberline {
namespace {

constexpr std::size_t many_consoles = 32;

// Its text is unlike any other's, and it expires as commands do by default.
void submit_routine(Mesh& mesh, NodeId console, std::size_t bytes = 200) {
    std::string text = "siren " + std::to_string(mesh.submitted().size());
    text.resize(bytes, '.');
    mesh.submit(console, Submission{.payload = Bytes(text.begin(), text.end())});
}

double seconds_to_accept_an_urgent_command(Mesh& mesh) {
    const Mesh::Label urgent = mesh.submit(node(1), {.payload = {1}, .expiry = std::nullopt, .urgent = true});
    return seconds_until(mesh, [&] { return mesh.submitted().at(urgent).accepted_at.has_value(); });
}

// Five, and relays where the voters include that many.
std::vector<NodeId> crash_most_voters(Mesh& mesh) {
    std::vector<NodeId> voters = mesh.status(node(1)).voters;
    std::ranges::sort(voters, std::greater{});
    voters.resize(5);
    std::ranges::for_each(voters, [&](NodeId voter) { mesh.crash(voter); });
    return voters;
}

SEEDED_STORY(LongStory, TheOrderResumesWithinAMinuteOfAnHourWithoutVotersWhile32ConsolesSent) {
    std::vector<Point> places = grid_of(49);
    Random random{Seed{1}};
    shuffle(random, places);
    Mesh mesh{field(places, many_consoles)};
    warm_up(mesh);
    const std::vector<NodeId> away = crash_most_voters(mesh);
    for (std::size_t turn = 0; mesh.now() < 1h; ++turn, mesh.run_for(250ms)) {
        if (const NodeId console = node(1 + turn % many_consoles); mesh.host(console).is_up()) {
            submit_routine(mesh, console);
        }
    }
    std::ranges::for_each(away, [&](NodeId voter) { mesh.boot(voter); });
    figure("accepted_s", seconds_to_accept_an_urgent_command(mesh));
    EXPECT_TRUE(makes_progress(mesh, 60s));
}

SEEDED_STORY(LongStory, TheOrderResumesAfterEachOf32ConsolesHasStampedAllItMayOnAnIslandOfItsOwn) {
    std::vector<Point> places = grid_of(2 * many_consoles);
    for (std::size_t pair = 0; pair < many_consoles; ++pair) {
        places[pair] = grid_of(2 * many_consoles)[2 * pair];
        places[many_consoles + pair] = grid_of(2 * many_consoles)[2 * pair + 1];
    }
    Mesh mesh{field(places, many_consoles)};
    warm_up(mesh);
    for (std::size_t console = 1; console <= many_consoles; ++console) {
        mesh.cut(FaultKind::partition, {node(console), node(many_consoles + console)});
        for (std::size_t left = Caps{}.unaccepted_fragments + 1; left > 0; --left) {
            submit_routine(mesh, node(console));
        }
    }
    mesh.run_for(40s);
    mesh.heal();
    figure("accepted_s", seconds_to_accept_an_urgent_command(mesh));
    EXPECT_TRUE(makes_progress(mesh, 100s));
}

TEST(LongStory, ACommandThatCouldOnlyWaitStaysUnstampedAndExpires) {
    Mesh mesh{field(yard_of(12), 1)};
    warm_up(mesh);
    const std::vector<NodeId> away = crash_most_voters(mesh);
    const Mesh::Label early = mesh.submit(node(1), "open gate 7");
    mesh.run_for(20s);
    const Mesh::Label late = mesh.submit(node(1), Submission{.payload = {1}});
    mesh.run_for(40s);
    EXPECT_EQ(mesh.submitted().at(early).progress.state, CommandState::pending);
    EXPECT_EQ(mesh.submitted().at(late).progress.state, CommandState::expired);

    std::ranges::for_each(away, [&](NodeId voter) { mesh.boot(voter); });
    EXPECT_TRUE(makes_progress(mesh, 60s));
}

TEST(LongStory, ASourcesWindowCountsFragments) {
    constexpr std::size_t window = 12;
    const Scenario scenario = field(yard_of(12), 1);
    std::vector<NodeConfig> configs = provision_run(scenario);
    configs.front().caps.unaccepted_fragments = window;
    Mesh mesh{scenario, {{.configs = configs}}};
    warm_up(mesh);
    crash_most_voters(mesh);
    for (std::size_t left = window; left > 0; --left) {
        submit_routine(mesh, node(1), fragment_bytes + 1);
    }
    mesh.run_for(15s);
    EXPECT_EQ(mesh.status(node(1)).pending, window / 2);
}

TEST(LongStory, AfterAPowerCutMeshTimeStartsPastWhatVotersHeldInALongPause) {
    Mesh mesh{field(yard_of(12), 1)};
    warm_up(mesh);
    crash_most_voters(mesh);
    mesh.run_for(5min);
    std::ranges::for_each(mesh.running(), [&](NodeId one) { mesh.crash(one); });
    std::ranges::for_each(mesh.nodes(), [&](NodeId one) { mesh.boot(one); });
    EXPECT_TRUE(makes_progress(mesh, 60s));
}

TEST(LongStory, ARelayThatIsOffFromView130ToView270CatchesUp) {
    Mesh mesh{field(grid_of(14), 2)};
    warm_up(mesh);
    const auto age_until = [&](ViewNumber view) {
        while (mesh.status(node(1)).view < view) {
            mesh.call(node(2), [](Node& console, Instant now) { console.sign_off(now); });
            ASSERT_TRUE(mesh.run_until([&] { return !mesh.status(node(2)).source; }, 60s));
            mesh.call(node(2), [](Node& console, Instant now) { console.sign_on(now); });
            ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(2)).source; }, 60s));
        }
    };
    mesh.submit(node(1), "monday");
    age_until(130);
    const std::vector<NodeId> relays = nodes(3, 14);
    const NodeId relay = *std::ranges::find_if(relays, [&](NodeId one) { return !mesh.status(one).voter; });
    mesh.crash(relay);
    age_until(270);
    mesh.boot(relay);
    mesh.submit(node(1), "close the gate");
    mesh.run_for(30s);
    EXPECT_THAT(mesh.delivered(relay), ElementsAre("monday", "close the gate"));
}

TEST(LongStory, ACommandThatWaitedLongerThanItsBodyCanSayHasNoAge) {
    Mesh mesh{field(yard_of(12), 1)};
    warm_up(mesh);
    const std::vector<NodeId> away = crash_most_voters(mesh);
    mesh.submit(node(1), "open gate 7");
    mesh.run_for(20s);
    mesh.submit(node(1), {.payload = {1}, .expiry = std::nullopt, .targets = {node(2)}});
    mesh.run_for(waited_unknown * 1s + 5s);
    std::ranges::for_each(away, [&](NodeId voter) { mesh.boot(voter); });
    ASSERT_TRUE(makes_progress(mesh, 60s));
    mesh.call(node(1), [](Node& reader, Instant now) {
        EXPECT_NE(reader.freshness(now, reader.entry(1).value()).age, std::nullopt);
        EXPECT_EQ(reader.freshness(now, reader.entry(2).value()).age, std::nullopt);
    });
}

TEST(LongStory, ATargetThatMissedMoreCommandsThanItKeepsOutcomesOfConfirmsTheNewest) {
    constexpr std::size_t commands = 400;
    constexpr std::size_t newest = 250;
    Mesh mesh{field(yard_of(12), 1), {{.targets_report_done = true}}};
    warm_up(mesh);
    const std::vector<NodeId> relays = nodes(2, 12);
    const NodeId gate = *std::ranges::find_if(relays, [&](NodeId one) { return !mesh.status(one).voter; });
    mesh.crash(gate);
    for (std::size_t turn = 0; turn < commands; ++turn, mesh.run_for(100ms)) {
        const std::string text = "move " + std::to_string(turn);
        mesh.submit(node(1), {.payload = Bytes(text.begin(), text.end()), .targets = {gate}});
    }
    mesh.boot(gate);
    mesh.run_for(5min);
    mesh.call(node(1), [&](Node& console, Instant) {
        const std::vector<CommandReport> reports = console.commands(commands);
        for (std::size_t age = 0; age < commands; ++age) {
            const ReceiptState state = reports.at(age).progress.receipts.at(0).state;
            EXPECT_TRUE(state == ReceiptState::done || (age >= newest && state == ReceiptState::delivered))
                << age;
        }
    });
}

}  // namespace
}  // namespace emberline
