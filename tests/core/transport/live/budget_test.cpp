#include "core/transport/live/budget.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

// With the sender, ten nodes share each frame.
constexpr std::size_t neighbours = 9;

class BudgetTest : public testing::Test {
protected:
    void run(int messages, Duration gap, unsigned frames_of_ten_nodes) {
        for (; messages > 0; --messages) {
            wait(gap);
            budget_.earn(1, false);
            budget_.pay(frames_of_ten_nodes, neighbours);
        }
    }
    void wait(Duration span) { budget_.age(now_ += span); }

    Instant now_;
    Neighbours nobody_{NodeId{1}, false};
    Budget budget_{now_, nobody_, false};
};

TEST_F(BudgetTest, TheBalanceRisesWellWithinThePromiseAndFallsAtIt) {
    run(100, 100ms, 4);
    const float saved = budget_.balance();
    EXPECT_GT(saved, 5);
    run(100, 100ms, 6);
    EXPECT_LT(budget_.balance(), saved - 1);
}

TEST_F(BudgetTest, WhatAFaultCostAtOneCommandASecondIsPaidBackInFull) {
    run(60, 1s, 6);
    const float before = budget_.balance();
    budget_.pay(300, neighbours);
    EXPECT_NEAR(budget_.balance(), before - 30, 0.01);
    run(125, 1s, 3);
    EXPECT_LT(budget_.balance(), 0);
    run(25, 1s, 3);
    EXPECT_GT(budget_.balance(), 0);
}

TEST_F(BudgetTest, ANodeThatPaysForMoreNodesEarnsForThemToo) {
    // It pays a third of its own frames, and half of those of two nodes that hear nobody else.
    Neighbours two{NodeId{1}, false};
    for (const NodeId other : {NodeId{2}, NodeId{3}}) {
        hear_hello_from(two, other, {.links = {strong_link(NodeId{1}, {})}});
    }
    Budget dense{now_, two, true};
    dense.earn(15, true);
    budget_.earn(20, true);
    EXPECT_FLOAT_EQ(dense.balance(), budget_.balance());
}

TEST_F(BudgetTest, NeitherSavingsNorDebtsGrowWithoutEnd) {
    run(1000, 100ms, 0);
    const float most = budget_.balance();
    run(100'000, 100ms, 0);
    EXPECT_EQ(budget_.balance(), most);
    run(1000, 100ms, 100);
    const float least = budget_.balance();
    run(100'000, 100ms, 100);
    EXPECT_EQ(budget_.balance(), least);
}

TEST_F(BudgetTest, ADebtOutlastsAShortLullAndAQuietMinuteForgivesTheDeepest) {
    run(1000, 100ms, 100);
    wait(15s);
    EXPECT_LT(budget_.balance(), -30);
    wait(45s);
    EXPECT_EQ(budget_.balance(), 0);
}

TEST_F(BudgetTest, SavingsOutlastALull) {
    run(100, 100ms, 3);
    const float saved = budget_.balance();
    wait(1h);
    EXPECT_EQ(budget_.balance(), saved);
}

TEST_F(BudgetTest, SettlingAndLoneCommandsLeaveNoDebt) {
    budget_.pay(1000, neighbours);
    EXPECT_EQ(budget_.balance(), 0);
    run(100, 10s, 20);
    wait(3s);
    EXPECT_EQ(budget_.balance(), 0);
}

TEST_F(BudgetTest, ANodeThatSpendsLittlePaysForANeighbourThatMustSpendMuch) {
    Random random{Seed{1}};
    Budget busy{now_, nobody_, true};
    Budget quiet{now_, nobody_, true};
    const auto exchange_reports = [&] {
        for (int report = 0; report < 30; ++report) {
            const int busys = busy.reported(random);
            busy.hear(quiet.reported(random));
            quiet.hear(busys);
        }
    };
    exchange_reports();
    busy.pay(100, neighbours);
    exchange_reports();
    EXPECT_NEAR(busy.balance(), -5, 1.5);
    EXPECT_NEAR(quiet.balance(), -5, 1.5);
}

TEST_F(BudgetTest, ARebootedNodeTakesUpItsNeighboursDebt) {
    Random random{Seed{1}};
    run(1000, 100ms, 100);
    Budget rebooted{now_, nobody_, true};
    rebooted.hear(budget_.reported(random));
    EXPECT_EQ(rebooted.balance(), budget_.balance());
}

TEST_F(BudgetTest, ReportsCarryAnyBalanceExactlyInTheMean) {
    Random random{Seed{1}};
    run(1000, 100ms, 0);
    for (int step = 0; step < 30; ++step, budget_.pay(61, neighbours)) {
        constexpr int reports = 2000;
        float sum = 0;
        for (int report = 0; report < reports; ++report) {
            Budget hearer{now_, nobody_, true};
            hearer.hear(budget_.reported(random));
            sum += hearer.balance();
        }
        EXPECT_NEAR(sum / reports, budget_.balance(), 0.5);
    }
}

}  // namespace
}  // namespace emberline
