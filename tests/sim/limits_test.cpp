#include "sim/limits.h"

#include <gtest/gtest.h>

#include <cmath>

#include "source_folder.h"

namespace emberline {
namespace {

using Kind = Limit::Kind;

TEST(Limits, WithoutAMissEverySeedKeepsTheLimit) {
    EXPECT_FALSE((Limit{Kind::at_most, 5}.objection_to({1, 5, 1})));
    EXPECT_TRUE((Limit{Kind::at_most, 5}.objection_to({1, 5.01, 1})));
    EXPECT_TRUE((Limit{Kind::under, 5}.objection_to({1, 5, 1})));
    EXPECT_FALSE((Limit{Kind::at_least, 5}.objection_to({9, 5, 9})));
    EXPECT_TRUE((Limit{Kind::at_least, 5}.objection_to({9, 4.99, 9})));
}

TEST(Limits, AMissOfSomeSeedsLeavesTheLimitToTheMedianAndBoundsTheWorst) {
    const Limit limit{.value = 5, .miss = Spread{4, 6}};
    EXPECT_FALSE(limit.objection_to({4, 4, 4}));
    EXPECT_FALSE(limit.objection_to({4, 5, 10}));
    EXPECT_TRUE(limit.objection_to({4, 5, 10.1}));
    EXPECT_TRUE(limit.objection_to({4, 5, 5.1, 6}));
}

TEST(Limits, AMissExcusesNoneOfItsKeptSeeds) {
    const Limit limit{.value = 5, .miss = Spread{4, 6}, .kept_seeds = 1};
    EXPECT_FALSE(limit.objection_to({4, 6, 4}));
    EXPECT_TRUE(limit.objection_to({6, 4, 4}));
}

TEST(Limits, AMissOfTheMedianMayNotGrowAndMustGoOnceItIsCured) {
    const Limit limit{.kind = Kind::at_least, .value = 40, .miss = Spread{20, 20}};
    EXPECT_FALSE(limit.objection_to({16, 18, 50}));
    EXPECT_TRUE(limit.objection_to({16, 17.9, 50}));
    EXPECT_TRUE(limit.objection_to({15.9, 18, 50}));
    EXPECT_TRUE(limit.objection_to({40, 40, 40}));
}

TEST(Limits, AMissMayBeThatSomethingNeverHappens) {
    const Limit limit{.value = 5, .miss = Spread{HUGE_VAL, HUGE_VAL}};
    EXPECT_FALSE(limit.objection_to({6, HUGE_VAL, HUGE_VAL}));
    EXPECT_TRUE(limit.objection_to({5, 5, 5}));
}

TEST(Limits, EveryStoryWithAMissHasOneThatCanGrow) {
    for (const auto& [name, story] : read_limits(EMBERLINE_SOURCE_DIR "/tests/sim/limits.toml")) {
        bool has_miss = false;
        bool can_grow = false;
        for (const auto& [row, limit] : story.figures) {
            has_miss = has_miss || limit.miss;
            can_grow = can_grow || (limit.miss && std::isfinite(limit.miss->worst));
        }
        EXPECT_EQ(can_grow, has_miss) << name;
    }
}

TEST(Limits, EveryStoryOfTheTableExists) {
    auto table = read_limits(EMBERLINE_SOURCE_DIR "/tests/sim/limits.toml");
    const testing::UnitTest& tests = *testing::UnitTest::GetInstance();
    for (int place = 0; place < tests.total_test_suite_count(); ++place) {
        const testing::TestSuite& suite = *tests.GetTestSuite(place);
        for (int test = 0; test < suite.total_test_count(); ++test) {
            table.erase(std::string{suite.name()} + '.' + suite.GetTestInfo(test)->name());
        }
    }
    EXPECT_TRUE(table.empty()) << table.begin()->first;
}

}  // namespace
}  // namespace emberline
