#include "radio/bench_air.h"

namespace emberline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Medium, AFullFrameTakes8480MicrosecondsAndReachesThoseInRange) {
    BenchAir air{stations_at({0, 100, 100.5})};
    air.send(0, 1ms);
    air.finish();
    ASSERT_THAT(air.senders_heard_by(1), ElementsAre(0));
    EXPECT_EQ(air.heard[1][0].at, 1ms + 8480us);
    EXPECT_THAT(air.heard[0], IsEmpty());
    EXPECT_THAT(air.heard[2], IsEmpty());
}

TEST(Medium, HiddenSendersThatOverlapByAMicrosecondAreBothLost) {
    BenchAir air{stations_at({0, 1, 101, -50})};
    air.send(0, 1ms);
    air.send(2, 1ms + full_frame - 1us);
    air.finish();
    EXPECT_THAT(air.heard[1], IsEmpty()) << "the disc has no capture";
    EXPECT_THAT(air.senders_heard_by(3), ElementsAre(0));
    EXPECT_EQ(air.fates[0].collided, 1);
}

TEST(Medium, FramesThatOnlyTouchBothArrive) {
    BenchAir air{stations_at({0, 90, 180})};
    air.send(2, 1ms + full_frame);
    air.send(0, 1ms);
    air.finish();
    EXPECT_THAT(air.senders_heard_by(1), ElementsAre(0, 2));
}

TEST(Medium, ASenderIsDeafForATurnaroundBeforeAndAfter) {
    for (const Duration turnaround : {200us, 1000us}) {
        for (const Duration gap : {turnaround - 1us, turnaround}) {
            Scenario scenario = stations_at({0, 50});
            scenario.radio.turnaround = turnaround;
            BenchAir air{scenario};
            air.send(0, 1ms);
            air.send(1, 1ms + full_frame + gap);
            air.finish();
            EXPECT_EQ(air.heard[0].size(), gap < turnaround ? 0 : 1);
            EXPECT_EQ(air.heard[1].size(), gap < turnaround ? 0 : 1);
        }
    }
}

TEST(Medium, ASlowRadioSendsLate) {
    Scenario scenario = stations_at({0, 50});
    scenario.radio.turnaround = 1ms;
    BenchAir air{scenario};
    EXPECT_EQ(air.send(0, 200us), SendVerdict::taken);
    air.finish();
    EXPECT_EQ(air.fates.at(0).started, 1ms);
}

TEST(Medium, RefusesWhatThePortForbids) {
    BenchAir air{stations_at({0, 50})};
    EXPECT_EQ(air.send(0, 199us), SendVerdict::too_soon);
    EXPECT_EQ(air.send(0, 1ms, 256), SendVerdict::bad_length);
    EXPECT_EQ(air.send(0, 1ms, 0), SendVerdict::bad_length);
    EXPECT_EQ(air.send(0, 200us), SendVerdict::taken);
    EXPECT_EQ(air.send(0, 199us + full_frame), SendVerdict::overlaps);
    for (std::size_t sends = 1; sends < sends_waiting_max; ++sends) {
        EXPECT_EQ(air.send(0, 10ms * sends), SendVerdict::taken);
    }
    EXPECT_EQ(air.send(0, 900ms), SendVerdict::too_many);
    air.medium.power_off(1);
    EXPECT_EQ(air.send(1, 1ms), SendVerdict::station_off);
    air.finish();
    EXPECT_EQ(air.fates.size(), sends_waiting_max);
}

TEST(Medium, CarrierSenseCoversTheLast128MicrosecondsEvenOfADroppedFrame) {
    const auto is_skipped = [](TrueTime sensed) {
        Scenario scenario = stations_at({0, 50});
        scenario.radio.loss_min = scenario.radio.loss_max = 1;
        BenchAir air{scenario};
        air.send(0, 1ms);
        air.send(1, sensed + radio_turnaround, 20, true);
        air.finish();
        EXPECT_EQ(air.fates.size() + air.skipped.size(), 2);
        return !air.skipped.empty();
    };
    EXPECT_FALSE(is_skipped(999us));
    EXPECT_TRUE(is_skipped(1001us));
    EXPECT_TRUE(is_skipped(1ms + full_frame + 127us));
    EXPECT_FALSE(is_skipped(1ms + full_frame + 128us));
}

TEST(Medium, ASkippedSendLeavesItsStationListening) {
    BenchAir air{stations_at({0, 50})};
    air.send(0, 1ms);
    air.send(1, 3ms, 20, true);
    air.finish();
    EXPECT_THAT(air.skipped, ElementsAre(1));
    EXPECT_THAT(air.senders_heard_by(1), ElementsAre(0));
}

TEST(Medium, ReportsNoiseOnlyIfAskedAndOnlyAtPolls) {
    BenchAir air{stations_at({0, 90, 90, 180})};
    air.medium.configure(1, {.report_noise = true});
    air.send(0, 1ms);
    air.send(3, 2ms);
    air.send(0, 30ms);
    air.finish();
    ASSERT_EQ(air.noise[1].size(), 1) << "the frame that it received was no noise";
    EXPECT_EQ(air.noise[1][0].started, Instant{8 * carrier_window});
    EXPECT_EQ(air.noise[1][0].ended, Instant{82 * carrier_window});
    EXPECT_THAT(air.noise[2], IsEmpty());
}

TEST(Medium, AGapThatNoPollSeesDoesNotSplitNoise) {
    BenchAir air{stations_at({0, 90, 90, 180})};
    air.medium.configure(1, {.report_noise = true});
    for (const TrueTime start : {1000us, 1150us + full_frame}) {
        air.send(0, start);
        air.send(3, start);
    }
    air.finish();
    EXPECT_EQ(air.noise[1].size(), 1);
}

