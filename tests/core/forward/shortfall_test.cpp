#include "core/forward/shortfall.h"

#include <gtest/gtest.h>

#include "core/stock/stocked.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

class ShortfallStory : public ::testing::Test {
public:
    void update(std::uint64_t backlog = 0, bool forwarder = false) {
        shortfall.update(now, stock, marks, backlog, forwarder);
    }
    void hear_rank(int rank) { shortfall.hear_report(now, {.ranks = {{0, rank}}}, stock, marks); }
    void get_rows(int rank) {
        stock_up(stock, now, 0, 0, rank);
        update();
    }

    // Returns the wait before the last of them.
    Duration plead(int times) {
        Duration wait{};
        for (; times > 0; --times) {
            wait = shortfall.next_plea().value() - now;
            now += wait;
            EXPECT_GT(shortfall.plead(now), 0);
        }
        return wait;
    }

    Instant now{1h};
    Stock stock;
    Marks marks;  // its frontier is at stamp 0, and so past the first of the stocked parcels
    Shortfall shortfall;
};

TEST_F(ShortfallStory, ALackThatMendsItselfCostsNoPlea) {
    hear_rank(2);
    EXPECT_EQ(shortfall.lag(stock), 2);
    EXPECT_EQ(shortfall.plead(now), 0);
    now += stamp_tick;
    get_rows(2);
    EXPECT_FALSE(shortfall.next_plea());
}

TEST_F(ShortfallStory, ANodeThatKeepsOneStepBehindAFloodNeverPleads) {
    for (int rank = 1; rank < 100; ++rank) {
        hear_rank(rank + 1);
        now += 2 * stamp_tick;
        get_rows(rank);
        ASSERT_FALSE(shortfall.is_due(now));
    }
}

TEST_F(ShortfallStory, ALackThatLastsIsAskedForLouderAndLouder) {
    hear_rank(2);
    for (const int level : {1, 2, plea_max, plea_max}) {
        now = shortfall.next_plea().value();
        EXPECT_EQ(shortfall.plead(now), level);
        EXPECT_FALSE(shortfall.is_due(now));
    }
}

TEST_F(ShortfallStory, FruitlessPleasGrowRareButNeverStopAndOneRowQuickensThem) {
    hear_rank(5);
    const Duration eager = plead(2);
    const Duration weary = plead(100);
    EXPECT_GT(weary, 20 * eager);
    EXPECT_EQ(plead(100), weary);
    get_rows(2);
    EXPECT_EQ(plead(1), eager);
}

TEST_F(ShortfallStory, AComingRoundPutsAPleaOffUnlessANeighbourHoldsMore) {
    shortfall.defer_until(now + 10s);
    hear_rank(2);
    EXPECT_EQ(shortfall.next_plea(), now + 10s);
    shortfall.hear_report(now, {.holding = {50, 2}}, stock, marks);
    EXPECT_TRUE(shortfall.is_due(now + 2s));
}

TEST_F(ShortfallStory, ParcelsThatStayUnstableAreAskedAfterOnceTheyAreOverdue) {
    stock_up(stock, now, 0, 0, 2);
    shortfall.expect_stability(now + 6s, true);
    update(1);
    EXPECT_FALSE(shortfall.is_due(now + 5s));
    EXPECT_TRUE(shortfall.is_due(now + 20s));
    EXPECT_TRUE(shortfall.is_stuck(now + 20s));

    marks.frontier = marks.holding = {1, 2};
    update();
    EXPECT_FALSE(shortfall.next_plea());
}

TEST_F(ShortfallStory, NoiseHintsAtAMissedFloodUntilItHasMisledTooOften) {
    int pleas = 0;
    for (int burst = 0; burst < 20; ++burst) {
        for (int frame = 0; frame < 5; ++frame) {
            shortfall.hear_noise(now += stamp_tick);
        }
        pleas += shortfall.plead(now += 1min) > 0 ? 1 : 0;
    }
    EXPECT_GT(pleas, 0);
    EXPECT_LT(pleas, 10);
}

TEST_F(ShortfallStory, OnlyANeighbourThatLacksNothingExplainsNoise) {
    now += 1s;
    for (int frame = 0; frame < 3; ++frame) {
        shortfall.hear_noise(now += stamp_tick);
    }
    shortfall.hear_report(now, {.plea = 1}, stock, marks);
    EXPECT_TRUE(shortfall.next_plea());
    shortfall.hear_report(now, {}, stock, marks);
    EXPECT_FALSE(shortfall.next_plea());
}

TEST_F(ShortfallStory, ANewViewForgetsWhatNeighboursHadInTheOld) {
    shortfall.hear_report(now, {.holding = {50, 2}, .ranks = {{0, 3}}}, stock, marks);
    shortfall.reset();
    EXPECT_FALSE(shortfall.next_plea());
}

}  // namespace
}  // namespace emberline
