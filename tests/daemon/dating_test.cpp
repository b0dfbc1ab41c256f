#include "daemon/api/dating.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

TEST(RisingCount, APipelineKeepsItsOrderThoughALaterRequestIsReadInBetween) {
    RisingCount count;
    const std::int64_t open = count.next(WallTime{1000ms});
    const std::int64_t other = count.next(WallTime{1300ms});
    const std::int64_t close = count.next(WallTime{1000ms});
    EXPECT_LT(open, close);
    EXPECT_LT(close, other);
    EXPECT_LT(close, count.next(WallTime{1001ms}));
}

}  // namespace
}  // namespace emberline
