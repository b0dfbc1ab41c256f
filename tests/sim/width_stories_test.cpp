// Fields that a flood takes many seconds to cross.
#include "sim/simulated_register.h"
#include "sim/stories.h"

namespace emberline {
namespace {

// Consoles 1 and 2 stand at its two ends.
Scenario long_field(std::vector<Point> places) {
    std::swap(places[1], places.back());
    return field(places, 2);
}

bool is_accepted(Mesh& mesh, NodeId console, const std::string& text) {
    const Mesh::Label command = mesh.submit(console, text);
    return mesh.run_until([&] { return mesh.submitted().at(command).accepted_at.has_value(); }, 10min);
}

// A power cut takes an accepted command from every card but the far console's, which is back 10 s late.
void lose_last_seconds_after(Duration calm, Duration warmup = 2min) {
    Scenario scenario = long_field(line_of(80));
    scenario.warmup = warmup;
    Mesh mesh{scenario};
    warm_up(mesh);
    const NodeId far = node(2);
    ASSERT_TRUE(is_accepted(mesh, node(1), "first"));
    ASSERT_TRUE(is_accepted(mesh, far, "second"));
    mesh.run_for(calm);

    std::map<NodeId, decltype(SimulatedDisk::folder)> cards;
    for (const NodeId one : mesh.nodes()) {
        cards[one] = mesh.host(one).disk().folder;
    }
    cards.erase(far);
    ASSERT_TRUE(is_accepted(mesh, far, "close"));
    std::ranges::for_each(mesh.nodes(), [&](NodeId one) { mesh.crash(one); });
    for (const auto& [one, card] : cards) {
        mesh.host(one).disk().folder = card;
        mesh.boot(one);
    }
    mesh.run_for(10s);
    mesh.boot(far);
    ASSERT_TRUE(is_accepted(mesh, node(1), "open"));
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(1)) == 4; }, 5min));
    EXPECT_THAT(mesh.delivered(node(1)), ElementsAre("first", "second", "close", "open"));
}

TEST(WidthStory, AFarConsolesEvidenceComesInTime) {
    lose_last_seconds_after(200s);
}

TEST(WidthStory, AFarConsolesEvidenceComesInTimeBeforeTheWidthIsKnown) {
    lose_last_seconds_after(0s);
}

// No route has yet crossed the field.
TEST(WidthStory, AFarConsolesEvidenceComesInTimeInAMeshThatHasOnlyJustBeenFounded) {
    lose_last_seconds_after(0s, 12s);
}

// Three consoles along a ribbon of 100 hops, from the last boot on.
Scenario ribbon_with_three_consoles() {
    std::vector<Point> places = ribbon_of(300);
    std::swap(places[1], places[150]);
    std::swap(places[2], places[299]);
    Scenario scenario = field(places, 3);
    scenario.warmup = 10s;
    return scenario;
}

TEST(WidthStory, ALongFieldIsFoundedWithinNinetySecondsThoughAConsoleIsOff) {
    Mesh mesh{ribbon_with_three_consoles()};
    mesh.on_action = [&](const Action& action) { return action.station != mesh.station_of(node(2)); };
    warm_up(mesh);
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(node(1)).sources.size() == 2; }, 90s));
}

TEST(WidthStory, AYoungLongFieldResumesWithinAMinuteOfAPowerCut) {
    Mesh mesh{ribbon_with_three_consoles()};
    mesh.run_for(2min);
    std::ranges::for_each(mesh.nodes(), [&](NodeId one) { mesh.crash(one); });
    std::ranges::for_each(mesh.nodes(), [&](NodeId one) { mesh.boot(one); });
    mesh.submit(node(1), "close");
    const auto has_it = [&](NodeId one) { return mesh.delivered_count(one) == 1; };
    EXPECT_TRUE(mesh.run_until([&] { return std::ranges::all_of(mesh.nodes(), has_it); }, 60s));
}

