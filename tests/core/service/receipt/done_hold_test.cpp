#include "core/service/receipt/done_hold.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr LogIndex first_live = 10;

ReceiptSheet sheet(unsigned boot, LogIndex through) {
    return {.through = through, .boot = tag_of(BootId{boot}, true)};
}

// How long a "done" waits after the last of these sheets, which come 20 s apart.
Duration wait_after(const std::vector<ReceiptSheet>& sheets) {
    DoneHold hold;
    Instant now;
    for (const ReceiptSheet& heard : sheets) {
        std::ignore = hold.release(now += 20s, {});
        hold.hear(now, NodeId{7}, heard, first_live);
    }
    return hold.next_deadline().value_or(now) - now;
}

TEST(DoneHold, OnlyABootsFirstReceiptWaits) {
    EXPECT_EQ(wait_after({sheet(1, 10)}), 3s);
    EXPECT_EQ(wait_after({sheet(1, 10), sheet(1, 11)}), 0s);
}

TEST(DoneHold, AUnitThatCannotBeACopyNeverWaits) {
    EXPECT_EQ(wait_after({{.through = 10, .boot = tag_of(BootId{~0ULL})}}), 0s);
}

TEST(DoneHold, TwoBootsThatMayBothRunWaitForTheQuestion) {
    EXPECT_EQ(wait_after({sheet(1, 10), sheet(2, 11)}), 15s);
    EXPECT_EQ(wait_after({sheet(1, 9), sheet(2, 9)}), 15s);
}

TEST(DoneHold, AKeptSheetOfAnEarlierBootIsNoTwin) {
    EXPECT_EQ(wait_after({sheet(1, 9), sheet(2, 10)}), 3s);
    EXPECT_EQ(wait_after({sheet(2, 10), sheet(1, 9)}), 3s);
    EXPECT_EQ(wait_after({sheet(2, 10), sheet(1, 9), sheet(2, 11)}), 0s);
}

TEST(DoneHold, AnEarlierEntryThatTwoBootsHaveWaitsForTheQuestionHoweverTheirSheetsEnd) {
    for (const auto& [first, second] : {std::pair{8U, 9U}, {9U, 8U}, {8U, 10U}, {10U, 8U}}) {
        DoneHold hold;
        const Instant now;
        hold.hear(now, NodeId{7}, sheet(1, first), first_live);
        hold.hear(now, NodeId{7}, sheet(2, second), first_live);
        std::ignore = hold.release(now + 14s, {});
        EXPECT_FALSE(hold.hold(NodeId{7}, 9));
        EXPECT_TRUE(hold.hold(NodeId{7}, 8));
        EXPECT_EQ(hold.release(now + 15s, {}).size(), 1U);
    }
}

TEST(DoneHold, AKeptSheetDoesNotSpareTheFirstLiveOneItsWait) {
    EXPECT_EQ(wait_after({sheet(1, 9), sheet(1, 10)}), 3s);
}

}  // namespace
}  // namespace emberline
