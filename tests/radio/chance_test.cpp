// The rules that only many frames can show: loss, bursts, noise on the figures, and clocks.
#include <cmath>
#include <set>

#include "radio/bench_air.h"
#include "scenario/geometry.h"

namespace emberline {
namespace {

constexpr int frames = 20'000;

void send_many(BenchAir& air, Station station = 0) {
    for (int frame = 0; frame < frames; ++frame) {
        air.send_alone(station);
    }
}

double share_lost(const BenchAir& air, Station station) {
    return 1 - static_cast<double>(air.heard[station].size()) / frames;
}

TEST(Loss, EachDirectedLinkDrawsItsOwn) {
    Scenario scenario = stations_at(std::vector<double>(20, 0));
    scenario.radio.loss_min = 0.1;
    scenario.radio.loss_max = 0.4;
    BenchAir air{scenario};
    send_many(air);
    std::set<double> losses;
    for (Station station = 1; station < 20; ++station) {
        losses.insert(share_lost(air, station));
    }
    EXPECT_NEAR(*losses.begin(), 0.13, 0.04);
    EXPECT_NEAR(*losses.rbegin(), 0.37, 0.04);
}

TEST(Loss, BurstsKeepTheLongRunLossAndHaveTheirMeanLength) {
    Scenario scenario = stations_at(std::vector<double>(11, 0));
    scenario.radio.loss_min = scenario.radio.loss_max = 0.3;
    scenario.radio.burst = 200ms;
    BenchAir air{scenario};
    send_many(air);
    double lost = 0;
    double spells = 0;
    for (Station station = 1; station <= 10; ++station) {
        lost += share_lost(air, station) * frames;
        for (std::size_t i = 1; i < air.heard[station].size(); ++i) {
            spells += air.heard[station][i].at - air.heard[station][i - 1].at > 10ms ? 1 : 0;
        }
    }
    EXPECT_NEAR(lost / frames / 10, 0.3, 0.02);
    EXPECT_NEAR(lost / spells * 10, 207, 12) << "milliseconds; frames 10 ms apart miss the shortest spells";
}

TEST(Timing, StartTimesUseTheWholeAllowedError) {
    for (const Duration allowed : {20us, 200us}) {
        Scenario scenario = stations_at({0, 50});
        scenario.radio.timing_error = allowed;
        BenchAir air{scenario};
        send_many(air);
        const auto [least, most] = std::ranges::minmax(air.heard[1], {}, &BenchAir::Heard::timing_error);
        EXPECT_EQ(least.timing_error, -allowed);
        EXPECT_EQ(most.timing_error, allowed);
        EXPECT_EQ(least.signal_db, most.signal_db);
    }
}

TEST(Clocks, EachBootStartsAnywhereAndKeepsItsStationsDrift) {
    const Scenario scenario = stations_at(std::vector<double>(200, 0));
    BenchAir air{stations_at({})};
    Medium medium{scenario, air};
    std::set<std::int64_t> drifts;
    for (Station station = 0; station < 200; ++station) {
        medium.power_on(station);
        const DriftingClock first = medium.clock(station);
        medium.power_on(station);
        EXPECT_NE(medium.clock(station).origin, first.origin);
        EXPECT_EQ(medium.clock(station).drift_ppb, first.drift_ppb);
        drifts.insert((first.reading_at(1000s) - first.origin - 1000s).count());
    }
    EXPECT_THAT(*drifts.begin(), testing::AllOf(testing::Ge(-40'000), testing::Lt(-38'000)));
    EXPECT_THAT(*drifts.rbegin(), testing::AllOf(testing::Le(40'000), testing::Gt(38'000)));
}

TEST(Clocks, ADeadlineIsNeverEarlyAndNeverAMicrosecondLate) {
    Random random{Seed{1}};
    for (int trial = 0; trial < frames; ++trial) {
        const DriftingClock clock{-5s, Instant{77h},
                                  static_cast<std::int64_t>(random.below(80'001)) - 40'000};
        const Instant reading = clock.origin + random.between(1us, 100h);
        EXPECT_GE(clock.reading_at(clock.time_of(reading)), reading);
        EXPECT_LT(clock.reading_at(clock.time_of(reading) - 1us), reading);
    }
    EXPECT_EQ(DriftingClock{}.time_of(Instant::max()), forever);
}

// Station 0 listens at the origin. Each other station arrives there with exactly the given power.
Scenario arriving_with(const std::vector<double>& decibels) {
    Scenario scenario = stations_at(std::vector<double>(decibels.size() + 1, 0), RadioModel::sinr);
    for (std::size_t i = 0; i < decibels.size(); ++i) {
        ScenarioNode& node = scenario.nodes[i + 1];
        node.place.x_m = reach_m(scenario, NodeId{1}, node.id) * std::pow(10, (6 - decibels[i]) / 35);
    }
    return scenario;
}

std::vector<Station> heard_when_all_send(const std::vector<double>& decibels) {
    BenchAir air{arriving_with(decibels)};
    for (Station station = 1; station <= decibels.size(); ++station) {
        air.send(station, 1ms * station);
    }
    air.finish();
    return air.senders_heard_by(0);
}

TEST(Sinr, AFrameMustStaySixDecibelsOverNoiseAndAllOtherFrames) {
    using testing::ElementsAre;
    EXPECT_THAT(heard_when_all_send({6.1}), ElementsAre(1));
    EXPECT_THAT(heard_when_all_send({5.9}), ElementsAre());
    EXPECT_THAT(heard_when_all_send({30, 20}), ElementsAre(1));
    EXPECT_THAT(heard_when_all_send({20, 30}), ElementsAre(2));
    EXPECT_THAT(heard_when_all_send({30, 25}), ElementsAre());
    EXPECT_THAT(heard_when_all_send({8, -5}), ElementsAre(1));
    EXPECT_THAT(heard_when_all_send({8, -5, -5}), ElementsAre()) << "far frames add up";
}

TEST(Sinr, CarrierSenseFiresAtThreeDecibels) {
    for (const double decibels : {2.9, 3.1}) {
        BenchAir air{arriving_with({decibels})};
        air.send(1, 1ms);
        air.send(0, 3ms, 20, true);
        air.finish();
        EXPECT_EQ(air.skipped.size(), decibels > 3 ? 1 : 0);
    }
}

TEST(Sinr, FadingBreaksAndMendsAMarginalLinkInLongSpells) {
    Scenario scenario = arriving_with({6});
    scenario.radio.terrain = {.fading_db = 3, .fading_time = 1s};
    BenchAir air{scenario};
    send_many(air, 1);
    const auto& heard = air.heard[0];
    EXPECT_NEAR(static_cast<double>(heard.size()) / frames, 0.5, 0.1);
    int outages = 0;
    for (std::size_t at = 1; at < heard.size(); ++at) {
        outages += heard[at].at - heard[at - 1].at > 15ms ? 1 : 0;
    }
    EXPECT_NEAR(outages, to_seconds(air.medium.now()) / 4, 20) << "one in four draws begins an outage";
}

TEST(Sinr, TheSignalFigureHasTwoDecibelsOfNoise) {
    BenchAir air{arriving_with({15})};
    send_many(air, 1);
    double sum = 0;
    double squares = 0;
    for (const BenchAir::Heard& frame : air.heard[0]) {
        sum += frame.signal_db;
        squares += (frame.signal_db - 15) * (frame.signal_db - 15);
    }
    EXPECT_NEAR(sum / frames, 15, 0.05);
    EXPECT_NEAR(std::sqrt(squares / frames), 2, 0.05);
}

}  // namespace
}  // namespace emberline
