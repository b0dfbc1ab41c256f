// Sensors tell the consoles, outside the order.
#include "sim/simulated_register.h"
#include "sim/stories.h"

namespace emberline {
namespace {

EventId raise_at(Mesh& mesh, NodeId unit, const std::string& text) {
    EventId id{};
    mesh.call(unit, [&](Node& at, Instant now) { id = at.raise_event(now, text).value().id; });
    return id;
}

std::vector<std::string> heard_at(Mesh& mesh, NodeId console) {
    std::vector<std::string> texts;
    mesh.call(console, [&](Node& at, Instant now) {
        std::ranges::transform(at.events(now), std::back_inserter(texts), &UnitEvent::text);
    });
    return texts;
}

bool is_waiting(Mesh& mesh, NodeId unit, EventId id) {
    bool waits = false;
    mesh.call(unit, [&](Node& at, Instant) { waits = at.is_event_waiting(id); });
    return waits;
}

TEST(EventStory, AnEventOutlastsACutAndRestartsAndReachesEachConsoleOnce) {
    Mesh mesh{field(ribbon_of(30), 2)};
    warm_up(mesh);
    const NodeId sensor = node(30);
    mesh.cut(FaultKind::partition, {sensor});
    const EventId id = raise_at(mesh, sensor, "FIRE 91C");
    mesh.run_for(5s);
    mesh.crash(sensor);
    mesh.boot(sensor);
    mesh.run_for(5s);
    EXPECT_TRUE(is_waiting(mesh, sensor, id));
    mesh.heal();
    EXPECT_TRUE(mesh.run_until([&] { return !is_waiting(mesh, sensor, id); }, 90s));
    mesh.run_for(3min);
    mesh.crash(node(2));
    mesh.boot(node(2));
    for (const NodeId console : nodes(1, 2)) {
        EXPECT_THAT(heard_at(mesh, console), ElementsAre("FIRE 91C"));
    }
}

TEST(EventStory, AnotherConsoleTakesItIfTheNearestIsDead) {
    for (const std::size_t dead : {1, 2}) {
        Mesh mesh{field(ribbon_of(30), 2)};
        warm_up(mesh);
        mesh.crash(node(dead));
        raise_at(mesh, node(30), "smoke");
        EXPECT_TRUE(mesh.run_until([&] { return !heard_at(mesh, node(3 - dead)).empty(); }, 60s));
    }
}

TEST(EventStory, AnEmptiedConsoleKeepsABulletinUntilItKnowsItsAuthor) {
    const Scenario scenario = field(yard_of(12), 3);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    warm_up(mesh);
    const NodeId emptied = node(2);
    const NodeId replaced = node(3);
    mesh.crash(emptied);
    mesh.act(ActionKind::wipe_disk, emptied);
    for (int count = 0; count < 300; ++count) {  // so that the bulletin comes before the enrolment
        mesh.submit(node(1), std::to_string(count) + std::string(190, '.'));
    }
    mesh.run_for(60s);
    mesh.crash(replaced);
    office.install_new_unit(replaced);
    mesh.boot(replaced);
    mesh.run_for(60s);
    raise_at(mesh, replaced, "FIRE");
    mesh.run_for(5s);

    const auto holds_it_unread = [&] {
        return std::ranges::any_of(mesh.host(emptied).disk().folder.records, [](const auto& record) {
            return record.first.starts_with("event/unread/");
        });
    };
    mesh.boot(emptied);
    // The refill races the bulletin. Only a start at which the enrolment comes second sets the scene.
    const auto has_read_it = [&] { return !heard_at(mesh, emptied).empty(); };
    for (int starts = 1;; ++starts) {
        ASSERT_TRUE(mesh.run_until([&] { return holds_it_unread() || has_read_it(); }, 30s));
        if (!has_read_it()) {
            break;
        }
        ASSERT_LT(starts, 12);
        mesh.crash(emptied);
        mesh.act(ActionKind::wipe_disk, emptied);
        mesh.boot(emptied);
    }
    mesh.crash(emptied);
    mesh.run_for(3min);
    mesh.boot(emptied);
    mesh.run_for(60s);
    EXPECT_THAT(heard_at(mesh, emptied), ElementsAre("FIRE"));
    EXPECT_FALSE(holds_it_unread());
}

bool hears_within(Mesh& mesh, NodeId console, std::size_t count, Duration limit) {
    return mesh.run_until([&] { return heard_at(mesh, console).size() == count; }, limit);
}

TEST(EventStory, AConsoleThatCannotBeAdmittedHasItWithinFiveSecondsOfItsBoot) {
    for (const Duration waited : {0s, 1s, 7s, 20s, 33s, 100s}) {
        SCOPED_TRACE(to_seconds(waited));
        Mesh mesh{field(yard_of(6), 2)};
        warm_up(mesh);
        const NodeId truck = node(2);
        const NodeId sensor = node(3);
        mesh.crash(truck);
        ASSERT_TRUE(makes_progress(mesh));
        ASSERT_THAT(mesh.status(sensor).sources, ElementsAre(node(1)));
        for (const std::size_t other : {1, 4, 5, 6}) {
            mesh.crash(node(other));
        }
        const EventId id = raise_at(mesh, sensor, "FIRE");
        mesh.run_for(waited);
        mesh.boot(truck);
        EXPECT_LE(seconds_until(mesh, [&] { return !is_waiting(mesh, sensor, id); }), 5);
    }
}

TEST(EventStory, AConsoleThatLacksEntriesTakesItAllTheSame) {
    Mesh mesh{field(yard_of(6), 2)};
    warm_up(mesh);
    mesh.crash(node(2));
    mesh.act(ActionKind::wipe_disk, node(2));
    for (int count = 0; count < 600; ++count) {
        mesh.submit(node(1), std::to_string(count) + std::string(190, '.'));
    }
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(3)) == 600; }, 3min));
    for (const std::size_t other : {1, 4, 5, 6}) {
        mesh.crash(node(other));
    }
    mesh.boot(node(2));
    mesh.run_for(4s);
    raise_at(mesh, node(3), "FIRE");
    EXPECT_TRUE(hears_within(mesh, node(2), 1, 5s));
}

