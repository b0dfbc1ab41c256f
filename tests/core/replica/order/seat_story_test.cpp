// Who gets a voter's seat, and whom the status names. The witness checks safety throughout.
#include <gmock/gmock.h>

#include "core/replica/order/mesh.h"

namespace emberline::order_test {
namespace {

using testing::Contains;
using testing::Each;
using testing::IsEmpty;
using testing::Not;
using testing::UnorderedElementsAreArray;

void switch_off(Mesh& mesh, std::size_t first, std::size_t past) {
    for (std::size_t node = first; node < past; ++node) {
        mesh.crash(node);
    }
}

void switch_on(Mesh& mesh, std::size_t first, std::size_t past) {
    for (std::size_t node = first; node < past; ++node) {
        mesh.boot(node);
    }
}

std::vector<NodeId> ids(std::size_t first, std::size_t past) {
    std::vector<NodeId> nodes;
    for (std::size_t node = first; node < past; ++node) {
        nodes.push_back(Mesh::id(node));
    }
    return nodes;
}

void found(Mesh& mesh) {
    ASSERT_TRUE(mesh.run_until_admitted());
    mesh.run_for(5s);
}

TEST(OrderSeats, FoundersThatWereOnAndAreOffAgainGetNoSeat) {
    Mesh mesh{{.nodes = 32, .consoles = 1, .founders = 31}, Seed{1}};
    switch_off(mesh, 8, 32);
    mesh.run_for(30s);
    switch_off(mesh, 2, 8);
    mesh.run_for(60s);
    switch_on(mesh, 8, 32);
    ASSERT_TRUE(mesh.run_until_accepted(mesh.submit(0), 60s));
    EXPECT_THAT(mesh.status(0).voters, Each(Not(testing::AnyOfArray(ids(2, 8)))));
}

TEST(OrderSeats, VolunteersThatWereSwitchedOffLongAgoGetNoSeat) {
    Mesh mesh{{.nodes = 16, .consoles = 0, .founders = 9}, Seed{1}};
    mesh.run_for(30s);
    for (std::size_t voter = 11; voter < 16; ++voter) {
        mesh[voter].side = 1 + static_cast<int>(voter);
    }
    mesh.run_for(150s);
    switch_off(mesh, 0, 7);
    mesh.run_for(60s);
    mesh[11].side = 0;
    mesh.run_for(30s);
    EXPECT_GT(mesh.status(7).view, 1U);
    EXPECT_EQ(mesh.status(7).voters, ids(7, 16));
}

TEST(OrderSeats, WithNoSourceAVoterThatRestartsDoesNotHideADeadOne) {
    Mesh mesh{{.nodes = 14, .consoles = 0, .founders = 9}, Seed{1}};
    mesh.run_for(30s);
    mesh.crash(13);
    for (int restart = 0; restart < 3; ++restart) {
        mesh.crash(6);
        mesh.boot(6);
        mesh.run_for(55s);
    }
    EXPECT_THAT(mesh.status(5).voters, Not(Contains(Mesh::id(13))));
}

TEST(OrderSeats, AVolunteersTurnComesHoweverQuicklyViewsEnd) {
    Mesh mesh{{.nodes = 13, .consoles = 1, .founders = 9}, Seed{1}};
    found(mesh);
    mesh.crash(12);
    for (int second = 0; second < 45; ++second) {
        if (second % 5 == 0) {
            mesh.crash(4);
            mesh.boot(4);
        }
        mesh.submit(0);
        mesh.run_for(1s);
    }
    EXPECT_THAT(mesh.status(0).voters, Not(Contains(Mesh::id(12))));
}

TEST(OrderSeats, AVoterThatDiesAsEveryConsoleGoesOffIsReplacedWithinThreeMinutes) {
    for (const std::size_t consoles : {12U, 32U}) {
        Mesh mesh{{.nodes = consoles + 13, .consoles = consoles, .founders = 9}, Seed{1}};
        found(mesh);
        switch_off(mesh, 0, consoles);
        mesh.crash(consoles + 4);
        mesh.run_for(3min);
        EXPECT_THAT(mesh.status(consoles).voters, Not(Contains(Mesh::id(consoles + 4)))) << consoles;
    }
}

// Two voters confirm a command that the other three never hear of, and then die too.
void strand_a_command(Mesh& mesh) {
    found(mesh);
    switch_off(mesh, 3, 6);
    mesh.submit(0);
    mesh.run_for(2s);
}

TEST(OrderSeats, VotersThatDieAfterTheyHaveConfirmedAreMissingToo) {
    Mesh mesh{{.nodes = 6, .consoles = 1, .founders = 6}, Seed{1}};
    strand_a_command(mesh);
    mesh.run_for(3min);
    EXPECT_THAT(mesh.status(0).voters_lost, UnorderedElementsAreArray(ids(3, 6)));
    switch_off(mesh, 1, 3);
    mesh.run_for(2min);
    EXPECT_THAT(mesh.status(0).voters_lost, UnorderedElementsAreArray(ids(1, 6)));
}

TEST(OrderSeats, AVoterNamesThoseThatDiedAfterTheyHadConfirmedThoughNoSourceIsLeft) {
    for (const bool has_frozen : {false, true}) {
        Mesh mesh{{.nodes = 6, .consoles = 1, .founders = 6}, Seed{1}};
        strand_a_command(mesh);
        if (has_frozen) {
            mesh.crash(2);
            mesh.boot(2);
            mesh.run_for(600ms);
        }
        switch_off(mesh, 0, 2);
        mesh.run_for(2min);
        EXPECT_THAT(mesh.status(2).voters_lost,
                    testing::AllOf(testing::SizeIs(5), Not(Contains(Mesh::id(2)))))
            << has_frozen;
    }
}

ViewNumber views_while_a_consoles_boots_keep_dying(bool is_wiped) {
    Mesh mesh{{.nodes = 11, .consoles = 2, .founders = 9}, Seed{1}};
    found(mesh);
    mesh.crash(1);
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(0), 20s));
    const ViewNumber view = mesh.status(0).view;
    for (int boot = 0; boot < 30; ++boot) {
        mesh[1].disk = is_wiped ? Disk{} : mesh[1].disk;
        mesh.boot(1);
        mesh.submit(1);
        mesh.submit(0);
        mesh.run_for(1s);
        mesh.crash(1);
        mesh.run_for(3s);
    }
    const ViewNumber views = mesh.status(0).view - view;
    mesh[1].disk = is_wiped ? Disk{} : mesh[1].disk;
    mesh.boot(1);
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(1), 40s));
    return views;
}

