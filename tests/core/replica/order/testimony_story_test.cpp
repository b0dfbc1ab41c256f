// Voters that must rely on their disks, and what they gather before they decide. The witness checks safety
// throughout.
#include <gmock/gmock.h>

#include "core/replica/order/mesh.h"

namespace emberline::order_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Two consoles, a plain relay, and nine voters.
class OrderTestimony : public testing::Test {
protected:
    static constexpr std::size_t post = 0;
    static constexpr std::size_t truck = 1;
    static constexpr std::size_t relay = 2;
    static constexpr std::size_t first_voter = 3;
    static constexpr Uptake notices_only{.watermarks = 0, .messages = 0, .checkpoint = 0, .entries = 0};
    static constexpr Uptake checkpoint_only{
        .watermarks = 0, .messages = 0, .notices = 0, .checkpoint = 1, .entries = 0};

    void SetUp() override {
        ASSERT_TRUE(mesh.run_until_admitted());
        mesh.run_for(5s);
    }

    void copy_disks() {
        copies.clear();
        for (std::size_t node = 0; node < mesh.size(); ++node) {
            copies.push_back(mesh[node].disk);
        }
    }

    void restart(std::size_t node, bool from_copy = false) {
        mesh.crash(node);
        if (from_copy) {
            mesh[node].disk = copies[node];
        }
        mesh.boot(node);
    }

    void restart_voters(bool from_copies = false) {
        for (std::size_t voter = first_voter; voter < mesh.size(); ++voter) {
            restart(voter, from_copies);
        }
    }

    bool run_until_next_view(std::size_t node = first_voter) {
        const ViewNumber view = mesh.status(node).view;
        return mesh.run_until(40s, [&] { return mesh.status(node).view > view; });
    }

    bool has_notice(std::size_t node, Topic topic) {
        return std::ranges::any_of(mesh[node].host->gossip_store().notices(),
                                   [&](const auto& notice) { return notice.first.topic == topic; });
    }

    void expect_recovery() {
        for (std::size_t node = 0; node < mesh.size(); ++node) {
            mesh[node].side = 0;
            mesh[node].deaf = false;
            mesh[node].uptake = {};
        }
        const Serial command = mesh.submit(post);
        EXPECT_TRUE(
            mesh.run_until(60s, [&] { return mesh.witness().is_logged(command) && mesh.is_caught_up(); }));
        EXPECT_TRUE(mesh.witness().has_logged_all_accepted());
        for (std::size_t node = 0; node < mesh.size(); ++node) {
            EXPECT_THAT(mesh.status(node).alarms, IsEmpty()) << node;
        }
    }

    // The truck stamps a command that reaches nobody, and is silent while the voters keep a later one.
    Serial void_a_command_before_the_cut() {
        mesh[truck].side = 1;
        mesh[relay].side = 2;
        const Serial lost = mesh.submit(truck);
        mesh.run_for(1s);
        mesh.submit(post);
        restart_voters();
        return lost;
    }

    // Only the relays get as far as delivering it.
    Serial deliver_behind_the_consoles_backs(std::size_t console) {
        mesh[post].deaf = mesh[truck].deaf = true;
        const Serial command = mesh.submit(console);
        EXPECT_TRUE(mesh.run_until(2s, [&] { return mesh.witness().is_logged(command); }));
        return command;
    }

    Mesh mesh{{.nodes = 12, .consoles = 2, .founders = 9}, Seed{1}};
    std::vector<Disk> copies;
};

TEST_F(OrderTestimony, AVoidMessageDoesNotStandInForAKeptOneWhicheverWayTheDecisionComes) {
    void_a_command_before_the_cut();
    mesh.tell(truck, relay);
    const Disk unused = mesh[relay].disk;
    ASSERT_TRUE(run_until_next_view());
    mesh.run_for(1s);
    const Packet late = mesh[truck].host->packet();

    mesh.tell(first_voter, relay, notices_only);
    mesh.order(relay).hear_message(*late.messages.back());
    mesh.work(relay);
    EXPECT_THAT(mesh[relay].host->state().log, IsEmpty());

    mesh.crash(relay);
    mesh[relay].disk = unused;
    mesh.boot(relay);
    mesh.tell(truck, relay);
    mesh.tell(first_voter, relay, checkpoint_only);
    EXPECT_THAT(mesh[relay].host->state().log, ElementsAre(std::nullopt));
    expect_recovery();
}

TEST_F(OrderTestimony, ASilentSourcesCommandBeforeTheCutIsNotAcceptedButStampedAgain) {
    const Serial lost = void_a_command_before_the_cut();
    ASSERT_TRUE(run_until_next_view());
    mesh.tell(first_voter, truck, notices_only);
    EXPECT_FALSE(mesh.witness().is_accepted(lost));
    expect_recovery();
    EXPECT_TRUE(mesh.run_until_accepted(lost, 20s));
}

TEST_F(OrderTestimony, RunningSourcesTestifyStampNoMoreAndAreAdmittedAgainAtOnce) {
    restart_voters();
    ASSERT_TRUE(mesh.run_until(3s, [&] { return has_notice(post, Topic::testimony); }));
    mesh.tick();
    mesh.submit(post);
    mesh.work(post);
    EXPECT_EQ(mesh.order(post).backlog(), 0U);

    const Instant testified = mesh.now();
    ASSERT_TRUE(run_until_next_view());
    EXPECT_LE(mesh.now() - testified, 2s + 10s);  // the wait for testimony is never cut short
    EXPECT_THAT(mesh.status(first_voter).sources, ElementsAre(Mesh::id(post), Mesh::id(truck)));
}

