#include "core/ip/flow.h"

#include <gtest/gtest.h>

namespace emberline::ip {
namespace {

using namespace std::chrono_literals;

constexpr Instant start{100s};

TEST(IpFlow, APeerThatTakesNothingGetsNoMoreAndIsGivenUp) {
    Flow flow{start};
    std::size_t sent = 0;
    for (; flow.room() > 0; sent += 1000) {
        flow.on_sent(1000);
    }
    EXPECT_LT(sent, 270'000);
    EXPECT_EQ(flow.refill_room(), 0);
    EXPECT_FALSE(flow.has_failed(start));
    flow.on_sent(sent);
    EXPECT_TRUE(flow.has_failed(start));
}

TEST(IpFlow, APeerCannotAcknowledgeWhatWasNeverSentOrTakeThatBack) {
    Flow flow{start};
    flow.on_sent(100);
    EXPECT_FALSE(flow.hear(start, {.bytes_heard = 101}, 1));
    EXPECT_TRUE(flow.hear(start, {.bytes_heard = 100}, 1));
    EXPECT_FALSE(flow.hear(start, {.bytes_heard = 99}, 1));
}

TEST(IpFlow, TheRoundTripLeavesOutTheTimeThatThePeerWaited) {
    Flow near{start};
    Flow far{Instant{}};
    ASSERT_TRUE(far.hear(Instant{5s}, near.timing(start), 0));
    ASSERT_TRUE(near.hear(start + 2200ms, far.timing(Instant{6s}), 0));
    EXPECT_EQ(near.round_trip(), 1200ms);
    EXPECT_FALSE(near.has_failed(start + 8s));
    EXPECT_TRUE(near.has_failed(start + 8200ms));
}

TEST(IpFlow, RefillGrowsOnAClearPathAndYieldsToAQueue) {
    Flow flow{start};
    std::uint64_t sent = 0;
    const auto fill_and_hear = [&](Duration trip) {
        const std::uint64_t before = sent;
        while (const std::size_t room = flow.refill_room()) {
            flow.on_sent(room);
            sent += room;
        }
        EXPECT_TRUE(flow.hear(start, {.echo = start - trip, .bytes_heard = sent}, 0));
        return sent - before;
    };
    const auto settle = [&](Duration trip) {
        std::uint64_t window = 0;
        for (int round = 0; round < 10; ++round) {
            window = fill_and_hear(trip);
        }
        return window;
    };
    EXPECT_GT(settle(1200ms), 150'000);
    EXPECT_LT(settle(1600ms), 5000);
}

}  // namespace
}  // namespace emberline::ip