TEST(EventStory, EveryConsoleHasTheIndexThatItsUnitHadWhenItRaisedIt) {
    for (const NodeId unit :
         nodes(2, 4)) {  // a console and a relay that are cut off, and a relay that is not
        Mesh mesh{field(yard_of(9), 2)};
        warm_up(mesh);
        mesh.cut(FaultKind::partition, nodes(2, 3));
        const auto miss_one = [&](std::size_t count) {
            mesh.submit(node(1), "missed");
            ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(4)) == count; }, 60s));
        };
        miss_one(1);
        raise_at(mesh, unit, "FIRE");
        mesh.run_for(1s);
        mesh.crash(unit);
        mesh.boot(unit);
        miss_one(2);
        mesh.heal();
        mesh.run_for(2min);
        for (const NodeId console : nodes(1, 2)) {
            mesh.call(console, [&](Node& at, Instant now) {
                EXPECT_EQ(at.events(now).at(0).raised_before, unit == node(4) ? 2U : 1U);
            });
        }
    }
}

TEST(EventStory, AConsoleThatSleptTellsItAgain) {
    for (const Duration sleep : {60s, 122s, 600s}) {
        Mesh mesh{field(yard_of(7), 2)};
        warm_up(mesh);
        mesh.crash(node(1));
        raise_at(mesh, node(2), "FIRE");
        mesh.run_for(2s);
        mesh.act(ActionKind::pause, node(2));
        mesh.run_for(sleep);
        mesh.act(ActionKind::resume, node(2));
        mesh.run_for(80s);
        mesh.boot(node(1));
        EXPECT_TRUE(hears_within(mesh, node(1), 1, 30s)) << to_seconds(sleep);
    }
}

TEST(EventStory, ARestartedConsoleDoesNotPayForOldBulletinsAgain) {
    Mesh mesh{field(yard_of(11), 1)};
    warm_up(mesh);
    for (std::size_t number = 0; number < 200; ++number) {
        raise_at(mesh, node(2 + number % 10), std::to_string(number) + std::string(27, '.'));
    }
    ASSERT_TRUE(hears_within(mesh, node(1), 200, 5min));
    mesh.run_for(30s);
    mesh.crash(node(1));
    mesh.boot(node(1));
    mesh.run_for(10s);
    for (int count = 0; count < 5; ++count) {
        raise_at(mesh, node(2), "FIRE");
    }
    EXPECT_TRUE(hears_within(mesh, node(1), 205, 10s));
}

TEST(EventStory, ANewEventIsAnsweredBeforeOldOnesAreToldAgain) {
    Mesh mesh{field(yard_of(5), 1)};
    warm_up(mesh);
    for (std::size_t number = 0; number < 200; ++number) {
        raise_at(mesh, node(2 + number % 4), std::to_string(number) + std::string(27, '.'));
    }
    ASSERT_TRUE(hears_within(mesh, node(1), 200, 5min));
    mesh.run_for(10s);
    mesh.crash(node(1));
    mesh.run_for(3min);
    mesh.boot(node(1));
    mesh.run_for(30s);
    const EventId id = raise_at(mesh, node(2), "FIRE");
    EXPECT_LE(seconds_until(mesh, [&] { return !is_waiting(mesh, node(2), id); }), 10);
}

