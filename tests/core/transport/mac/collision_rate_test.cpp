#include "core/transport/mac/collision_rate.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace emberline {
namespace {

// A hundred slots, in each of which every contender sends with this chance. Returns the frames that arrive.
int contend(CollisionRate& din, int contenders, double chance, Random& random) {
    constexpr int slots = 100;
    int arrived = 0;
    for (int slot = 0; slot < slots; ++slot) {
        int senders = 0;
        for (int one = 0; one < contenders; ++one) {
            senders += random.chance(chance) ? 1 : 0;
        }
        if (senders == 1 && !random.chance(0.3)) {
            din.hear_frame();
            ++arrived;
        } else if (senders > 0) {
            din.hear_noise();
        }
    }
    din.review(slots * stamp_tick);
    return arrived;
}

TEST(CollisionRate, AThousandGuestsBackOffUntilFramesGetThroughAndThenRecover) {
    CollisionRate din;
    Random random{Seed{1}};
    const auto turn = [&](int guests) { return contend(din, guests, din.persistence() / 32, random); };
    EXPECT_EQ(turn(1000), 0);
    EXPECT_TRUE(din.is_jammed());
    int arrived = 0;
    for (int round = 0; round < 20; ++round) {
        arrived += turn(1000);
    }
    EXPECT_GT(arrived, 20 * 15);  // slotted ALOHA gives 26 at best
    for (int round = 0; round < 12; ++round) {
        turn(3);
    }
    EXPECT_EQ(din.persistence(), 1);
}

TEST(CollisionRate, LossAloneIsNoDinEvenInEverySlot) {
    CollisionRate din;
    Random random{Seed{1}};
    for (int round = 0; round < 20; ++round) {
        contend(din, 1, 1, random);
        EXPECT_FALSE(din.is_loud());
    }
}

}  // namespace
}  // namespace emberline
