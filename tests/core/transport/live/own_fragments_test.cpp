#include "core/transport/live/own_fragments.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

constexpr Column first = FragmentName{10}.column();
constexpr Column second = FragmentName{12}.column();
constexpr Slot much_later = 200;

struct OwnFragmentsTest : testing::Test {
    OwnFragmentsTest() {
        own.add({first, Bytes{1}});
        own.add({second, Bytes{2}});
    }

    OwnFragments own;
};

TEST_F(OwnFragmentsTest, EachGoesOnceIfANeighbourEchoesIt) {
    EXPECT_EQ(own.take_next(0, true).symbol, Bytes{1});
    EXPECT_EQ(own.next(1), 12);
    EXPECT_EQ(own.take_next(1, true).column, second);
    own.hear(std::array{Term{first, 3}, Term{second, 5}});
    EXPECT_FALSE(own.next(much_later));
}

TEST_F(OwnFragmentsTest, AFragmentThatNobodyNamesGoesAgainBeforeNewOnesButNotForEver) {
    std::ignore = own.take_next(0, true);
    own.hear(std::array{Term{first + 1, 3}});
    EXPECT_EQ(own.take_next(much_later, true).column, first);
    EXPECT_EQ(own.take_next(2 * much_later, true).column, first);
    EXPECT_EQ(own.take_next(3 * much_later, true).column, second);
}

TEST_F(OwnFragmentsTest, ABusyCarrierUsesUpNoRepeat) {
    for (Slot slot = 0; slot < 10; ++slot) {
        EXPECT_EQ(own.take_next(slot, true, true).column, first);
        own.on_send_skipped();
    }
    EXPECT_EQ(own.take_next(10, true, true).column, first);
    EXPECT_EQ(own.take_next(11, true, true).column, second);
    EXPECT_GT(own.next_due(), 12);
    EXPECT_EQ(own.take_next(own.next_due().value(), true, true).column, first);
}

TEST_F(OwnFragmentsTest, AChangeOfViewRepeatsTheLastOneUnlessANeighbourHasNamedIt) {
    std::ignore = own.take_next(0, false);
    own.repeat_unheard();
    EXPECT_EQ(own.take_next(1, false).column, first);
    own.hear(std::array{Term{first, 3}});
    own.repeat_unheard();
    EXPECT_EQ(own.take_next(2, false).column, second);
}

TEST_F(OwnFragmentsTest, WhatWasWithheldAtAChangeOfViewCannotEnterAMixAfterIt) {
    EXPECT_EQ(own.take_withheld().back().symbol, Bytes{2});
    EXPECT_EQ(own.unsent(), 2);
    EXPECT_TRUE(own.take_next(0, false).symbol.empty());
}

TEST_F(OwnFragmentsTest, OneOfARetiredGenerationIsNotRepeated) {
    std::ignore = own.take_next(0, true);
    own.retire(12);
    EXPECT_EQ(own.next(much_later), 12);
}

}  // namespace
}  // namespace emberline
