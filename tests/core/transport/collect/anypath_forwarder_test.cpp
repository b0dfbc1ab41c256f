#include "core/transport/collect/anypath_forwarder.h"

#include <gtest/gtest.h>

#include <ranges>

#include "core/transport/collect/routed.h"
#include "core/wire/frame_head.h"

namespace emberline {
namespace {

constexpr NodeId next_hop{2};
constexpr NodeId rival{3};
constexpr UnicastId id{.serial = 7, .target = {}};
const Unicast load = HeldUnicast{1, 500};
constexpr Slot long_after = 10'000;

class AnypathForwarderStory : public ::testing::Test {
public:
    AnypathForwarderStory() {
        here.meet(next_hop, {{4}});
        here.routes.refresh();
    }

    static UnicastFrame handed_to(NextHops next_hops, Level level = 100) {
        return {id, level, next_hops, load};
    }

    AnypathForwarder::Turn start_and_send() {
        anypath_forwarder.start(id.target, load, 10);
        return anypath_forwarder.take_turn(10).value();
    }

    int frames_from(Slot slot) {
        int frames = 0;
        for (; slot < long_after; ++slot) {
            frames += anypath_forwarder.take_turn(slot) ? 1 : 0;
        }
        return frames;
    }

    Routed here;
    AnypathForwarder anypath_forwarder{here.routes, Routed::self, Seed{1}};
};

TEST_F(AnypathForwarderStory, TheFirstNextHopCarriesAUnicastOnInTheNextSlot) {
    EXPECT_FALSE(anypath_forwarder.hear(handed_to({Routed::self}), 10, false));
    const AnypathForwarder::Turn turn = anypath_forwarder.take_turn(11).value();
    EXPECT_EQ(turn.frame.next_hops, NextHops{next_hop});
    EXPECT_EQ(std::get<HeldUnicast>(turn.frame.unicast.value()).held, 500);
    EXPECT_FALSE(turn.senses);
}

TEST_F(AnypathForwarderStory, TheLevelFallsEvenOnADetourSoNoUnicastCircles) {
    std::ignore = anypath_forwarder.hear(handed_to({Routed::self}, 1), 5, false);
    EXPECT_FALSE(anypath_forwarder.next_slot());

    AnypathForwarder other{here.routes, Routed::self, Seed{2}};
    std::ignore = other.hear(handed_to({Routed::self}, 3), 10, false);
    EXPECT_LT(other.take_turn(11).value().frame.level, 3);
}

TEST_F(AnypathForwarderStory, ASecondNextHopGivesWayToABusyCarrier) {
    std::ignore = anypath_forwarder.hear(handed_to({rival, Routed::self}), 10, false);
    EXPECT_TRUE(anypath_forwarder.take_turn(11).value().senses);
    anypath_forwarder.on_send_skipped();
    EXPECT_EQ(frames_from(12), 0);
}

TEST_F(AnypathForwarderStory, ASkippedSendTakesNoTryFromAnotherCopyOfItsUnicast) {
    const UnicastId sent = start_and_send().frame.id;
    anypath_forwarder.clear();
    std::ignore = anypath_forwarder.hear({sent, 100, {Routed::self}, load}, 10, false);
    anypath_forwarder.on_send_skipped();
    EXPECT_TRUE(anypath_forwarder.take_turn(11));
    EXPECT_EQ(anypath_forwarder.next_slot(), 14);
}

TEST_F(AnypathForwarderStory, ABystanderAndANextHopThatMissedItsSlotStaySilent) {
    std::ignore = anypath_forwarder.hear(handed_to({rival}), 10, false);
    EXPECT_FALSE(anypath_forwarder.take_turn(11));
    std::ignore = anypath_forwarder.hear(handed_to({Routed::self}), 20, false);
    EXPECT_EQ(frames_from(22), 0);
}

TEST_F(AnypathForwarderStory, AnUnansweredUnicastIsRepeatedAndInTheEndGivenUp) {
    start_and_send();
    EXPECT_FALSE(anypath_forwarder.take_turn(11));  // it listens for the next hop
    EXPECT_GT(frames_from(12), 1);
    EXPECT_FALSE(anypath_forwarder.next_slot());
}

TEST_F(AnypathForwarderStory, MoreUnicastsThanItCanHoldAreDroppedAndLaterOnesStillGo) {
    constexpr int burst = 200;
    for (int turn = 0; turn < burst; ++turn) {
        anypath_forwarder.start(id.target, load, 10);
    }
    EXPECT_LT(frames_from(10), burst);
    EXPECT_FALSE(anypath_forwarder.next_slot());
    anypath_forwarder.start(id.target, load, long_after);
    EXPECT_TRUE(anypath_forwarder.take_turn(long_after));
}

TEST_F(AnypathForwarderStory, WhenItsMemoryIsFullItForgetsTheOldestWhichThenPassesForNew) {
    const auto is_new = [&](int serial) {
        const UnicastFrame frame{{static_cast<std::uint16_t>(serial), {}}, 100, {}, load};
        return anypath_forwarder.hear(frame, 10, true).has_value();
    };
    constexpr int many = 100;
    EXPECT_TRUE(std::ranges::all_of(std::views::iota(0, many), is_new));
    EXPECT_FALSE(is_new(many - 1));
    EXPECT_TRUE(is_new(0));
}

TEST_F(AnypathForwarderStory, TheNextHopsFrameIsTheAcknowledgement) {
    UnicastFrame passed_on = start_and_send().frame;
    --passed_on.level;
    std::ignore = anypath_forwarder.hear(passed_on, 11, false);
    EXPECT_EQ(frames_from(12), 0);
}

TEST_F(AnypathForwarderStory, NoiseAcknowledgesOnlyIfItHasTheUnicastsShape) {
    const Duration late = start_and_send().delay_steps * delay_step;
    const Duration length = air_time(40);
    anypath_forwarder.note_air_time(length);
    anypath_forwarder.hear_noise(11, late, air_time(frame_bytes_max));
    anypath_forwarder.hear_noise(11, late + stamp_tick / unicast_parts, length);
    anypath_forwarder.hear_noise(12, late, length);
    EXPECT_TRUE(anypath_forwarder.next_slot());

    anypath_forwarder.hear_noise(11, late, length);
    EXPECT_FALSE(anypath_forwarder.next_slot());
}

TEST_F(AnypathForwarderStory, ASenderThatFindsTheCarrierBusyTriesAgain) {
    start_and_send();
    anypath_forwarder.on_send_skipped();
    EXPECT_TRUE(anypath_forwarder.take_turn(11));
}

TEST_F(AnypathForwarderStory, TheTargetTakesAUnicastOnceButAcknowledgesEveryCopy) {
    for (const Slot slot : {10, 20}) {
        EXPECT_EQ(anypath_forwarder.hear(handed_to({Routed::self}), slot, true).has_value(), slot == 10);
        const UnicastFrame answer = anypath_forwarder.take_turn(slot + 1).value().frame;
        EXPECT_EQ(std::tuple(answer.id, answer.level), std::tuple(id, 0));
        EXPECT_FALSE(answer.unicast);
    }
    EXPECT_EQ(frames_from(22), 0);
}

TEST_F(AnypathForwarderStory, AnOldUnicastDoesNotSwallowANewOneWithItsSerial) {
    std::ignore = anypath_forwarder.hear({.id = id}, 10, false);
    std::ignore = anypath_forwarder.hear(handed_to({Routed::self}), 20, false);
    EXPECT_FALSE(anypath_forwarder.take_turn(21).value().frame.unicast);
    std::ignore = anypath_forwarder.hear(handed_to({Routed::self}), 400, false);
    EXPECT_TRUE(anypath_forwarder.take_turn(401).value().frame.unicast);
}

TEST_F(AnypathForwarderStory, WhoeverSendsHearsOrSensesAHopLeavesItTheNextTwoSlots) {
    const auto slots_left_after = [&](Slot slot) {
        return std::ranges::count_if(std::views::iota(slot + 1, slot + 9),
                                     [&](Slot next) { return anypath_forwarder.is_passing(next); });
    };
    start_and_send();
    EXPECT_EQ(slots_left_after(10), 2);
    std::ignore = anypath_forwarder.hear(handed_to({rival}), 20, false);
    EXPECT_EQ(slots_left_after(20), 2);
    anypath_forwarder.hear_noise(30, {}, air_time(40));
    EXPECT_EQ(slots_left_after(30), 2);

    std::ignore = anypath_forwarder.hear({.id = id}, 40, false);
    EXPECT_EQ(slots_left_after(40), 0) << "nothing follows an acknowledgement";
    anypath_forwarder.hear_noise(50, {}, air_time(200));
    EXPECT_EQ(slots_left_after(50), 0) << "that was a flood's frame";
}

TEST_F(AnypathForwarderStory, ClocksThatQueueUpLeaveTogetherAsFarAsTheyFit) {
    for (SourceIndex index = 0; index <= merged_clocks_max; ++index) {
        anypath_forwarder.start(id.target, ClockUnicast{{{index, {8, 0}}}}, 100);
        EXPECT_FALSE(anypath_forwarder.take_turn(index));
    }
    EXPECT_EQ(
        std::get<ClockUnicast>(anypath_forwarder.take_turn(100).value().frame.unicast.value()).clocks.size(),
        merged_clocks_max);
}

TEST_F(AnypathForwarderStory, ClocksThatAnotherHasTakenAlongAreDropped) {
    const SourceClock mine{1, {16, 0}};
    anypath_forwarder.start(id.target, ClockUnicast{{mine}}, 10);
    std::ignore =
        anypath_forwarder.hear({id, 50, {rival}, ClockUnicast{{{1, {8, 0}}, {2, {8, 0}}}}}, 8, false);
    EXPECT_TRUE(anypath_forwarder.next_slot());
    std::ignore = anypath_forwarder.hear({id, 50, {rival}, ClockUnicast{{mine, {2, {16, 0}}}}}, 9, false);
    EXPECT_FALSE(anypath_forwarder.next_slot());
}

TEST_F(AnypathForwarderStory, InJammedAirItsRepeatsGrowRare) {
    constexpr Slot gap = 50;
    int frames = 0;
    for (Slot slot = 0; slot < long_after; ++slot) {
        if (slot % gap == 0) {
            anypath_forwarder.start(id.target, load, slot);
        }
        frames += anypath_forwarder.take_turn(slot) ? 1 : 0;
    }
    EXPECT_LT(frames, 3 * long_after / gap);
}

}  // namespace
}  // namespace emberline
