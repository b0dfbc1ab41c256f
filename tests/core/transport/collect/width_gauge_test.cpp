#include "core/transport/collect/width_gauge.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

constexpr Stamp minute = std::chrono::minutes{1} / stamp_tick;

Farthest measure(WidthGauge& gauge, Stamp minutes, std::size_t hops, Stamp lived_minutes) {
    return gauge.measure(minutes * minute,
                         std::array{WidthGauge::Sample{NodeId{1}, hops, lived_minutes * minute}});
}

TEST(WidthGauge, ADistanceThatCountsUpInACutIsNotBelievedEvenAtTheHeal) {
    WidthGauge gauge;
    for (Stamp at = 0; at < 60; ++at) {
        const bool is_cut = at >= 5 && at < 40;
        const auto hops = static_cast<std::size_t>(at >= 5 && at <= 40 ? 20 + 2 * at : 20);
        const Farthest farthest = measure(gauge, at, hops, is_cut ? 4 : at);
        ASSERT_EQ(farthest.presumed, at == 0 ? 0U : 20U);
        ASSERT_LE(farthest.living, 20U);
    }
}

TEST(WidthGauge, ALongerWayToALiveTargetCountsAfterASpell) {
    WidthGauge gauge;
    Farthest farthest;
    for (Stamp at = 0; at < 12; ++at) {
        farthest = measure(gauge, at, at < 5 ? 60 : 120, at);
    }
    EXPECT_EQ(farthest.living, 120U);
}

}  // namespace
}  // namespace emberline
