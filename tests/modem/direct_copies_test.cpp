#include "modem/direct_copies.h"

#include <gmock/gmock.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Address = DirectCopies::Address;

class DirectCopiesTest : public testing::Test {
protected:
    void SetUp() override {
        ASSERT_TRUE(hear(0s, 1, {.frame = Bytes{1}}));
        ASSERT_TRUE(hear(0s, 2, {.frame = Bytes{2}}));
    }
    bool hear(Duration time, std::uint32_t peer, const AgedFrame& aged) {
        return copies.hear(WallTime{time}, Address{peer}, aged);
    }
    std::vector<Address> recipients(Duration time) { return copies.take_recipients(WallTime{time}); }

    DirectCopies copies{1};
    const Bytes frame{9};
};

TEST_F(DirectCopiesTest, WhileTheGroupIsPromptOnePeerASecondGetsOne) {
    EXPECT_TRUE(hear(0ms, 1, {.frame = frame, .is_copy = true}));
    EXPECT_FALSE(hear(1ms, 1, {.frame = frame}));
    EXPECT_FALSE(hear(200ms, 2, {.frame = Bytes{2}, .is_copy = true}));
    EXPECT_THAT(recipients(1s), ElementsAre(Address{1}));
    EXPECT_THAT(recipients(1900ms), IsEmpty());
    EXPECT_THAT(recipients(2s), ElementsAre(Address{2}));
    EXPECT_THAT(recipients(3s), ElementsAre(Address{1}));
    EXPECT_THAT(recipients(6min), IsEmpty());
}

TEST_F(DirectCopiesTest, AllGetOneForAWhileAfterOneHasOvertakenItsOriginal) {
    EXPECT_TRUE(hear(0ms, 1, {.frame = frame, .is_copy = true}));
    EXPECT_FALSE(hear(90ms, 1, {.frame = frame}));
    EXPECT_TRUE(copies.finds_group_held(WallTime{1s}));
    EXPECT_THAT(recipients(1s), SizeIs(2));
    EXPECT_THAT(recipients(3min), SizeIs(1));
}

// Or two nodes would keep each other at it for good.
TEST_F(DirectCopiesTest, HearsayIsHeededButNotPassedOn) {
    EXPECT_TRUE(hear(0s, 1, {.frame = frame, .finds_group_held = true}));
    EXPECT_THAT(recipients(1s), SizeIs(2));
    EXPECT_FALSE(copies.finds_group_held(WallTime{1s}));
}

TEST_F(DirectCopiesTest, TheNumberOfCopiesIsBounded) {
    for (std::uint32_t peer = 1; peer < 500; ++peer) {
        hear(0s, peer, {.frame = frame, .finds_group_held = true});
    }
    EXPECT_THAT(recipients(1s), SizeIs(DirectCopies::peers_max));
}

}  // namespace
}  // namespace emberline
