#include "core/transport/mac/lifeline.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr NodeId self{1};
constexpr NodeId near{2};
constexpr NodeId far{3};
constexpr NodeId stranger{9};

struct LifelineTest : testing::Test {
    // By default it has a firm link into the rest of the field.
    NeighbourIndex hear(NodeId sender, float signal_db,
                        Hello hello = {.links = {{.from = stranger, .signal_db = 20}}}) {
        const NeighbourIndex index = neighbours.hear(now, {sender, BootId{1}, 0, 1}, 0, signal_db).index;
        neighbours.hear_hello(index, std::move(hello));
        neighbours.review(now);
        return index;
    }
    NodeId supplier_after(Duration passed) {
        now += passed;
        lifeline.review(now, neighbours, true);
        return lifeline.supplier();
    }
    void fall_behind(NeighbourIndex leader) { neighbours.note_lead(leader, {++messages, now}); }
    void catch_up() { neighbours.note_holding(messages); }

    Instant now{};
    std::uint64_t messages = 0;
    Neighbours neighbours{self, false};
    Lifeline lifeline;
};

TEST_F(LifelineTest, ANodeWithOnlyFaintLinksNamesTheBestBeforeAnyLoad) {
    hear(far, 6);
    hear(near, 7);
    EXPECT_FALSE(lifeline.review(now, neighbours, false));
    EXPECT_TRUE(lifeline.review(now, neighbours, true));
    EXPECT_EQ(lifeline.supplier(), near);
    EXPECT_GT(lifeline.hush(), 4);
    EXPECT_FALSE(lifeline.review(now, neighbours, true));

    hear(NodeId{4}, 20);
    EXPECT_EQ(supplier_after(1s), no_node);
    EXPECT_EQ(lifeline.hush(), 0);
}

TEST_F(LifelineTest, APairThatHangsOnFaintLinksNamesAWayOut) {
    hear(far, 6.5F);
    hear(near, 25, {.links = {{.from = self, .signal_db = 25}}});
    EXPECT_EQ(supplier_after(1s), far);
}

TEST_F(LifelineTest, AFirmNeighbourThatIsStillBootingCounts) {
    neighbours.remember(now, {{.from = near, .signal_db = 20}, {.from = far, .signal_db = 7}});
    hear(far, 7);
    EXPECT_EQ(supplier_after(1s), no_node);
}

TEST_F(LifelineTest, ALinkThatHalfWorksIsNamedOnceTheNodeStaysBehindAndLongerEachTime) {
    const NeighbourIndex leader = hear(near, 10);
    fall_behind(leader);
    EXPECT_EQ(supplier_after(1s), no_node);
    EXPECT_EQ(supplier_after(1s), near);
    EXPECT_EQ(lifeline.hush(), 3);
    EXPECT_TRUE(lifeline.is_unanswered());
    catch_up();
    EXPECT_EQ(supplier_after(100s), near);
    EXPECT_FALSE(lifeline.is_unanswered());
    EXPECT_EQ(supplier_after(50s), no_node);

    fall_behind(leader);
    EXPECT_EQ(supplier_after(0s), no_node);
    hear(near, 10);
    EXPECT_EQ(supplier_after(2s), near);
    catch_up();
    EXPECT_EQ(supplier_after(150s), near);
}

TEST_F(LifelineTest, ANodeBehindAFirmNeighbourAsksForNoHush) {
    fall_behind(hear(far, 10));
    fall_behind(hear(near, 20));
    EXPECT_EQ(supplier_after(6s), no_node);
}

TEST_F(LifelineTest, AHushIsPassedOnWithOneHopFewer) {
    hear(near, 20, {.hush = 5});
    EXPECT_TRUE(lifeline.review(now, neighbours, true));
    EXPECT_EQ(lifeline.hush(), 4);
}

TEST(Hush, AHushTakesTheSameShareOfEverySlotInTheCycle) {
    for (int owned = 0; owned < cycle_slots; ++owned) {
        int taken = 0;
        for (int cycle = 0; cycle < 31; ++cycle) {
            taken += HushPlace::of(cycle * cycle_slots + owned).place < hush_width_max ? 1 : 0;
        }
        EXPECT_EQ(taken, hush_width_max);
    }
}

}  // namespace
}  // namespace emberline
