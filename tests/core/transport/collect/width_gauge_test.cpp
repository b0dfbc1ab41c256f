#include "core/transport/collect/width_gauge.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

constexpr Stamp minute = std::chrono::minutes{1} / stamp_tick;

std::size_t measure(WidthGauge& gauge, Stamp minutes, std::size_t hops, Stamp lived_minutes) {
    return gauge.measure(minutes * minute,
                         std::array{WidthGauge::Sample{NodeId{1}, hops, lived_minutes * minute}});
}

TEST(WidthGauge, ADistanceThatCountsUpInACutIsNotBelievedEvenAtTheHeal) {
    WidthGauge gauge;
    for (Stamp at = 0; at < 60; ++at) {
        const bool is_cut = at >= 5 && at < 40;
        const auto hops = static_cast<std::size_t>(at >= 5 && at <= 40 ? 20 + 2 * at : 20);
        ASSERT_EQ(measure(gauge, at, hops, is_cut ? 4 : at), at == 0 ? 0U : 20U);
    }
}

TEST(WidthGauge, ALongerWayToALiveTargetCountsAfterASpell) {
    WidthGauge gauge;
    std::size_t farthest = 0;
    for (Stamp at = 0; at < 12; ++at) {
        farthest = measure(gauge, at, at < 5 ? 60 : 120, at);
    }
    EXPECT_EQ(farthest, 120U);
}

}  // namespace
}  // namespace emberline
