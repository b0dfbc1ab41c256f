// The medium against the classical results for a shared channel. journal/medium-validation.md has the
// figures.
#include <fmt/format.h>

#include <cmath>

#include "radio/bench_air.h"

namespace emberline {
namespace {

constexpr int frame_times = 40'000;
// A little over three standard errors, at this length.
constexpr double tolerance = 0.008;
constexpr Station crowd = 50;

enum class Access : std::uint8_t { pure, slotted, sensing };

// Stations 1 and up together attempt `load` frames in a frame's time, as a Poisson process. One that is
// still sending skips its attempt. Returns the frames that station 0 receives in a frame's time.
double throughput(const std::vector<double>& east, double load, Access access) {
    BenchAir air{stations_at(east)};
    Random random{Seed{1}};
    std::vector<TrueTime> busy_until(east.size());
    for (TrueTime time = full_frame; time < (frame_times + 1) * full_frame;) {
        const auto station = static_cast<Station>(1 + random.below(east.size() - 1));
        const TrueTime at = access == Access::slotted ? time - time % full_frame : time;
        air.medium.advance_to(at - 2 * radio_turnaround);
        const bool was_skipped = std::erase(air.skipped, station) > 0;
        busy_until[station] = was_skipped ? at : busy_until[station];
        if (at >= busy_until[station] &&
            air.send(station, at, frame_bytes_max, access == Access::sensing) == SendVerdict::taken) {
            busy_until[station] = at + full_frame;
        }
        time += from_seconds(-std::log(1 - random.fraction()) * to_seconds(full_frame) / load);
    }
    air.finish();
    return static_cast<double>(air.heard[0].size()) / frame_times;
}

double crowd_throughput(double load, Access access) {
    return throughput(std::vector<double>(crowd + 1, 0), load, access);
}

// For n stations that each attempt g frames in a frame's time. Each sends g / (1 + g), since it skips
// attempts while it sends. Another station spares a frame if it is idle at its start and stays so.
double pure_aloha(double stations, double load) {
    const double each = load / stations;
    return load / (1 + each) * std::pow(std::exp(-each) / (1 + each), stations - 1);
}

void expect_theory(double load, double measured, double theory) {
    testing::Test::RecordProperty(fmt::format("load_{}", load),
                                  fmt::format("{:.3f} of {:.3f}", measured, theory));
    EXPECT_NEAR(measured, theory, tolerance) << "at load " << load;
}

TEST(Theory, PureAlohaFollowsItsCurve) {
    for (const double load : {0.1, 0.25, 0.5, 1.0, 2.0}) {
        expect_theory(load, crowd_throughput(load, Access::pure), pure_aloha(crowd, load));
        EXPECT_NEAR(pure_aloha(crowd, load), load * std::exp(-2 * load), tolerance);
    }
}

TEST(Theory, SlottedAlohaFollowsItsCurve) {
    for (const double load : {0.1, 0.25, 0.5, 1.0, 2.0}) {
        const double silent = std::exp(-load / crowd);
        const double one_sends = crowd * (1 - silent) * std::pow(silent, crowd - 1);
        expect_theory(load, crowd_throughput(load, Access::slotted), one_sends);
        EXPECT_NEAR(one_sends, load * std::exp(-load), tolerance);
    }
}

// Kleinrock and Tobagi's non-persistent carrier sense, where a frame shows `delay` after its sender's
// decision.
TEST(Theory, CarrierSenseFollowsItsCurve) {
    const double delay = to_seconds(radio_turnaround) / to_seconds(full_frame);
    const double window = to_seconds(carrier_window) / to_seconds(full_frame);
    for (const double load : {0.1, 0.25, 0.5, 1.0, 2.0}) {
        const double alone = std::exp(-delay * load);
        expect_theory(load, crowd_throughput(load, Access::sensing),
                      load * alone / (load * (1 + 2 * delay + window) + alone));
    }
}

TEST(Theory, SensingDoesNothingForAHiddenPair) {
    for (const double load : {0.5, 1.0, 2.0}) {
        const double hidden = throughput({0, -80, 80}, load, Access::sensing);
        expect_theory(load, hidden, pure_aloha(2, load));
        EXPECT_GT(throughput({0, -40, 40}, load, Access::sensing), 1.2 * hidden);
    }
}

}  // namespace
}  // namespace emberline