TEST(EventStory, AConsoleWhoseCardIsFullHasAnotherSaveItsEvents) {
    Mesh mesh{field(yard_of(7), 2)};
    warm_up(mesh);
    mesh.act(ActionKind::fill_disk, node(2));
    std::size_t count = 0;
    for (const Duration later : {0min, 1min, 5min}) {
        mesh.run_for(later);
        const EventId id = raise_at(mesh, node(2), "FIRE");
        EXPECT_LE(seconds_until(mesh, [&] { return !is_waiting(mesh, node(2), id); }), 5);
        EXPECT_THAT(heard_at(mesh, node(1)), testing::SizeIs(++count));
        mesh.submit(node(1), "close");  // so the order drops the other
    }
}

TEST(EventStory, AnOnlyConsoleWhoseCardIsFullStillShowsEveryEvent) {
    Mesh mesh{field(yard_of(7), 1)};
    warm_up(mesh);
    mesh.act(ActionKind::fill_disk, node(1));
    for (int count = 0; count < 7; ++count) {
        raise_at(mesh, node(1), "smoke");
        raise_at(mesh, node(3), "FIRE");
    }
    EXPECT_TRUE(hears_within(mesh, node(1), 14, 60s));
    mesh.run_for(5min);  // so the order drops it
    raise_at(mesh, node(3), "FIRE");
    EXPECT_TRUE(hears_within(mesh, node(1), 15, 60s));
}

TEST(EventStory, AConsoleIsToldAgainWhatItsCardDidNotTake) {
    for (const Duration full_for : {17s, 100s, 200s, 1000s}) {
        Mesh mesh{field(yard_of(7), 2)};
        warm_up(mesh);
        mesh.act(ActionKind::fill_disk, node(2));
        raise_at(mesh, node(3), "FIRE");
        mesh.run_for(full_for);
        ASSERT_THAT(heard_at(mesh, node(2)), ElementsAre("FIRE"));
        mesh.act(ActionKind::copy_disk, node(2));  // a crash might let the write under way through
        mesh.crash(node(2));
        mesh.act(ActionKind::restore_disk, node(2));
        mesh.run_for(2min);
        mesh.boot(node(2));
        EXPECT_TRUE(hears_within(mesh, node(2), 1, 60s)) << to_seconds(full_for);

        // And then the telling ends.
        mesh.run_for(5min);
        mesh.crash(node(2));
        mesh.act(ActionKind::wipe_disk, node(2));
        mesh.boot(node(2));
        EXPECT_FALSE(hears_within(mesh, node(2), 1, 3min));
    }
}

TEST(EventStory, AConsoleIsToldWhatItsCardDidNotTakeHoweverLongItStaysOff) {
    for (const auto& [off_for, other_restarts] : {std::pair{3min, false}, {20min, false}, {20min, true}}) {
        Mesh mesh{field(yard_of(7), 2)};
        warm_up(mesh);
        mesh.act(ActionKind::fill_disk, node(2));
        raise_at(mesh, node(3), "FIRE");
        mesh.run_for(17s);
        ASSERT_THAT(heard_at(mesh, node(2)), ElementsAre("FIRE"));
        mesh.act(ActionKind::copy_disk, node(2));
        mesh.crash(node(2));
        mesh.act(ActionKind::restore_disk, node(2));
        mesh.run_for(off_for);
        if (other_restarts) {
            mesh.crash(node(1));
            mesh.boot(node(1));
        }
        mesh.run_for(off_for);
        mesh.boot(node(2));
        EXPECT_TRUE(hears_within(mesh, node(2), 1, 60s)) << off_for.count();
    }
}

TEST(EventStory, AWholeFieldTripsAtOnceAndCommandsGoOn) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 5, 0s, 30s);
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.run_for(5s);
    for (const NodeId unit : mesh.nodes()) {
        raise_at(mesh, unit, "FIRE 91C");
    }
    mesh.run_for(30s);
    EXPECT_EQ(mesh.delivered_count(node(100)), 150);
    mesh.run_for(30s);
    for (const NodeId console : nodes(1, 12)) {
        EXPECT_THAT(heard_at(mesh, console), testing::SizeIs(100));
    }
}

double slowest_acceptance_s(std::size_t sensors) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 10, 0s, 25s);
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.run_for(5s);
    for (const NodeId unit : std::span{mesh.nodes()}.last(sensors)) {
        raise_at(mesh, unit, "FIRE 91C");
    }
    mesh.run_for(35s);
    Duration slowest{};
    for (const auto& [label, command] : mesh.submitted()) {
        slowest = std::max(slowest, command.at > 5s ? command.accepted_at.value() - command.at : Duration{});
    }
    return to_seconds(slowest);
}

SEEDED_STORY(EventStory, AStormHardlySlowsCommands) {
    figure("slowdown", slowest_acceptance_s(88) / slowest_acceptance_s(0));
}

}  // namespace
}  // namespace emberline
