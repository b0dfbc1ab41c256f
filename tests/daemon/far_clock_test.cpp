#include "daemon/client/far_clock.h"

#include <gtest/gtest.h>

#include <random>

namespace emberline {
namespace {

using namespace std::chrono_literals;

std::pair<std::int64_t, std::int64_t> ends_of(const std::string& readings) {
    const std::size_t gap = readings.find("..");
    return {parse_reading(readings.substr(0, gap)).value().ms,
            parse_reading(readings.substr(gap + 2)).value().ms};
}

TEST(FarClock, ASpanHoldsTheTrueReadingWhateverStallsAndDrifts) {
    std::mt19937_64 dice{1};
    const auto up_to = [&](WallDuration most) {
        return WallDuration{dice() % static_cast<std::uint64_t>(most.count())};
    };
    for (int run = 0; run < 2000; ++run) {
        const double rate = 1 + (static_cast<double>(dice() % 1001) - 500) / 1e6;
        const auto reading_at = [&](WallTime time) {
            return std::chrono::floor<std::chrono::milliseconds>((time - WallTime{100s}) * rate).count();
        };
        FarClock clock;
        WallTime now{100s};
        for (int trip = 0; trip < 4; ++trip) {
            const WallTime asked = now += up_to(60s);
            const WallTime read = now += up_to(dice() % 2 == 0 ? 20s : 2ms);
            now += up_to(dice() % 2 == 0 ? 20s : 2ms);
            clock.hear({"boot", reading_at(read)}, asked, now);
            const WallTime given = now - up_to(300s);
            const auto [start, end] = ends_of(clock.readings_around({given, given}));
            ASSERT_LE(start, reading_at(given));
            ASSERT_GT(end, reading_at(given));
        }
    }
}

TEST(FarClock, ASlowRoundTripWidensNoSpanUnlessTheClockIsAnother) {
    FarClock clock;
    clock.hear({"boot", 8000}, WallTime{108s}, WallTime{108s});
    clock.hear({"boot", 15000}, WallTime{109s}, WallTime{118s});
    EXPECT_EQ(clock.readings_around({WallTime{118s}, WallTime{118s}}), "boot.17990..boot.18011");
    clock.hear({"boot", 5000}, WallTime{119s}, WallTime{121s});  // its machine was paused
    EXPECT_EQ(clock.readings_around({WallTime{121s}, WallTime{121s}}), "boot.5000..boot.7003");
    clock.hear({"next", 7000}, WallTime{122s}, WallTime{129s});
    EXPECT_EQ(clock.readings_around({{}, WallTime{122s}}), "..next.7001");
}

}  // namespace
}  // namespace emberline
