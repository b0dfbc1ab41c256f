#include "core/forward/gauge.h"

#include <gtest/gtest.h>

#include "core/forward/hearing.h"
#include "core/repair/fake_node.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

struct GaugeStory : ::testing::Test {
    Gauge gauge_of(Role role) {
        node.config.role = role;
        return {node.context(now), neighbours, shortfall};
    }

    void load(Gauge& gauge, int pieces_a_second, bool own) {
        for (int piece = 0; piece < 10 * pieces_a_second; ++piece) {
            gauge.count(now += Duration{1s} / pieces_a_second, 1, own);
        }
        gauge.update(now, false, 0);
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
    Shortfall shortfall;
};

TEST_F(GaugeStory, AQuietConsoleOwnsSpareSlotsUntilTheLoadIsHeavy) {
    Gauge console = gauge_of(Role::console);
    load(console, 10, false);
    EXPECT_GT(console.load(now).slots_needed, 1);
    load(console, 30, false);
    EXPECT_EQ(console.load(now).slots_needed, 1);
}

TEST_F(GaugeStory, ABusyConsoleAsksForSlotsUnderAnyLoad) {
    Gauge console = gauge_of(Role::console);
    load(console, 30, true);
    EXPECT_GT(console.load(now).slots_needed, 10);
}

TEST_F(GaugeStory, ConsolesAtOnePostShareTheSpareSlots) {
    stand_among(11, true);
    EXPECT_EQ(gauge_of(Role::console).load(now).slots_needed, 1);
}

TEST_F(GaugeStory, FramesHaveALeastPriceOnlyInADenseSpot) {
    const Gauge relay = gauge_of(Role::relay);
    stand_among(12, false);
    EXPECT_EQ(relay.price_min(now), 0);
    stand_among(24, false);
    EXPECT_GT(relay.price_min(now), 0);
}

TEST_F(GaugeStory, AStarvedNodeListensBetweenItsReports) {
    const Gauge relay = gauge_of(Role::relay);
    EXPECT_FALSE(relay.should_listen(now, now));
    shortfall.hear_report(now, {.holding = {500, 20}}, Stock{}, node.known);
    now += 2s;
    EXPECT_TRUE(relay.should_listen(now, now - 50ms));
    EXPECT_FALSE(relay.should_listen(now, now - 1s));
}

}  // namespace
}  // namespace emberline
