// What consoles and their faults do to the order. The witness checks safety throughout.
#include <gmock/gmock.h>

#include "core/replica/order/mesh.h"
#include "support/open_bug.h"

namespace emberline::order_test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

// Console 0 sends ten commands a second; returns the longest time in which nothing was delivered.
Duration longest_stall(Mesh& mesh, Duration time) {
    Duration longest{};
    Instant last = mesh.now();
    std::size_t delivered = mesh.witness().log().size();
    for (const Instant end = mesh.now() + time; mesh.now() < end;) {
        mesh.submit(0);
        mesh.submit(0);
        mesh.tick();
        longest = std::max(longest, mesh.now() - last);
        if (std::exchange(delivered, mesh.witness().log().size()) != mesh.witness().log().size()) {
            last = mesh.now();
        }
    }
    return longest;
}

class OrderConsoles : public testing::Test {
protected:
    explicit OrderConsoles(Shape shape = {.nodes = 13, .consoles = 3, .founders = 9})
        : mesh(shape, Seed{1}) {}

    static constexpr std::size_t relay = 3;

    void SetUp() override { ASSERT_TRUE(mesh.run_until_admitted()); }

    Duration stall_during(Duration time) { return longest_stall(mesh, time); }

    Mesh mesh;
};

// The transport says that it may be holding watermarks back.
class OrderConsolesInRounds : public OrderConsoles {
protected:
    static constexpr Duration delay = 3600ms;

    OrderConsolesInRounds() : OrderConsoles({.nodes = 17, .consoles = 8, .founders = 9}) {
        for (std::size_t node = 0; node < mesh.size(); ++node) {
            mesh.order(node).set_watermarks_delay(delay);
        }
    }
};

TEST_F(OrderConsolesInRounds, AConsoleThatTheOthersLeaveBehindIsDroppedSooner) {
    stall_during(5s);
    mesh.crash(1);
    EXPECT_LE(stall_during(15s), delay + 1s);
}

TEST_F(OrderConsolesInRounds, NoneIsDroppedWhileMostAreLate) {
    stall_during(5s);
    const ViewNumber view = mesh.status(0).view;
    for (const bool deaf : {true, false}) {
        for (std::size_t console = 1; console < 8; ++console) {
            mesh[console].deaf = deaf;
        }
        stall_during(delay);
    }
    EXPECT_EQ(mesh.status(0).view, view);
}

TEST_F(OrderConsoles, ASilentConsoleDelaysNobodyAndIsAsFastAsEver) {
    const ViewNumber view = mesh.status(0).view;
    mesh.run_for(600s);
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(2), 2s));
    EXPECT_EQ(mesh.status(0).view, view);
}

TEST_F(OrderConsoles, AllButOneDieAndOneForcedEndDropsThem) {
    stall_during(5s);
    const ViewNumber view = mesh.status(0).view;
    mesh.crash(1);
    mesh.crash(2);
    EXPECT_LE(stall_during(15s), 5s);
    EXPECT_THAT(mesh.status(relay).sources, ElementsAre(Mesh::id(0)));
    EXPECT_EQ(mesh.status(0).view, view + 1);
}

TEST_F(OrderConsoles, AConsoleDiesTogetherWithTheFirstLeader) {
    stall_during(5s);
    mesh.crash(1);
    mesh.crash(4);
    EXPECT_LE(stall_during(20s), 10s);
}

// Who hears whom first decides between a stall of under 3 s and one of about 4 s.
TEST(OrderPatience, APatientLeaderDropsTheConsoleThatTheOthersFrozeFor) {
    constexpr std::size_t leader = 4;
    int quick = 0;
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
        Mesh mesh{{.nodes = 13, .consoles = 3, .founders = 9}, Seed{seed}};
        ASSERT_TRUE(mesh.run_until_admitted());
        mesh.run_for(3s);
        mesh.submit(0);
        mesh.work(0);
        mesh.tell(0, leader);
        mesh[leader].deaf = true;
        mesh.run_for(2600ms);
        mesh[leader].deaf = false;
        longest_stall(mesh, 2s);

        const ViewNumber view = mesh.status(0).view;
        mesh.crash(1);
        const Duration stall = longest_stall(mesh, 15s);
        quick += stall <= 3s ? 1 : 0;
        EXPECT_LE(stall, 5s) << seed;
        EXPECT_EQ(mesh.status(0).view, view + 1) << seed;
    }
    EXPECT_GE(quick, 3);
    expect_open_bug([&] { EXPECT_EQ(quick, 20); });  // known issue: console-lost
}