// The relays' cards go back to before it was first switched on, and the other console speaks at once.
TEST(WidthStory, TheEvidenceOfAnAddedConsoleThatTheRelaysHaveForgottenComesInTime) {
    const Scenario scenario = field(line_of(80), 1);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    const NodeId far = node(80);
    warm_up(mesh);
    ASSERT_TRUE(is_accepted(mesh, node(1), "first"));
    mesh.crash(far);
    mesh.host(far).install(office.enrol(far, Role::console));
    mesh.host(far).disk().folder = {};
    std::ranges::for_each(nodes(2, 79), [&](NodeId one) { mesh.act(ActionKind::copy_disk, one); });
    mesh.boot(far);
    ASSERT_TRUE(is_accepted(mesh, far, "close"));
    std::ranges::for_each(mesh.nodes(), [&](NodeId one) { mesh.crash(one); });
    std::ranges::for_each(nodes(2, 79), [&](NodeId one) { mesh.act(ActionKind::restore_disk, one); });
    std::ranges::for_each(nodes(1, 79), [&](NodeId one) { mesh.boot(one); });
    mesh.run_for(10s);
    mesh.boot(far);
    ASSERT_TRUE(is_accepted(mesh, node(1), "open"));
    mesh.run_for(3min);
    EXPECT_THAT(mesh.delivered(node(1)), testing::IsSupersetOf({"close", "open"}));
}

// Four consoles along a ribbon of 100 hops.
void carry_along_a_ribbon(double per_second) {
    std::vector<Point> places = ribbon_of(300);
    for (std::size_t console = 1; console < 4; ++console) {
        std::swap(places[console], places[100 * console - 1]);
    }
    Scenario scenario = field(places, 4);
    scenario.warmup = 3min;
    add_load(scenario, nodes(1, 4), per_second, TrueTime{}, TrueTime{30s});
    Mesh mesh{scenario};
    warm_up(mesh);
    ASSERT_EQ(mesh.status(node(1)).sources.size(), 4U);
    const auto has_all = [&](NodeId one) { return mesh.delivered_count(one) == scenario.commands.size(); };
    EXPECT_TRUE(mesh.run_until([&] { return std::ranges::all_of(mesh.nodes(), has_all); }, 90s));
    for (const auto& [label, command] : mesh.submitted()) {
        ASSERT_FALSE(command.restamped);
    }
    EXPECT_EQ(mesh.status(node(1)).sources.size(), 4U);
}

TEST(WidthStory, ALightLoadCrossesAndNoConsoleIsDropped) {
    carry_along_a_ribbon(1.5);
}

TEST(WidthStory, AModerateLoadCrossesAndNoConsoleIsDropped) {
    carry_along_a_ribbon(7);
}

// A ribbon of 70 hops, with a spur of 20 from its middle. A console stands at each end but the spur's.
Scenario forked_ribbon() {
    std::vector<Point> places = ribbon_of(210);
    const Point middle = places[3 * 35];
    for (const Point place : ribbon_of(60)) {
        places.push_back({middle.x_m + place.y_m, -places[3].x_m - place.x_m});
    }
    std::swap(places[1], places[209]);
    Scenario scenario = field(places, 2);
    scenario.warmup = 3min;
    add_load(scenario, nodes(1, 2), 2, 0s, 20s);
    return scenario;
}

SEEDED_STORY(WidthStory, CommandsRunAlongEveryArmOfAForkedRibbon) {
    const RunReport report = play(forked_ribbon(), 60s);
    figure("everywhere_p99_s", report.everywhere.p99);
    figure("cost", report.cost.value());
}

// A thin stand-in for the lines and the ring of over 100 hops, with their limits.
SEEDED_STORY(OpenBug, ALongLineIsQuickAndCheapAtLightLoad) {
    Scenario scenario = long_field(line_of(80));
    add_load(scenario, nodes(1, 2), 2, 0s, 20s);
    const RunReport report = play_safely(scenario, 4min);
    figure("everywhere_p99_s", report.everywhere.p99);
    figure("cost", report.cost.value());
}

TEST(WidthStory, OneCensusHearsEveryUnitOfALongLine) {
    Mesh mesh{long_field(line_of(150))};
    warm_up(mesh);
    mesh.run_for(2min);
    // One that only watches gets no second call.
    mesh.call(node(1), [](Node& at, Instant now) { at.want_census(now, false); });
    seconds_until(mesh, [&] {
        bool waits = true;
        mesh.call(node(1), [&](Node& at, Instant) { waits = at.awaits_census(); });
        return !waits;
    });
    mesh.call(node(1), [&](Node& at, Instant now) {
        EXPECT_EQ(std::ranges::count_if(mesh.nodes(),
                                        [&](NodeId unit) { return at.unit(now, unit).heard != true; }),
                  0);
    });
}

}  // namespace
}  // namespace emberline