TEST(OrderSeats, AConsoleWhoseBootsDieBeforeTheyAreAdmittedIsMadeToWait) {
    EXPECT_LE(views_while_a_consoles_boots_keep_dying(false), 4U);
}

TEST(OrderSeats, AConsoleThatIsWipedAtEveryBootIsMadeToWait) {
    EXPECT_LE(views_while_a_consoles_boots_keep_dying(true), 4U);
}

TEST(OrderSeats, AConsoleThatSignsOffWhileItAsksIsNoSourceOnceItMayBeSwitchedOff) {
    for (Duration asked = 200ms; asked < 4s; asked += 200ms) {
        Mesh mesh{{.nodes = 11, .consoles = 2, .founders = 9}, Seed{1}};
        found(mesh);
        const auto leave = [&] {
            mesh.order(1).sign_off();
            EXPECT_EQ(mesh.order(1).roles().source, mesh.status(1).sources.size() == 2);
            ASSERT_TRUE(
                mesh.run_until(20s, [&] { return mesh.status(1).admission == SourceState::signed_off; }));
        };
        leave();
        mesh.run_for(5s);
        mesh.order(1).sign_on();
        mesh.run_for(asked);
        leave();
        mesh.crash(1);
        mesh.run_for(1s);
        EXPECT_FALSE(mesh.run_until(10s, [&] { return mesh.status(0).sources.size() > 1; })) << asked.count();
    }
}

TEST(OrderSeats, VotersThatReturnResumeIfNoHistoryHasBegun) {
    for (const bool have_restarted : {true, false}) {
        Mesh mesh{{.nodes = 12, .consoles = 1, .founders = 9}, Seed{1}};
        found(mesh);
        for (std::size_t voter = 3; voter < 12; ++voter) {
            mesh[voter].side = 1;
        }
        const Serial command = mesh.submit(0);
        mesh.order_to_go_on(1, ids(3, 12));
        mesh.run_for(3s);
        mesh.crash(1);
        for (std::size_t voter = 3; voter < 12; ++voter) {
            mesh[voter].side = 0;
            if (have_restarted) {
                mesh.crash(voter);
                mesh.boot(voter);
            }
        }
        mesh.run_for(20s);
        EXPECT_THAT(mesh.status(0).voters_wiped, IsEmpty());
        mesh.run_for(32s);
        mesh.boot(1);
        EXPECT_TRUE(mesh.run_until_accepted(command, 60s)) << have_restarted;
        EXPECT_EQ(mesh.status(0).voters, ids(3, 12));
    }
}

TEST(OrderSeats, AConsoleThatSignsOffKnowsWhetherItsVoteIsNeeded) {
    Mesh mesh{{.nodes = 6, .consoles = 4, .founders = 6}, Seed{1}};
    found(mesh);
    for (std::size_t console = 1; console <= 3; ++console) {
        mesh.order(console).sign_off();
        ASSERT_TRUE(
            mesh.run_until(20s, [&] { return mesh.status(console).admission == SourceState::signed_off; }));
        EXPECT_EQ(mesh.status(console).is_vote_needed, console == 3);
    }
}

