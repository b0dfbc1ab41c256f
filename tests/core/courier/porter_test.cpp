#include "core/courier/porter.h"

#include <gtest/gtest.h>

#include "core/courier/routed.h"
#include "core/wire/frame_head.h"

namespace emberline {
namespace {

constexpr NodeId next_hop{2};
constexpr NodeId rival{3};
constexpr ErrandId id{.serial = 7, .target = 0};
constexpr Errand load = HeldErrand{1, 500};
constexpr Slot long_after = 10'000;

class PorterStory : public ::testing::Test {
public:
    PorterStory() {
        here.meet(next_hop, {{4}});
        here.routes.refresh();
    }

    static ErrandFrame handed_to(Takers takers, Level level = 100) { return {id, level, takers, load}; }

    Porter::Turn start_and_send() {
        porter.start(id, load, 10);
        return porter.take_turn(10).value();
    }

    int frames_from(Slot slot) {
        int frames = 0;
        for (; slot < long_after; ++slot) {
            frames += porter.take_turn(slot) ? 1 : 0;
        }
        return frames;
    }

    Routed here;
    Porter porter{here.routes, Routed::self, Seed{1}};
};

TEST_F(PorterStory, TheFirstTakerCarriesAnErrandOnInTheNextSlot) {
    EXPECT_FALSE(porter.hear(handed_to({Routed::self}), 10, false));
    const Porter::Turn turn = porter.take_turn(11).value();
    EXPECT_EQ(turn.frame.takers, Takers{next_hop});
    EXPECT_EQ(std::get<HeldErrand>(turn.frame.errand.value()).held, 500);
    EXPECT_FALSE(turn.senses);
}

TEST_F(PorterStory, TheLevelFallsEvenOnADetourSoNoErrandCircles) {
    std::ignore = porter.hear(handed_to({Routed::self}, 1), 5, false);
    EXPECT_FALSE(porter.next_slot());

    Porter other{here.routes, Routed::self, Seed{2}};
    std::ignore = other.hear(handed_to({Routed::self}, 3), 10, false);
    EXPECT_LT(other.take_turn(11).value().frame.level, 3);
}

TEST_F(PorterStory, ASecondTakerGivesWayToABusyCarrier) {
    std::ignore = porter.hear(handed_to({rival, Routed::self}), 10, false);
    EXPECT_TRUE(porter.take_turn(11).value().senses);
    porter.on_send_skipped();
    EXPECT_EQ(frames_from(12), 0);
}

TEST_F(PorterStory, ABystanderAndATakerThatMissedItsSlotStaySilent) {
    std::ignore = porter.hear(handed_to({rival}), 10, false);
    EXPECT_FALSE(porter.take_turn(11));
    std::ignore = porter.hear(handed_to({Routed::self}), 20, false);
    EXPECT_EQ(frames_from(22), 0);
}

TEST_F(PorterStory, AnUnansweredErrandIsRepeatedAndInTheEndGivenUp) {
    start_and_send();
    EXPECT_FALSE(porter.take_turn(11));  // it listens for the next hop
    EXPECT_GT(frames_from(12), 1);
    EXPECT_FALSE(porter.next_slot());
}

TEST_F(PorterStory, TheNextHopsFrameIsTheAcknowledgement) {
    const Level level = start_and_send().frame.level;
    std::ignore = porter.hear(handed_to({rival}, level - 1), 11, false);
    EXPECT_EQ(frames_from(12), 0);
}

TEST_F(PorterStory, NoiseAcknowledgesOnlyIfItHasTheErrandsShape) {
    const Duration late = start_and_send().delay_steps * delay_step;
    const Duration length = air_time(40);
    porter.note_air_time(length);
    porter.hear_noise(11, late, air_time(frame_bytes_max));
    porter.hear_noise(11, late + stamp_tick / errand_parts, length);
    porter.hear_noise(12, late, length);
    EXPECT_TRUE(porter.next_slot());

    porter.hear_noise(11, late, length);
    EXPECT_FALSE(porter.next_slot());
}

TEST_F(PorterStory, ASenderThatFindsTheCarrierBusyTriesAgain) {
    start_and_send();
    porter.on_send_skipped();
    EXPECT_TRUE(porter.take_turn(11));
}

TEST_F(PorterStory, TheTargetTakesAnErrandOnceButAcknowledgesEveryCopy) {
    for (const Slot slot : {10, 20}) {
        EXPECT_EQ(porter.hear(handed_to({Routed::self}), slot, true).has_value(), slot == 10);
        const ErrandFrame answer = porter.take_turn(slot + 1).value().frame;
        EXPECT_EQ(std::tuple(answer.id, answer.level), std::tuple(id, 0));
        EXPECT_FALSE(answer.errand);
    }
    EXPECT_EQ(frames_from(22), 0);
}

}  // namespace
}  // namespace emberline
