#include "core/replica/history/history_watch.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

// A few units of eleven began it.
const History small{.serial = 1, .count = 1, .roster = 11, .name = 1, .signed_record = {1}};

struct Unit {
    explicit Unit(const Records& records = {})
        : watch{records, writes, gossip, [](ByteView) { return std::optional{small}; }, {}} {}

    WriteQueue writes;
    GossipStore gossip;
    HistoryWatch watch;
};

TEST(HistoryWatch, VotersThatJoinAMinorityDoNotMakeItStopTheFirstHistory) {
    Unit unit;
    const Instant now = Instant{} + std::chrono::minutes{5};
    unit.watch.hear(now, small, true, HistoryWatch::Evidence{.worked = now, .weight = 6});
    ASSERT_EQ(unit.watch.weight_of(small), 6);
    EXPECT_FALSE(unit.watch.is_stopped_by(small));
}

TEST(HistoryWatch, AfterARestartTheHistoryThatHaltedItMayHaveEverySeatFilled) {
    const Unit unit{Records{{"order/halted-by", small.signed_record}}};
    EXPECT_EQ(unit.watch.weight_of(small), voters_max);
}

}  // namespace
}  // namespace emberline