TEST(OrderSeats, AConsoleKnowsThatItsVoteIsNeededIfAnotherVoterHasOnlyJustDied) {
    Mesh mesh{{.nodes = 3, .consoles = 2, .founders = 3}, Seed{1}};
    found(mesh);
    mesh.crash(2);
    mesh.order(1).sign_off();
    ASSERT_TRUE(mesh.run_until(20s, [&] { return mesh.status(1).admission == SourceState::signed_off; }));
    EXPECT_TRUE(mesh.status(1).is_vote_needed);
}

TEST(OrderSeats, AConsoleKnowsWhetherItsVoteIsNeededBesideAConsoleThatWasAddedLater) {
    Mesh mesh{{.nodes = 4, .consoles = 3, .founders = 4}, Seed{1}};
    mesh.add_console_by_order(2);
    found(mesh);
    for (const std::size_t console : {2, 1}) {
        mesh.order(console).sign_off();
        ASSERT_TRUE(
            mesh.run_until(20s, [&] { return mesh.status(console).admission == SourceState::signed_off; }));
        EXPECT_EQ(mesh.status(console).is_vote_needed, console == 1);
    }
}

TEST(OrderSeats, AnEmptySecondCopyOfOneOfTwoVotersStopsNothing) {
    Mesh mesh{{.nodes = 2, .consoles = 1, .founders = 2}, Seed{1}};
    found(mesh);
    mesh.add_twin(0, {});
    mesh.run_for(15s);
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(0), 10s));
}

// The other mesh stands for voters that went through some views, which disks then forgot.
class OrderHistories : public testing::Test {
protected:
    void SetUp() override {
        found(burnt);
        found(mesh);
        for (int shift = 0; shift < 3; ++shift) {
            burnt.order(0).sign_off();
            burnt.run_for(10s);
            burnt.order(0).sign_on();
            burnt.run_for(10s);
        }
    }

    bool takes_the_dead_view() {
        const ViewNumber view = mesh.status(1).view;
        mesh.order(1).adopt(mesh.now(), burnt.order(1).checkpoint(false));
        return mesh.status(1).view != view;
    }

    static constexpr Shape shape{.nodes = 4, .consoles = 1, .founders = 3};
    Mesh burnt{shape, Seed{1}};
    Mesh mesh{shape, Seed{1}};
};

TEST_F(OrderHistories, ALaterViewWithAShorterLogIsNotAdopted) {
    ASSERT_TRUE(mesh.run_until_accepted(mesh.submit(0), 10s));
    mesh.run_for(2s);
    EXPECT_FALSE(takes_the_dead_view());
    EXPECT_THAT(mesh.status(1).alarms, Contains(Alarm::views_conflict));
}

TEST_F(OrderHistories, AShorterLogIsNotAdoptedOnceTheMeshIsOnlyOneViewBehindIt) {
    ASSERT_TRUE(mesh.run_until_accepted(mesh.submit(0), 10s));
    for (int shift = 0; shift < 2; ++shift) {
        mesh.order(0).sign_off();
        mesh.run_for(5s);
        mesh.order(0).sign_on();
        mesh.run_for(5s);
    }
    mesh.boot(3);  // one more view seats its new boot
    mesh.run_for(10s);
    ASSERT_EQ(mesh.status(1).view + 1, burnt.status(1).view);
    EXPECT_FALSE(takes_the_dead_view());
    EXPECT_THAT(mesh.status(1).alarms, Contains(Alarm::views_conflict));
}

TEST(OrderSeats, AnOrderToGoOnIsAWaiverOnlyIfMostVotersAnswerWithTheirDisks) {
    for (const bool is_one_wiped : {false, true}) {
        Mesh mesh{{.nodes = 12, .consoles = 1, .founders = 9}, Seed{1}};
        found(mesh);
        const ViewNumber view = mesh.status(0).view;
        switch_off(mesh, 3, 12);
        if (is_one_wiped) {
            mesh[3].disk = {};
        }
        for (std::size_t voter = 3; voter < 8; ++voter) {
            mesh.boot(voter);
        }
        const Serial command = mesh.submit(0);
        mesh.order_to_go_on(0, ids(8, 12));
        EXPECT_EQ(mesh.run_until_accepted(command, 3min), !is_one_wiped);
        EXPECT_LT(mesh.status(0).view, view + (is_one_wiped ? 1 : 5));
    }
}

TEST(OrderSeats, TheLogStandsStillForAMinuteWhileAHistoryIsPrepared) {
    Mesh mesh{{.nodes = 12, .consoles = 1, .founders = 9}, Seed{1}};
    found(mesh);
    mesh.order_to_go_on(1, ids(3, 12));
    mesh.run_for(2s);
    const Serial command = mesh.submit(0);
    EXPECT_FALSE(mesh.run_until_accepted(command, 55s));
    EXPECT_TRUE(mesh.run_until_accepted(command, 30s));
}

