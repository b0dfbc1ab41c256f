// Plays the trials on Emberline's medium.
#include "core/base/require.h"
#include "radio/medium.h"
#include "scenario/geometry.h"
#include "trials.h"

namespace emberline {
namespace {

class Counter : public MediumListener {
public:
    trials::Result result;

private:
    void on_frame(Station station, Instant /*now*/, const Reception& /*reception*/) override {
        result.received += station == 0 ? 1 : 0;
    }
    void on_noise(Station /*station*/, Instant /*now*/, Noise /*noise*/) override {}
    void on_send_skipped(Station /*station*/, Instant /*now*/) override {}
    void on_transmitted(const AirRecord& /*record*/) override { ++result.sent; }
};

Scenario scenario_of(const trials::Trial& trial) {
    const RadioModel model = trial.east_m.empty() ? RadioModel::sinr : RadioModel::disc;
    Scenario scenario{.warmup = {}, .radio = {.model = model, .range_m = trials::range_m}};
    for (std::size_t station = 0; station < trial.stations(); ++station) {
        ScenarioNode node{.id = static_cast<NodeId>(station + 1)};
        if (model == RadioModel::disc) {
            node.place.x_m = trial.east_m[station];
        } else if (station > 0) {
            const double weaker_db = sinr_reception_db - trial.signal_db[station - 1];
            node.place.x_m = reach_m(scenario, NodeId{1}, node.id) *
                             std::pow(10, weaker_db / (10 * sinr_path_loss_exponent));
        }
        scenario.nodes.push_back(node);
    }
    return scenario;
}

trials::Result play(const trials::Trial& trial) {
    const Scenario scenario = scenario_of(trial);
    Counter counter;
    Medium medium{scenario, counter};
    for (Station station = 0; station < trial.stations(); ++station) {
        medium.power_on(station, DriftingClock{});
    }
    const Bytes frame(trials::air_bytes - frame_overhead_bytes);
    for (const trials::Attempt& attempt : trial.attempts) {
        const TrueTime at{attempt.at_us};
        medium.advance_to(at - Duration{trials::rest_us});
        const SendVerdict verdict =
            medium.send(static_cast<Station>(attempt.station), {{Instant{at}, frame, trial.senses}});
        require(verdict == SendVerdict::taken, "the trial keeps to the radio port");
    }
    medium.advance_to(medium.now() + std::chrono::seconds{1});
    return counter.result;
}

}  // namespace
}  // namespace emberline

int main() {
    trials::print_all(emberline::play);
}
