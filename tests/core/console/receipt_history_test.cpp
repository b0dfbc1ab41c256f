#include <gtest/gtest.h>

#include "core/console/receipt_board.h"

namespace emberline {
namespace {

TEST(ReceiptHistory, ABoardForgetsAndRefusesTheSheetsOfAnotherHistory) {
    constexpr NodeId gate{7};
    const Notice old = receipt_notice(gate, 9 * receipt_versions_per_index, {.through = 9});
    GossipStore gossip;
    ReceiptBoard board{gossip};
    ASSERT_TRUE(board.offer(old));
    board.post_request(NodeId{1}, {{gate, 3}});

    board.enter_history(200'000);
    EXPECT_FALSE(board.offer(old));
    EXPECT_EQ(board.sheet_of(gate), std::nullopt);
    EXPECT_EQ(gossip.notices().size(), 1U);

    EXPECT_TRUE(
        board.offer(board.in_history(receipt_notice(gate, 3 * receipt_versions_per_index, {.through = 3}))));
    EXPECT_EQ(board.sheet_of(gate).value().through, 3U);
}

}  // namespace
}  // namespace emberline
