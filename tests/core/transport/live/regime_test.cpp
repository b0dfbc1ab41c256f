#include "core/transport/live/regime.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"
#include "core/transport/sync/fake_node.h"
#include "core/wire/frame_head.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

struct RegimeStory : ::testing::Test {
    RegimeJudge judge_of(Role role) {
        node.config.role = role;
        return {node.context(now), neighbours};
    }

    Regime under_load(RegimeJudge& judge, int fragments_a_second, bool own = false, int seconds = 10) {
        for (int fragment = 0; fragment < seconds * fragments_a_second; ++fragment) {
            judge.count(now += Duration{1s} / fragments_a_second, 1, own);
        }
        judge.judge(now, {});
        return judge.regime();
    }

    void stand_among(int others, bool mobile) {
        for (int other = 0; other < others; ++other) {
            hear_hello_from(neighbours, static_cast<NodeId>(2 + other), {.mobile = mobile});
        }
        std::ignore = neighbours.review(now);
    }

    Instant now;
    testing::FakeNode node{NodeId{1}};
    Neighbours neighbours{NodeId{1}, false};
};

TEST_F(RegimeStory, AQuietConsoleOwnsSpareSlotsUntilTheLoadIsHeavy) {
    RegimeJudge console = judge_of(Role::console);
    EXPECT_GT(under_load(console, 10).load.slots_needed, 1);
    EXPECT_EQ(under_load(console, 30).load.slots_needed, 1);
}

TEST_F(RegimeStory, ABusyConsoleAsksForSlotsUnderAnyLoad) {
    RegimeJudge console = judge_of(Role::console);
    EXPECT_GT(under_load(console, 30, true).load.slots_needed, 10);
}

TEST_F(RegimeStory, AConsoleThatWaitsForSlotsAsksForMoreHoweverLittleItStamps) {
    stand_among(7, true);
    RegimeJudge console = judge_of(Role::console);
    const auto needed_after_three_seconds = [&](bool waits_for_slots) {
        for (int slot = 0; slot < 340; ++slot) {
            console.judge(now += stamp_tick, {.waits_for_slots = waits_for_slots});
        }
        return console.regime().load.slots_needed;
    };
    EXPECT_EQ(needed_after_three_seconds(false), 1);
    EXPECT_GE(needed_after_three_seconds(true), 3);
    EXPECT_EQ(needed_after_three_seconds(false), 1);
}

TEST_F(RegimeStory, ConsolesAtOnePostShareTheSpareSlots) {
    stand_among(11, true);
    RegimeJudge console = judge_of(Role::console);
    EXPECT_EQ(under_load(console, 0).load.slots_needed, 1);
}

TEST_F(RegimeStory, FramesHaveALeastPriceOnlyInADenseSpot) {
    RegimeJudge relay = judge_of(Role::relay);
    stand_among(12, false);
    EXPECT_EQ(under_load(relay, 0).price_min, 0);
    stand_among(24, false);
    EXPECT_GT(under_load(relay, 0).price_min, 0);
}

TEST_F(RegimeStory, OnWeakLinksAFrameCostsTheMoreTheBusierTheAirIs) {
    RegimeJudge relay = judge_of(Role::relay);
    EXPECT_FALSE(under_load(relay, 1).air_price);
    unsigned counter = 0;
    const auto price_at = [&](int frames_a_second) {
        for (int frame = 0; frame < frames_a_second; ++frame) {
            neighbours.hear(now, {.node = NodeId{2}}, counter++ % counter_span, 8);
        }
        neighbours.measure_frame_rate(1s);
        std::ignore = neighbours.review(now);
        return under_load(relay, 1).air_price.value_or(0);
    };
    EXPECT_LT(price_at(1), 0.6);
    EXPECT_GT(price_at(5), 10);
}