TEST_F(OrderConsoles, AForcedEndDropsASourceEvenIfItsAccusersDisagree) {
    constexpr std::size_t leader = 4;
    constexpr std::size_t consoles = 3;
    const auto all_submit = [&] {
        for (std::size_t console = 0; console < consoles; ++console) {
            mesh.submit(console);
        }
    };
    // Slow messages make the leader more patient than the rest.
    mesh.run_for(3s);
    mesh[leader].uptake = {.messages = 0, .checkpoint = 0};
    all_submit();
    mesh.run_for(3600ms);
    mesh[leader].uptake = {};
    mesh.run_for(2s);

    const ViewNumber view = mesh.status(0).view;
    for (std::size_t node = 0; node < mesh.size(); ++node) {
        mesh[node].uptake.lost_source_index = node % consoles;
    }
    mesh[leader].uptake.messages = 0;
    all_submit();
    ASSERT_TRUE(mesh.run_until(15s, [&] { return mesh.status(0).view > view; }));
    EXPECT_LT(mesh.status(0).sources.size(), consoles);
}

TEST_F(OrderConsoles, ARestartedConsoleStampsNothingAgainBeforeItHasReachedTheCut) {
    mesh[1].uptake = {.messages = 0, .checkpoint = 0};
    mesh.submit(0);
    mesh.run_for(2s);
    const Serial command = mesh.submit(1);
    mesh.run_for(400ms);
    mesh.crash(1);
    mesh.boot(1);
    mesh.run_for(15s);
    ASSERT_EQ(mesh.status(1).admission, SourceState::admitted);

    mesh[1].uptake = {};
    EXPECT_TRUE(mesh.run_until_accepted(command, 5s));
    EXPECT_EQ(mesh.witness().log().size(), 2U);
}

TEST_F(OrderConsoles, ADeafConsoleWhoseClockCreepsOnIsDropped) {
    mesh[1].deaf = true;
    mesh[0].clock_lead = 100'000;
    EXPECT_LE(stall_during(15s), 5s);
    EXPECT_THAT(mesh.status(relay).sources, Not(Contains(Mesh::id(1))));
}

TEST_F(OrderConsoles, ASourceWhoseMessagesNeverArriveIsDropped) {
    for (std::size_t node = 0; node < mesh.size(); ++node) {
        mesh[node].uptake.lost_source_index = 1;
    }
    mesh.submit(1);
    EXPECT_LE(stall_during(12s), 8s);
}

TEST_F(OrderConsoles, AConsoleThatIsDroppedAgainAndAgainStartsWithAFewOfItsCommands) {
    for (std::size_t node = 0; node < mesh.size(); ++node) {
        mesh[node].uptake.lost_source_index = 1;
    }
    Serial last{};
    for (int command = 0; command < 50; ++command) {
        last = mesh.submit(1);
    }
    mesh.run_for(40s);
    ASSERT_TRUE(mesh.run_until(60s, [&] { return mesh.status(1).admission == SourceState::asking; }));
    ASSERT_TRUE(mesh.run_until(60s, [&] { return mesh.status(1).admission == SourceState::admitted; }));
    mesh.run_for(3s);
    EXPECT_EQ(mesh.order(1).backlog(), 4U);

    for (std::size_t node = 0; node < mesh.size(); ++node) {
        mesh[node].uptake = {};
    }
    EXPECT_TRUE(mesh.run_until_accepted(last, 60s));
}

