#include "core/transport/mac/coexistence.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

struct SharedAir : ::testing::Test {
    void hear_foreign_frames(Duration gap) {
        for (const Instant end = now + 60s; now < end;) {
            coexistence.hear_foreign(now += gap);
        }
    }

    [[nodiscard]] double yielded_share(float own_rate) const {
        constexpr Slot slots = 20'000;
        double yielded = 0;
        for (Slot slot = 0; slot < slots; ++slot) {
            yielded += coexistence.yields(now, slot, own_rate) ? 1 : 0;
        }
        return yielded / slots;
    }

    Instant now;
    Coexistence coexistence;
};

TEST_F(SharedAir, TheBusierAMeshIsTheMoreItYieldsButNeverHalf) {
    hear_foreign_frames(500ms);
    EXPECT_LT(yielded_share(15), 0.1);
    EXPECT_GT(yielded_share(100), 0.25);
    EXPECT_LT(yielded_share(1000), 0.5);
}

TEST_F(SharedAir, NothingIsYieldedToAnIdleMeshOrToOneThatHasGone) {
    hear_foreign_frames(5s);
    EXPECT_EQ(yielded_share(100), 0);
    hear_foreign_frames(100ms);
    now += 60s;
    EXPECT_EQ(yielded_share(100), 0);
}

}  // namespace
}  // namespace emberline