TEST_F(RegimeStory, OnWeakLinksOnlyATrueQueueTakesEverySlotAndASmallLagThenAsksForMore) {
    RegimeJudge relay = judge_of(Role::relay);
    neighbours.hear(now, {.node = NodeId{2}}, 0, 8);
    std::ignore = neighbours.review(now);
    node.waiting = 25;
    EXPECT_FALSE(under_load(relay, 5).uses_every_slot);
    relay.judge(now, {.rows_unsolved = 10});
    EXPECT_FALSE(relay.regime().uses_every_slot);
    EXPECT_TRUE(under_load(relay, 12).uses_every_slot);
    for (int slot = 0; slot < 100; ++slot) {
        relay.judge(now, {.rows_behind = 20});
    }
    EXPECT_GT(relay.regime().load.hunger, 2);
    node.waiting = 50;
    for (int second = 0; second < 10; ++second) {
        EXPECT_TRUE(under_load(relay, 5, false, 1).uses_every_slot);
    }
    node.waiting = 5;
    EXPECT_FALSE(under_load(relay, 12).uses_every_slot);
}

TEST_F(RegimeStory, ASharpRiseCountsAsHeavyUntilItLevelsOff) {
    RegimeJudge relay = judge_of(Role::relay);
    EXPECT_FALSE(under_load(relay, 3).uses_every_slot);
    EXPECT_TRUE(under_load(relay, 15, false, 3).uses_every_slot);
    EXPECT_FALSE(under_load(relay, 15, false, 20).uses_every_slot);
}

TEST_F(RegimeStory, ANodeThatLagsAsksForSlotsOnlyOnceItIsStarved) {
    RegimeJudge relay = judge_of(Role::relay);
    const auto hunger_after = [&](Duration behind_for) {
        for (int slot = 0; slot < 100; ++slot) {
            relay.judge(now, {.behind_for = behind_for, .rows_behind = 20});
        }
        return relay.regime().load.hunger;
    };
    EXPECT_EQ(hunger_after(300ms), 0);
    EXPECT_GT(hunger_after(2s), 2);
}

TEST_F(RegimeStory, UnderHeavyLoadOnlyANodeThatLagsMoreThanAllDoAsksForSlots) {
    RegimeJudge relay = judge_of(Role::relay);
    EXPECT_TRUE(under_load(relay, 30).uses_every_slot);
    const auto hunger_at = [&](int rows_behind) {
        for (int slot = 0; slot < 100; ++slot) {
            relay.judge(now, {.rows_behind = rows_behind});
        }
        return relay.regime().load.hunger;
    };
    EXPECT_EQ(hunger_at(25), 0);
    EXPECT_GT(hunger_at(60), 2);
}

TEST_F(RegimeStory, ABacklogInTheMeshKeepsOnlyABusyNodeHeavyAndDoesNotMakeItSo) {
    RegimeJudge relay = judge_of(Role::relay);
    const auto is_heavy_after = [&](int rate) {
        for (int fragment = 0; fragment < 10 * rate; ++fragment) {
            relay.count(now += Duration{1s} / rate, 1, false);
            relay.judge(now, {.worst_backlog = 100});
        }
        return relay.regime().uses_every_slot;
    };
    node.waiting = 100;
    EXPECT_FALSE(is_heavy_after(3));
    EXPECT_TRUE(is_heavy_after(30));
    EXPECT_TRUE(is_heavy_after(3));
    node.waiting = 5;
    EXPECT_TRUE(is_heavy_after(30));
    EXPECT_TRUE(is_heavy_after(11));
    EXPECT_FALSE(is_heavy_after(3));
}

TEST_F(RegimeStory, ANodeBehindAQueueIsHeavyWhileRowsKeepComing) {
    RegimeJudge relay = judge_of(Role::relay);
    EXPECT_FALSE(under_load(relay, 5).uses_every_slot);
    relay.judge(now, {.rows_unsolved = 10});
    EXPECT_TRUE(relay.regime().uses_every_slot);
    relay.judge(now + 3s, {.rows_unsolved = 10});
    EXPECT_FALSE(relay.regime().uses_every_slot);
}

TEST_F(RegimeStory, ANodeGoesOnServingANeighbourThatLagsAfterItsOwnLoadHasPassed) {
    RegimeJudge relay = judge_of(Role::relay);
    EXPECT_TRUE(under_load(relay, 30).uses_every_slot);
    relay.note_lagging_neighbour(now += 10s, 25);
    relay.judge(now, {});
    EXPECT_TRUE(relay.regime().uses_every_slot);
    relay.note_lagging_neighbour(now += 2s, 5);
    relay.judge(now, {});
    EXPECT_FALSE(relay.regime().uses_every_slot);
}

}  // namespace
}  // namespace emberline
