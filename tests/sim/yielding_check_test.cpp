#include "sim/stories.h"
#include "sim/swarm/yielding.h"

namespace emberline {
namespace {

// Console 1 takes two urgent commands, and console 2 puts the second into the log first.
class YieldingCheck : public testing::Test {
protected:
    [[nodiscard]] bool allows() const { return may_yield(entry, own, newer); }

    Entry entry{.index = 5, .console = node(1)};
    TriedCommand own{true, {node(3)}, {{node(1), 1, 10s}}};
    TriedCommand newer{true, {node(3)}, {{node(1), 2, 12s}, {node(2), 3, 14s}}, 3};
};

TEST_F(YieldingCheck, AnOlderUrgentCommandMayBeVoidBehindANewerOne) {
    EXPECT_TRUE(allows());
}

TEST_F(YieldingCheck, BothMustBeUrgent) {
    own.is_urgent = false;
    EXPECT_FALSE(allows());
    std::swap(own.is_urgent, newer.is_urgent);
    EXPECT_FALSE(allows());
}

TEST_F(YieldingCheck, TheyMustShareATarget) {
    newer.targets = {node(4)};
    EXPECT_FALSE(allows());
}

TEST_F(YieldingCheck, TheNewerMustCountBeforeTheEntry) {
    newer.index = 6;
    EXPECT_FALSE(allows());
    newer.index.reset();
    EXPECT_FALSE(allows());
}

TEST_F(YieldingCheck, OneThatReachedTheConsoleFirstIsNotNewer) {
    newer.tries.front() = {node(1), 0, 8s};
    EXPECT_FALSE(allows());
}

TEST_F(YieldingCheck, OneThatWasInTheConsolesLogAlreadyIsNotNewer) {
    own.tries.front().logged = 3;
    EXPECT_FALSE(allows());
}

TEST_F(YieldingCheck, TheEntrysConsoleMustHaveHadBothOnOneDisk) {
    entry.console = node(2);
    EXPECT_FALSE(allows());
    entry.console = node(1);
    own.tries.front().lost_at = 11s;
    EXPECT_FALSE(allows());
}

}  // namespace
}  // namespace emberline
