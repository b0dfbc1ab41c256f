#include "core/transport/live/nack_timer.h"

#include <gtest/gtest.h>

#include "core/transport/live/filled_buffer.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

class NackTimerStory : public ::testing::Test {
public:
    void update(std::uint64_t backlog = 0, bool forwarder = false) {
        nack_timer.update(now, buffer, watermarks, backlog, forwarder);
    }
    void hear_rank(int rank) { nack_timer.hear_report(now, {.ranks = {{0, rank}}}, buffer, watermarks); }
    void get_rows(int rank) {
        fill_up(buffer, now, 0, 0, rank);
        update();
    }

    // Returns the wait before the last of them.
    Duration send_nack(int times) {
        Duration wait{};
        for (; times > 0; --times) {
            wait = nack_timer.next_nack().value() - now;
            now += wait;
            EXPECT_GT(nack_timer.send_nack(now), 0);
        }
        return wait;
    }

    Instant now{1h};
    CodingBuffer buffer;
    Watermarks watermarks;  // its commit point is at stamp 0, and so past the first of the stocked messages
    NackTimer nack_timer;
};

TEST_F(NackTimerStory, ALackThatMendsItselfCostsNoNack) {
    hear_rank(2);
    EXPECT_EQ(nack_timer.lag(buffer), 2);
    EXPECT_EQ(nack_timer.send_nack(now), 0);
    now += stamp_tick;
    get_rows(2);
    EXPECT_FALSE(nack_timer.next_nack());
}

TEST_F(NackTimerStory, ARankThatStaysOutOfReachIsAskedForInVain) {
    hear_rank(2);
    EXPECT_FALSE(nack_timer.asks_in_vain(now + 30s));
    send_nack(4);
    EXPECT_FALSE(nack_timer.asks_in_vain(now));
    EXPECT_TRUE(nack_timer.asks_in_vain(now + 30s));
    nack_timer.note_progress();
    EXPECT_FALSE(nack_timer.asks_in_vain(now + 30s));
}

TEST_F(NackTimerStory, ANodeThatKeepsOneStepBehindAFloodNeverNacks) {
    for (int rank = 1; rank < 100; ++rank) {
        hear_rank(rank + 1);
        now += 2 * stamp_tick;
        get_rows(rank);
        ASSERT_FALSE(nack_timer.is_due(now));
    }
}

TEST_F(NackTimerStory, ALackThatLastsIsAskedForLouderAndLouder) {
    hear_rank(2);
    for (const int level : {1, 2, nack_max, nack_max}) {
        now = nack_timer.next_nack().value();
        EXPECT_EQ(nack_timer.send_nack(now), level);
        EXPECT_FALSE(nack_timer.is_due(now));
    }
}

TEST_F(NackTimerStory, FruitlessNacksGrowRareButNeverStopAndOneRowQuickensThem) {
    hear_rank(5);
    const Duration eager = send_nack(2);
    const Duration weary = send_nack(100);
    EXPECT_GT(weary, 20 * eager);
    EXPECT_EQ(send_nack(100), weary);
    get_rows(2);
    EXPECT_EQ(send_nack(1), eager);
}

TEST_F(NackTimerStory, AComingCollectionPutsANackOffUnlessANeighbourHoldsMore) {
    nack_timer.defer_until(now + 10s);
    hear_rank(2);
    EXPECT_EQ(nack_timer.next_nack(), now + 10s);
    nack_timer.hear_report(now, {.holding = {50, 2}}, buffer, watermarks);
    EXPECT_TRUE(nack_timer.is_due(now + 2s));
}

TEST_F(NackTimerStory, MessagesThatStayUnstableAreAskedAfterOnceTheyAreOverdue) {
    fill_up(buffer, now, 0, 0, 2);
    nack_timer.expect_stability(now + 6s, true);
    update(1);
    EXPECT_FALSE(nack_timer.is_due(now + 5s));
    EXPECT_TRUE(nack_timer.is_due(now + 20s));
    EXPECT_TRUE(nack_timer.is_stuck(now + 20s));

    watermarks.commit_point = watermarks.holding = {1, 2};
    update();
    EXPECT_FALSE(nack_timer.next_nack());
}

TEST_F(NackTimerStory, WhileAllWaitForADeadConsoleOnlyANodeThatLacksAMessageNacks) {
    fill_up(buffer, now, 0, 0, 2);
    const auto nacks_in_ten_seconds = [&](std::uint64_t backlog) {
        int nacks = 0;
        for (const Instant end = now + 10s; now < end; now += 400ms) {
            update(backlog);
            nacks += nack_timer.send_nack(now) > 0 ? 1 : 0;
            nack_timer.hear_report(now, {}, buffer, watermarks);
        }
        return nacks;
    };
    EXPECT_EQ(nacks_in_ten_seconds(1), 0);
    EXPECT_GT(nacks_in_ten_seconds(2), 3);
}

TEST_F(NackTimerStory, NoiseHintsAtAMissedFloodUntilItHasMisledTooOften) {
    int nacks = 0;
    for (int burst = 0; burst < 20; ++burst) {
        for (int frame = 0; frame < 5; ++frame) {
            nack_timer.hear_noise(now += stamp_tick);
        }
        nacks += nack_timer.send_nack(now += 1min) > 0 ? 1 : 0;
    }
    EXPECT_GT(nacks, 0);
    EXPECT_LT(nacks, 10);
}

TEST_F(NackTimerStory, OnlyANeighbourThatLacksNothingExplainsNoise) {
    now += 1s;
    for (int frame = 0; frame < 3; ++frame) {
        nack_timer.hear_noise(now += stamp_tick);
    }
    nack_timer.hear_report(now, {.nack = 1}, buffer, watermarks);
    EXPECT_TRUE(nack_timer.next_nack());
    nack_timer.hear_report(now, {}, buffer, watermarks);
    EXPECT_FALSE(nack_timer.next_nack());
}

TEST_F(NackTimerStory, ANewViewForgetsWhatNeighboursHadInTheOld) {
    nack_timer.hear_report(now, {.holding = {50, 2}, .ranks = {{0, 3}}}, buffer, watermarks);
    nack_timer.reset();
    EXPECT_FALSE(nack_timer.next_nack());
}

TEST_F(NackTimerStory, OfMoreLacksThanItCanListItKeepsTheOldest) {
    hear_rank(1000);
    for (Generation later = 1; later < 200; ++later) {
        nack_timer.hear_report(now, {.ranks = {{later, 1}}}, buffer, watermarks);
    }
    update();
    EXPECT_GT(nack_timer.lag(buffer), 1000);
    EXPECT_LT(nack_timer.lag(buffer), 1199);
}

}  // namespace
}  // namespace emberline
