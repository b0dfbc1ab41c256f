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

class DatingOfRequests : public testing::Test {
protected:
    struct Dated {
        Submission submission;
        Given given;
    };

    static std::string span(WallTime start, WallTime end) {
        const auto reading = [](WallTime time) {
            return clock_reading({.ms = time.time_since_epoch() / 1ms});
        };
        return reading(start) + ".." + reading(end);
    }

    Dated date(const HttpRequest& request, Submission submission = {}) {
        const Given given = dating.date(submission, {request, {"given"}}, request).value();
        return {submission, given};
    }

    Dated first_try(Token token, const HttpRequest& request) {
        return date(request, {.retry_key = key_of(token, {}, 0), .first_try = true});
    }

    Dating dating;
    WallTime now = std::chrono::floor<std::chrono::milliseconds>(WallClock::now());
};

TEST_F(DatingOfRequests, AStartInTheFutureIsNone) {
    EXPECT_TRUE(date({.query = {{"given", span(now + 10min, now + 10min)}}}).submission.has_no_start);
    EXPECT_EQ(date({.query = {{"given", span(now - 1s, now + 10min)}}}).given.start, now - 1s);
}

TEST_F(DatingOfRequests, ATokenThatFollowsALaterOneOfItsGiverIsDatedBackFromThat) {
    first_try({7, 50'000}, {.query = {{"given", span(now - 4s, now - 3s)}}});
    first_try({8, 50'000}, {.came_after = now - 2s});
    EXPECT_EQ(first_try({7, 45'000}, {.came_after = now}).given.start, now - 9s);
    EXPECT_EQ(first_try({7, 49'000}, {.came_after = now}).given.end, now - 3s);
    EXPECT_EQ(first_try({8, 45'000}, {.came_after = now}).given.start, now - 7s);
    EXPECT_EQ(first_try({7, 55'000}, {.came_after = now}).given.start, now);
    EXPECT_EQ(first_try({9, 45'000}, {.came_after = now}).given.start, now);
}

TEST_F(DatingOfRequests, ThoseWithNoTokenShareNoGiverWithThisMachinesTokens) {
    EXPECT_NE(date({}).submission.giver.value().name,
              first_try(token_for_now(), {}).submission.giver.value().name);
}

TEST_F(DatingOfRequests, ThoseThatWaitedThroughAFreezeCountByTheirArrivalIfThatIsKnown) {
    const auto giver = [&](WallTime came, bool is_known) {
        return date({.came_after = now - 1min, .came_by = came, .came_at_once = is_known}).submission.giver;
    };
    const Giver later = giver(now - 10s, true).value();
    EXPECT_EQ(later.count - giver(now - 20s, true).value().count, 10'000U);
    EXPECT_EQ(giver(now, false), std::nullopt);
}

}  // namespace
}  // namespace emberline