TEST_F(OrderConsoles, SigningOffAndOnAgainStallsNobody) {
    stall_during(3s);
    const Serial last = mesh.submit(1);
    mesh.tick();
    mesh.order(1).sign_off();
    EXPECT_LE(stall_during(5s), 1s);
    EXPECT_EQ(mesh.status(1).admission, SourceState::signed_off);
    EXPECT_TRUE(mesh.witness().is_accepted(last));

    mesh.order(1).sign_on();
    EXPECT_LE(stall_during(5s), 1s);
    EXPECT_EQ(mesh.status(1).admission, SourceState::admitted);
}

TEST_F(OrderConsoles, AConsoleJoinsAlthoughTheOnlySourceIsDead) {
    mesh.order(1).sign_off();
    mesh.order(2).sign_off();
    mesh.run_for(10s);
    mesh.crash(0);
    mesh.order(1).sign_on();
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(1), 25s));
}

TEST_F(OrderConsoles, AReturningConsoleCommandsBeforeItHasTheLog) {
    mesh.crash(1);
    stall_during(20s);
    mesh[1].disk = {};
    mesh[1].uptake.entries = 0;
    mesh.boot(1);
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(1), 10s));
    EXPECT_FALSE(mesh[1].host->is_whole());
}

TEST_F(OrderConsoles, ADroppedSourcesLateMessageIsNotTakenForItsSuccessors) {
    mesh.run_for(3s);
    mesh[relay].uptake.watermarks = 0;  // so that it holds no further than the cut
    const ViewNumber view = mesh.status(relay).view;
    mesh.crash(1);
    mesh.boot(1);
    ASSERT_TRUE(mesh.run_until(15s, [&] { return mesh.status(relay).view > view; }));
    mesh.order(relay).hear_message(
        {.source_index = 1, .stamp = mesh.order(relay).membership().start + 100, .body = {0, 0}});
    mesh.work(relay);
    EXPECT_EQ(mesh.order(relay).backlog(), 0U);
}

TEST_F(OrderConsoles, ADeadBootsRequestDoesNotKeepTheLiveOneOut) {
    for (int boot = 0; boot < 6; ++boot) {
        mesh.crash(1);
        mesh.boot(1);
        mesh.run_for(400ms);
    }
    const ViewNumber view = mesh.status(0).view;
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(1), 15s));
    EXPECT_EQ(mesh.status(0).view, view + 1);
}

TEST_F(OrderConsoles, AReplayedRequestDoesNotAdmitADeadBoot) {
    mesh.crash(1);
    mesh.boot(1);
    mesh.work(1);
    const Packet request = mesh[1].host->packet();
    mesh.crash(1);
    stall_during(15s);
    mesh[0].host->hear(mesh.now(), request, {});
    EXPECT_LE(stall_during(15s), 1s);
}

TEST_F(OrderConsoles, ASecondCopyWaitsWithAnAlarmUntilTheFirstIsSwitchedOff) {
    const ViewNumber view = mesh.status(0).view;
    const std::size_t twin = mesh.add_twin(1, {});
    mesh.run_for(60s);
    EXPECT_EQ(mesh.status(0).view, view);
    EXPECT_EQ(mesh.status(twin).admission, SourceState::asking);
    EXPECT_THAT(mesh.status(twin).alarms, ElementsAre(Alarm::second_copy));

    mesh.crash(1);
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(twin), 45s));
    EXPECT_THAT(mesh.status(twin).alarms, IsEmpty());
}

TEST_F(OrderConsoles, AConsoleThatKeepsRebootingStopsStallingTheRest) {
    Duration stall{};
    for (int boot = 0; boot < 8; ++boot) {
        mesh.crash(1);
        mesh.boot(1);
        stall = stall_during(20s);
    }
    EXPECT_LE(stall, 1s);
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(1), 20s));
}