TEST_F(OrderTestimony, TheLeaderWaitsForAConsoleThatReturnsLate) {
    copy_disks();
    deliver_behind_the_consoles_backs(truck);
    mesh.crash(truck);
    restart(post);
    restart(relay, true);
    restart_voters(true);
    mesh[post].deaf = false;
    mesh.run_for(8s);
    mesh.boot(truck);
    mesh.submit(post);
    expect_recovery();
    EXPECT_EQ(mesh.witness().events().count("commands stamped again"), 0U);
}

TEST_F(OrderTestimony, TheLeaderWaitsForTestifiedMessagesThatAreSlowToArrive) {
    copy_disks();
    deliver_behind_the_consoles_backs(truck);
    for (std::size_t node = 0; node < mesh.size(); ++node) {
        restart(node, node >= relay);
        mesh[node].deaf = false;
        mesh[node].uptake.messages = 0;
    }
    mesh.run_for(20s);
    EXPECT_EQ(mesh.status(relay).view, 1U);
    expect_recovery();
}

TEST_F(OrderTestimony, OneRelaysLogMakesUpForEveryOtherDiskBeingOld) {
    copy_disks();
    ASSERT_TRUE(mesh.run_until_accepted(mesh.submit(truck), 5s));
    mesh.run_for(2s);
    for (std::size_t node = 0; node < mesh.size(); ++node) {
        restart(node, node != relay);
        mesh[node].uptake.checkpoint = 1;
    }
    mesh[relay].side = 1;
    mesh.run_for(2s);
    mesh[relay].side = 0;
    mesh.run_for(1s);
    expect_recovery();
}

TEST_F(OrderTestimony, ANodeWhoseCommitPointIsOnlyAClockPastTheCutMovesBack) {
    for (const Uptake& news : {notices_only, checkpoint_only}) {
        ASSERT_TRUE(mesh.run_until_accepted(mesh.submit(post), 5s));
        mesh.run_for(1s);
        copy_disks();
        mesh.run_for(20s);
        mesh[relay].side = 1;
        restart(post);
        restart(truck);
        restart_voters(true);
        mesh[post].clock_lead = mesh[truck].clock_lead = -mesh.mesh_time();
        ASSERT_TRUE(run_until_next_view());
        ASSERT_GT(mesh.order(relay).watermarks().commit_point.through,
                  mesh.order(first_voter).membership().start);
        mesh.tell(first_voter, relay, news);
        EXPECT_EQ(mesh.status(relay).view, mesh.status(first_voter).view);
        mesh[post].clock_lead = mesh[truck].clock_lead = 0;
        expect_recovery();
    }
}

// Testimony would bring back the truck's command, which the relays have gone past.
TEST_F(OrderTestimony, ADropThatEveryRelayForgetsIsTakenFromAConsole) {
    copy_disks();
    mesh[truck].side = 1;
    mesh.submit(truck);
    mesh.run_for(1s);
    const Serial later = mesh.submit(post);
    ASSERT_TRUE(mesh.run_until(20s, [&] { return has_notice(first_voter, Topic::proposal); }));
    mesh.tell(first_voter, post, notices_only);
    mesh[post].deaf = true;
    ASSERT_TRUE(mesh.run_until(5s, [&] { return mesh.witness().is_logged(later); }));

    restart(post);
    restart(truck);
    restart(relay, true);
    restart_voters(true);
    expect_recovery();
}

TEST_F(OrderTestimony, ADropWaitsUntilAConsoleHasSavedItOrTheCardsHaveHadTenSeconds) {
    const ViewNumber view = mesh.status(relay).view;
    mesh.crash(truck);
    mesh[post].deaf = true;
    mesh.submit(post);
    ASSERT_TRUE(mesh.run_until(20s, [&] { return has_notice(relay, Topic::acceptance); }));
    mesh.run_for(8s);
    EXPECT_EQ(mesh.status(relay).view, view);
    mesh.run_for(4s);
    EXPECT_GT(mesh.status(relay).view, view);
}

TEST_F(OrderTestimony, RestartedVotersAcceptNothingBeforeTheEvidenceIsIn) {
    copy_disks();
    mesh[truck].side = 1;
    mesh.submit(post);
    ASSERT_TRUE(mesh.run_until(20s, [&] { return has_notice(first_voter, Topic::proposal); }));
    mesh.tell(first_voter, post, notices_only);

    restart(post);
    restart(relay, true);
    restart_voters(true);
    mesh.run_for(8s);
    EXPECT_TRUE(has_notice(relay, Topic::proposal));
    EXPECT_EQ(mesh.status(relay).view, 1U);
}

TEST_F(OrderTestimony, ASourceThatHasPlannedItsOwnDropStampsNothingAfterThePlan) {
    mesh[post].side = 1;
    mesh.order(post).sign_off();
    mesh.run_for(1s);
    mesh.order(post).sign_on();
    mesh.submit(post);
    mesh.run_for(1s);
    EXPECT_EQ(mesh.order(post).backlog(), 1U);
}

}  // namespace
}  // namespace emberline::order_test