TEST(Medium, ASenderSensesNoNoiseUnderItsOwnFrame) {
    BenchAir air{stations_at({0, 50})};
    air.medium.configure(1, {.report_noise = true});
    air.send(0, 1ms);
    air.send(1, 1ms);
    air.finish();
    EXPECT_THAT(air.noise[1], IsEmpty());
}

TEST(Medium, AHeldStationIsJudgedAsIfItHadAnsweredAtOnce) {
    for (const bool answers : {false, true}) {
        BenchAir air{stations_at({0, 50})};
        air.send(0, 1ms);
        const TrueTime woken = 900us + full_frame;
        air.medium.advance_to(woken);
        air.medium.hold(1);
        air.medium.advance_to(woken + radio_turnaround);
        EXPECT_THAT(air.heard[1], IsEmpty());
        if (answers) {
            EXPECT_EQ(air.send(1, woken + radio_turnaround), SendVerdict::taken);
        }
        air.medium.release(1);
        EXPECT_EQ(air.heard[1].size(), answers ? 0 : 1);
        EXPECT_EQ(air.fates.at(0).unheard, answers ? 1 : 0);
    }
}

TEST(Medium, AHeldStationSensesTheCarrierOfItsOwnTime) {
    BenchAir air{stations_at({0, 50})};
    air.send(0, 1ms);
    air.medium.advance_to(1100us + full_frame);
    air.medium.hold(1);
    air.medium.advance_to(1300us + full_frame);
    air.send(1, 1300us + full_frame, 20, true);
    air.medium.release(1);
    air.finish();
    EXPECT_THAT(air.skipped, ElementsAre(1));
}

TEST(Medium, AStationThatIsPausedOrDownForAnyOfAFrameMissesIt) {
    BenchAir air{stations_at({0, 50, 60, 70})};
    air.send(0, 1ms);
    air.send(1, 15ms);
    air.medium.advance_to(2ms);
    air.medium.set_paused(1, true);
    air.medium.power_off(2);
    air.medium.advance_to(3ms);
    air.medium.set_paused(1, false);
    air.medium.power_on(2);
    air.finish();
    ASSERT_EQ(air.fates.size(), 1) << "the pause dropped the waiting send";
    EXPECT_EQ(air.fates[0].unheard, 2);
    EXPECT_EQ(air.fates[0].arrived, 1);
    air.send_alone(0);
    EXPECT_EQ(air.fates.at(1).arrived, 3);
}

TEST(Medium, APowerCutSpoilsTheFrameOnAirWhichStillCounts) {
    BenchAir air{stations_at({0, 50})};
    air.send(0, 1ms);
    air.medium.advance_to(2ms);
    air.medium.power_off(0);
    air.finish();
    EXPECT_EQ(air.fates.size(), 1);
    EXPECT_THAT(air.heard[1], IsEmpty());
}

TEST(Medium, PartitionsJamsAndMutesAllApplyAndThenEnd) {
    Scenario scenario = stations_at({0, 1, 2, 3, 4});
    scenario.faults = {{0s, 1s, FaultKind::partition, {NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}}},
                       {0s, 1s, FaultKind::partition, {NodeId{4}, NodeId{5}}},
                       {0s, 1s, FaultKind::jam, {NodeId{1}}},
                       {0s, 1s, FaultKind::mute, {NodeId{2}}}};
    BenchAir air{scenario};
    for (Station station = 0; station < 5; ++station) {
        air.send_alone(station);
    }
    EXPECT_THAT(air.senders_heard_by(0), IsEmpty());
    EXPECT_THAT(air.senders_heard_by(1), ElementsAre(0, 2));
    EXPECT_THAT(air.senders_heard_by(2), ElementsAre(0));
    EXPECT_THAT(air.senders_heard_by(3), IsEmpty());
    EXPECT_THAT(air.senders_heard_by(4), IsEmpty());
    air.finish();
    air.send_alone(1);
    EXPECT_EQ(air.fates.back().arrived, 4);
}

TEST(Medium, APartitionDrawnInMidFrameStopsItUntilTheHeal) {
    BenchAir air{stations_at({0, 50})};
    air.send(0, 1ms);
    air.medium.advance_to(5ms);
    air.medium.add_fault({.at = 5ms, .kind = FaultKind::partition, .nodes = {NodeId{1}}});
    air.finish();
    EXPECT_THAT(air.heard[1], IsEmpty());
    air.medium.heal();
    air.send_alone(0);
    EXPECT_EQ(air.heard[1].size(), 1);
}

TEST(Medium, ADrivingStationIsHeardWhileItIsInRange) {
    Scenario scenario = stations_at({0, 0});
    scenario.nodes[1].moves = {{10s, {200, 0}}};
    BenchAir air{scenario};
    for (const TrueTime time : {4900ms, 5100ms}) {
        air.medium.advance_to(time);
        air.send_alone(0);
        air.send_alone(1);
    }
    EXPECT_EQ(air.heard[0].size(), 1);
    EXPECT_EQ(air.heard[1].size(), 1);
}

TEST(Medium, ListedLinksAreDirectedAndCollide) {
    Scenario scenario = stations_at({0, 0, 0});
    scenario.radio.links = {{NodeId{1}, NodeId{2}, 0}, {NodeId{3}, NodeId{2}, 1}};
    BenchAir air{scenario};
    for (const Station station : {0U, 1U, 2U}) {
        air.send_alone(station);
    }
    air.send(0, 50ms);
    air.send(2, 50ms);
    air.finish();
    EXPECT_THAT(air.heard[0], IsEmpty());
    EXPECT_THAT(air.senders_heard_by(1), ElementsAre(0));
    EXPECT_THAT(air.heard[2], IsEmpty());
}

}  // namespace
}  // namespace emberline
