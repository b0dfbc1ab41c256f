#include "core/transport/live/budget.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

// With the sender, ten nodes share each frame.
constexpr std::size_t neighbours = 9;

float price_after(Budget& budget, int fragments, unsigned frames_of_ten_nodes) {
    for (; fragments > 0; --fragments) {
        budget.earn(Instant{}, 1);
        budget.pay(frames_of_ten_nodes, neighbours);
    }
    return budget.price();
}

TEST(Budget, FramesStayCheapWellWithinThePromiseAndGrowDearAtIt) {
    Budget budget{Instant{}};
    const float thrifty = price_after(budget, 1000, 4);
    EXPECT_EQ(thrifty, price_after(budget, 1000, 4));
    EXPECT_GT(price_after(budget, 1000, 6), 2 * thrifty);
}

TEST(Budget, ThePriceHasACeilingAndAFaultIsPaidOffInTheEnd) {
    Budget budget{Instant{}};
    const float usual = price_after(budget, 10, 3);
    const float dearest = price_after(budget, 100, 100);
    EXPECT_EQ(price_after(budget, 10'000, 100), dearest);
    EXPECT_GT(price_after(budget, 2, 3), usual);
    EXPECT_FLOAT_EQ(price_after(budget, 1000, 3), usual);
}

TEST(Budget, ALongThriftBuysNoLongSpree) {
    Budget saver{Instant{}};
    Budget fresh{Instant{}};
    price_after(saver, 10'000, 0);
    EXPECT_EQ(price_after(saver, 5, 10), price_after(fresh, 5, 10));
}

TEST(Budget, ANodeThatSpendsLittlePaysForANeighbourThatMustSpendMuch) {
    Random random{Seed{1}};
    Budget busy{Instant{}};
    Budget quiet{Instant{}};
    const float cheapest = quiet.price();
    busy.pay(100, neighbours);
    for (int report = 0; report < 100; ++report) {
        const int busy_debt = busy.reported_debt(random);
        busy.hear_debt(quiet.reported_debt(random));
        quiet.hear_debt(busy_debt);
    }
    EXPECT_GT(quiet.price(), 2 * cheapest);
    EXPECT_NEAR(quiet.price() / busy.price(), 1, 0.2);
}

TEST(Budget, OnlyALongQuietSpellForgivesTheHellos) {
    Budget budget{Instant{}};
    const float cheapest = budget.price();
    budget.earn(Instant{}, 20);
    budget.pay(100, neighbours);
    budget.forgive_if_idle(Instant{15s});
    EXPECT_GT(budget.price(), cheapest);
    budget.forgive_if_idle(Instant{3min});
    EXPECT_EQ(budget.price(), cheapest);
}

TEST(Budget, ALoneCommandAfterAMeshHasSettledLeavesNoDebt) {
    Budget budget{Instant{}};
    budget.pay(300, neighbours);
    budget.earn(Instant{1s}, 1);
    budget.forgive_if_idle(Instant{10s});
    EXPECT_GE(budget.balance(), 0);
}

TEST(Budget, WhatABusySpellLeavesUnspentPaysForCollectionsUpToALimit) {
    Budget budget{Instant{}};
    const float cheapest = budget.price();
    price_after(budget, 100'000, 4);
    const float saved = budget.balance();
    EXPECT_GT(saved, 10);
    EXPECT_LT(saved, 100);
    budget.pay(100, neighbours);
    EXPECT_GT(budget.price(), cheapest);
    budget.set_collecting(true);
    EXPECT_EQ(budget.price(), cheapest);
    EXPECT_FLOAT_EQ(budget.balance(), saved - 10);
}

}  // namespace
}  // namespace emberline
