#include "core/transport/live/baton.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"
#include "core/transport/live/runners.h"

namespace emberline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Slot start = 600;
constexpr NodeId self{10};
constexpr NodeId behind{8};

// Nodes 1 to 20 stand in a file, and each hears two on either side. This one is the tenth.
struct BatonTest : testing::Test {
    BatonTest() {
        for (const int place : {8, 9, 11, 12}) {
            Hello hello;
            for (const int other : {place - 2, place - 1, place + 1, place + 2}) {
                hello.links.push_back(strong_link(static_cast<NodeId>(other), {}));
            }
            hear_hello_from(neighbours, static_cast<NodeId>(place), hello);
        }
    }

    static Callees calling(std::initializer_list<NodeId> nodes) {
        Callees callees;
        for (const NodeId node : nodes) {
            callees.signs.push_back(callees.sign_of(node));
        }
        return callees;
    }

    // It was called first, and calls on the two ahead.
    void pass_on() {
        baton.hear(start, behind, calling({self}));
        std::ignore = baton.pass(start + 1, baton.onwards(1), random);
    }

    Neighbours neighbours{self, false};
    Baton baton{neighbours, 1};
    Random random{Seed{1}};
};

TEST_F(BatonTest, ABatonGoesOnAwayFromWhereItCameTheLongestHopFirst) {
    baton.hear(start, behind, calling({self}));
    EXPECT_THAT(baton.onwards(1), ElementsAre(NodeId{12}, NodeId{11}));
    EXPECT_THAT(baton.onwards(3), IsEmpty());
    Baton back{neighbours, 1};
    back.hear(start, NodeId{12}, calling({self}));
    EXPECT_THAT(back.onwards(1), ElementsAre(NodeId{8}, NodeId{9}));
}

TEST_F(BatonTest, ASecondCalleeTakesTheSecondTurnUnlessItSensesTheFirst) {
    baton.hear(start, behind, calling({NodeId{9}, self}));
    EXPECT_EQ(baton.due(start + 1, long_ago), start + 2);
    baton.sense(start + 1);
    EXPECT_EQ(baton.due(start + 2, long_ago), std::nullopt);
}

TEST_F(BatonTest, SilenceBringsAFewRepeatsAfterTheLastTurn) {
    pass_on();
    Slot sent = start + 1;
    int repeats = 0;
    for (; const auto due = baton.due(sent + 1, long_ago); ++repeats) {
        ASSERT_GT(*due, sent + 2);
        ASSERT_LT(repeats, 10);
        std::ignore = baton.pass(sent = *due, baton.onwards(1), random);
    }
    EXPECT_GE(repeats, 3);
}

TEST_F(BatonTest, ACalleesFrameOrItsCarrierIsAnAnswerAndNoOtherFrameIs) {
    pass_on();
    Baton sensing = baton;
    sensing.sense(start + 2);
    EXPECT_TRUE(sensing.is_idle());
    baton.hear(start + 2, NodeId{9}, {});
    EXPECT_FALSE(baton.is_idle());
    baton.hear(start + 3, NodeId{11}, {});
    EXPECT_TRUE(baton.is_idle());
}

TEST_F(BatonTest, NoOtherNeighbourSharesACalleesSign) {
    int twin = 100;
    while (Callees{}.sign_of(static_cast<NodeId>(twin)) != Callees{}.sign_of(NodeId{12})) {
        ++twin;
    }
    hear_hello_from(neighbours, static_cast<NodeId>(twin), {});
    const Callees callees = baton.pass(start, {NodeId{12}}, random);
    EXPECT_THAT(callees.signs, ElementsAre(callees.sign_of(NodeId{12})));
    EXPECT_NE(callees.sign_of(static_cast<NodeId>(twin)), callees.signs.front());
}

TEST_F(BatonTest, TwoRunnersThatCrossEachKeepTheirWay) {
    Runners runners{neighbours};
    Slot slot = start;
    for (const auto& [sender, next] : {std::pair{behind, NodeId{12}}, {NodeId{12}, behind}}) {
        const auto column = static_cast<Column>(sender);
        runners.note_solved(slot, sender, column);
        runners.hear(slot, sender, column, calling({self}));
        const Runners::Run run = runners.take(slot + 1, true, random).value();
        EXPECT_EQ(run.column, column);
        EXPECT_EQ(run.callees.signs.at(0), run.callees.sign_of(next));
        slot += 2;
    }
}

TEST_F(BatonTest, ARunnerThatHasTurnedRoundIsAnsweredAndEnds) {
    Runners runners{neighbours};
    runners.note_solved(start, behind, 1);
    runners.hear(start + 10, NodeId{9}, 1, calling({self}));
    EXPECT_THAT(runners.take(start + 11, true, random).value().callees.signs, IsEmpty());
}

TEST_F(BatonTest, AFloodStartsARunnerUnlessOneIsNear) {
    Runners runners{neighbours};
    runners.note_solved(start, behind, 1);
    Runners beside_one = runners;
    beside_one.sense(start + 1);
    EXPECT_FALSE(beside_one.take(start + 9, true, random));
    EXPECT_FALSE(runners.take(start + 9, false, random));
    EXPECT_EQ(runners.take(start + 9, true, random).value().callees.signs.size(), 2U);
}

}  // namespace
}  // namespace emberline
