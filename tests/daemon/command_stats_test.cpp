#include "daemon/api/command_stats.h"

#include <gmock/gmock.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr WallTime start{};

CommandUpdate update(Ticket ticket, CommandState state, ReceiptState receipt = ReceiptState::unknown) {
    return {.ticket = ticket, .state = state, .receipts = {{NodeId{7}, receipt}}};
}

bool remembered(Ticket /*ticket*/) {
    return true;
}

TEST(CommandStats, ACommandCountsOnceHoweverOftenItIsTold) {
    CommandStats stats;
    stats.note(update(1, CommandState::queued), start, {});
    stats.note(update(1, CommandState::accepted), start + 1500ms, {});
    stats.note(update(1, CommandState::accepted, ReceiptState::done), start + 4s, {});
    stats.note(update(1, CommandState::accepted, ReceiptState::done), start + 5s, {});
    stats.review(start + 1h, remembered);

    const CommandTotals& totals = stats.totals();
    EXPECT_EQ(totals.submitted, 1);
    EXPECT_EQ(totals.confirmed, 1);
    EXPECT_EQ(totals.unconfirmed + totals.awaiting + totals.failed, 0);
    EXPECT_THAT(totals.to_accept.within, testing::ElementsAre(0, 0, 1, 1, 1, 1, 1, 1, 1));
    EXPECT_DOUBLE_EQ(totals.to_confirm.sum_s, 4);
}

TEST(CommandStats, ASilentTargetCountsOnceThePatienceEndsOrTheCommandIsForgotten) {
    CommandStats stats;
    stats.recall(update(1, CommandState::accepted, ReceiptState::delivered), start);
    stats.recall(update(2, CommandState::accepted, ReceiptState::failed), start);
    stats.note(update(3, CommandState::accepted), start + 1min, {});
    stats.review(start + confirmation_patience, remembered);
    EXPECT_EQ(stats.totals().unconfirmed, 0);
    EXPECT_THAT(stats.newest_open(9), testing::ElementsAre(1, 3));
    EXPECT_THAT(stats.newest_open(1), testing::ElementsAre(3));

    stats.review(start + confirmation_patience + 1s, remembered);
    EXPECT_EQ(stats.totals().unconfirmed, 1);
    EXPECT_EQ(stats.totals().awaiting, 2);
    EXPECT_EQ(stats.totals().failed, 0) << "an earlier boot counted it";

    stats.review(start + confirmation_patience + 2s, [](Ticket) { return false; });
    EXPECT_EQ(stats.totals().unconfirmed, 2);
    EXPECT_EQ(stats.size(), 0);
}

}  // namespace
}  // namespace emberline