// Two consoles, and nine voters.
class OrderMissing : public testing::Test {
protected:
    void SetUp() override { found(mesh); }

    void expect_missing(const std::vector<NodeId>& missing) {
        const OrderStatus status = mesh.status(0);
        EXPECT_EQ(status.pause, Pause::voters);
        EXPECT_EQ(status.waiting_for, missing);
        EXPECT_EQ(status.voters_lost, missing);
        EXPECT_LT(status.voters_to_spare, 0);
    }

    Mesh mesh{{.nodes = 11, .consoles = 2, .founders = 9}, Seed{1}};
};

TEST_F(OrderMissing, FiveVotersThatDieWithAConsoleAreNamed) {
    switch_off(mesh, 1, 7);
    mesh.submit(0);
    mesh.run_for(60s);
    expect_missing(ids(2, 7));
}

TEST_F(OrderMissing, SurvivorsThatRestartAreNotNamed) {
    switch_off(mesh, 2, 7);
    mesh.submit(0);
    mesh.run_for(40s);
    switch_off(mesh, 0, 11);
    switch_on(mesh, 0, 2);
    switch_on(mesh, 7, 11);
    mesh.run_for(60s);
    expect_missing(ids(2, 7));
}

TEST_F(OrderMissing, AllAreNamedIfNoneReturnsAfterAPowerCut) {
    switch_off(mesh, 0, 11);
    mesh.boot(0);
    mesh.run_for(60s);
    expect_missing(ids(2, 11));
}

TEST_F(OrderMissing, WipedVotersAreNamed) {
    switch_off(mesh, 2, 7);
    for (std::size_t voter = 2; voter < 7; ++voter) {
        mesh[voter].disk = {};
    }
    switch_on(mesh, 2, 7);
    mesh.submit(0);
    mesh.run_for(60s);
    expect_missing(ids(2, 7));
    EXPECT_EQ(mesh.status(0).voters_wiped, ids(2, 7));
}

TEST_F(OrderMissing, AVoterThatAnsweredAndThenDiedIsNamed) {
    switch_off(mesh, 0, 11);
    switch_on(mesh, 0, 9);
    mesh.run_for(20s);
    mesh.crash(8);
    mesh.run_for(60s);
    expect_missing(ids(8, 11));
}

TEST_F(OrderMissing, AMajorityThatAnsweredAndThenDiedAtOnceIsNamed) {
    switch_off(mesh, 0, 11);
    switch_on(mesh, 0, 9);
    mesh.run_for(60s);
    expect_missing(ids(9, 11));
    switch_off(mesh, 2, 9);
    mesh.run_for(55s);
    expect_missing(ids(2, 11));

    switch_on(mesh, 2, 9);
    mesh.run_for(60s);
    expect_missing(ids(9, 11));
}

TEST_F(OrderMissing, AMinorityThatAnsweredAndThenDiedIsNamed) {
    switch_off(mesh, 1, 7);
    mesh.submit(0);
    mesh.run_for(200s);
    expect_missing(ids(2, 7));
    switch_off(mesh, 7, 9);
    mesh.run_for(55s);
    expect_missing(ids(2, 9));

    switch_on(mesh, 7, 9);
    mesh.run_for(30s);
    expect_missing(ids(2, 7));
}

TEST_F(OrderMissing, AMajorityThatRunsIsNotNamedHoweverLongItsRoundsGrow) {
    switch_off(mesh, 0, 11);
    switch_on(mesh, 0, 9);
    mesh.run_for(60s);
    for (int look = 0; look < 360 && !HasFailure(); ++look) {
        expect_missing(ids(9, 11));
        mesh.run_for(10s);
    }
}

TEST_F(OrderMissing, ANodeWithAGapBlamesNoVoter) {
    for (std::size_t voter = 2; voter < 11; ++voter) {
        mesh[voter].uptake.entries = 0;
    }
    mesh[1].side = 1;
    mesh[1].uptake.entries = 0;
    ASSERT_TRUE(mesh.run_until_accepted(mesh.submit(0), 20s));
    mesh.run_for(5s);
    mesh.submit(0);
    mesh.run_for(5s);
    mesh[1].side = 0;
    mesh.run_for(20s);
    ASSERT_FALSE(mesh[1].host->is_whole());
    switch_off(mesh, 2, 7);
    mesh.submit(0);
    mesh.run_for(10s);
    EXPECT_EQ(mesh.status(1).pause, Pause::catching_up);
    EXPECT_THAT(mesh.status(1).waiting_for, IsEmpty());
}

}  // namespace
}  // namespace emberline::order_test
