#include "core/transport/live/inquiry.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

class InquiryTest : public testing::Test {
protected:
    static constexpr Slot start = 10'000;

    // It challenges in every slot in which it wants to, until it has a verdict or so many slots have passed.
    std::optional<Slot> run_for(Slot slots) {
        for (const Slot end = slot + slots; slot < end; ++slot) {
            if (const std::optional<Slot> since = inquiry.take_verdict(slot)) {
                return since;
            }
            if (inquiry.wants_to_challenge(slot)) {
                inquiry.on_challenged(slot);
                ++challenges;
            }
        }
        return std::nullopt;
    }

    Inquiry inquiry;
    Slot slot = start;
    int challenges = 0;
};

TEST_F(InquiryTest, AVerdictTakesEightChallengesAndMoreThanACycle) {
    inquiry.open(slot);
    EXPECT_EQ(run_for(100), start);
    EXPECT_EQ(challenges, 8);
    EXPECT_GT(slot - start, 32);
    EXPECT_FALSE(inquiry.take_false_alarm());

    inquiry.open(slot);
    EXPECT_FALSE(inquiry.is_open()) << "it rests after a verdict";
}

TEST_F(InquiryTest, AnyAnswerEndsIt) {
    inquiry.open(slot);
    EXPECT_FALSE(run_for(40));
    inquiry.note_sign(slot);
    EXPECT_FALSE(run_for(200));
    EXPECT_TRUE(inquiry.take_false_alarm());
    EXPECT_FALSE(inquiry.take_false_alarm());
}

TEST_F(InquiryTest, AnOldSignIsNoAnswer) {
    inquiry.open(slot);
    inquiry.note_sign(start - Inquiry::fresh_time);
    EXPECT_EQ(run_for(100), start);
}

TEST_F(InquiryTest, OthersChallengesDoNotStandInForItsOwn) {
    inquiry.open(slot);
    for (; slot < start + 200; ++slot) {
        inquiry.hear_challenge(slot, NodeId{7});
        EXPECT_FALSE(inquiry.take_verdict(slot));
    }
    EXPECT_FALSE(inquiry.is_open());
}

TEST_F(InquiryTest, OnlyTwoOthersThatGoOnChallengingSecondIt) {
    inquiry.open(slot);
    inquiry.hear_challenge(slot + 1, NodeId{7});
    inquiry.hear_challenge(slot + 5, NodeId{8});
    inquiry.hear_challenge(slot + 20, NodeId{7});
    inquiry.hear_challenge(slot + 26, NodeId{7});
    EXPECT_FALSE(inquiry.is_seconded());
    inquiry.hear_challenge(slot + 30, NodeId{8});
    EXPECT_TRUE(inquiry.is_seconded());
}

}  // namespace
}  // namespace emberline