TEST_F(OrderConsoles, AConsoleThatRebootsEveryFiveSecondsWithNothingToSendStallsTheRestOnce) {
    stall_during(5s);
    for (int boot = 0; boot < 6; ++boot) {
        mesh.crash(1);
        mesh.boot(1);
        EXPECT_LE(stall_during(5s), boot == 0 ? 4s : 1s) << boot;
    }
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(1), 5s));
}

TEST_F(OrderConsoles, AConsoleWhoseDiskTakesTwoSecondsStallsNobody) {
    mesh[1].sync_time = 2s;
    stall_during(5s);
    Serial last{};
    for (int second = 0; second < 20; ++second) {
        last = mesh.submit(1);
        mesh.work(1);
        EXPECT_LE(stall_during(1s), 800ms);
    }
    EXPECT_TRUE(mesh.run_until_accepted(last, 8s));
}

TEST_F(OrderConsoles, PowerCutsInQuickSuccessionDelayNoConsole) {
    for (int cut = 0; cut < 5; ++cut) {
        for (std::size_t node = 0; node < mesh.size(); ++node) {
            mesh.crash(node);
            mesh.boot(node);
        }
        EXPECT_TRUE(mesh.run_until_admitted(4s + 10s)) << cut;  // the voters wait 10 s for testimony
    }
}

TEST_F(OrderConsoles, ACutOffConsolePausesAndItsCommandArrivesOnceAfterTheHeal) {
    mesh[1].side = 1;
    const Serial command = mesh.submit(1);
    stall_during(15s);
    EXPECT_EQ(mesh.status(1).pause, Pause::sources);
    EXPECT_THAT(mesh.status(1).waiting_for, ElementsAre(Mesh::id(0), Mesh::id(2)));
    EXPECT_FALSE(mesh.witness().is_accepted(command));

    mesh[1].side = 0;
    EXPECT_TRUE(mesh.run_until_accepted(command, 10s));
    EXPECT_EQ(mesh.status(1).pause, Pause::none);
}

TEST_F(OrderConsoles, AWaitThatTheTransportHasAnnouncedIsNoPause) {
    mesh[1].side = 1;
    mesh[1].host->order().set_watermarks_delay(5s);
    mesh.submit(1);
    stall_during(7s);
    EXPECT_EQ(mesh.status(1).pause, Pause::none);
    stall_during(2s);
    EXPECT_EQ(mesh.status(1).pause, Pause::sources);
}

TEST_F(OrderConsoles, AMeshThatSlowsDownKeepsItsLiveConsoles) {
    mesh[0].clock_lead = 100'000;  // so the others' clocks must make the round trip
    const ViewNumber view = mesh.status(0).view;
    for (Duration latency = 0s; latency <= 800ms; latency += 200ms) {
        mesh.set_latency(latency);
        stall_during(10s);
    }
    EXPECT_EQ(mesh.status(0).view, view);
}

TEST_F(OrderConsoles, RecordsAndNoticesDoNotPileUp) {
    stall_during(60s);
    mesh.crash(1);
    stall_during(10s);
    mesh.run_for(10s);
    for (const std::size_t node : {std::size_t{0}, relay, relay + 1}) {
        EXPECT_LE(mesh[node].disk.records.size(), 6U);
        EXPECT_EQ(mesh[node].host->gossip_store().notices().size(), 1U);
        EXPECT_EQ(mesh.order(node).backlog(), 0U);
    }
}

TEST_F(OrderConsoles, CountsAreKnownOnBothSidesOfTheCommitPoint) {
    stall_during(5s);
    const Watermarks before = mesh.order(relay).watermarks();
    stall_during(5s);
    const Watermarks& after = mesh.order(relay).watermarks();
    EXPECT_EQ(mesh.order(relay).count_at(0, before.commit_point.through), before.commit_point.messages);
    EXPECT_EQ(mesh.order(relay).count_at(0, after.holding.through), after.holding.messages);
    EXPECT_EQ(mesh.order(relay).count_at(0, after.holding.through + 1), std::nullopt);
}

}  // namespace
}  // namespace emberline::order_test
