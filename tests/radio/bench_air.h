// A medium with no nodes, on which a test sends frames by hand.
#pragma once

#include <gmock/gmock.h>

#include "radio/medium.h"

namespace emberline {

using namespace std::chrono_literals;

// Station i has id i + 1 and stands at east[i]. The range is 100 m, and links lose nothing.
inline Scenario stations_at(const std::vector<double>& east, RadioModel model = RadioModel::disc) {
    Scenario scenario{.warmup = 0s, .radio = {.model = model, .range_m = 100}};
    for (const double x_m : east) {
        scenario.nodes.push_back({.id = static_cast<NodeId>(scenario.nodes.size() + 1), .place = {x_m, 0}});
    }
    return scenario;
}

class BenchAir : public MediumListener {
public:
    struct Heard {
        TrueTime at{};
        Duration timing_error{};
        float signal_db = 0;
        Station from = 0;
    };
    struct Fate {
        TrueTime started{};
        std::size_t arrived = 0;
        std::uint32_t collided = 0;
        std::uint32_t lost = 0;
        std::uint32_t unheard = 0;
    };

    // Every clock reads true time, so that a test can place frames to the microsecond.
    explicit BenchAir(const Scenario& scenario)
        : medium(scenario, *this), heard(scenario.nodes.size()), noise(scenario.nodes.size()) {
        for (Station station = 0; station < scenario.nodes.size(); ++station) {
            medium.power_on(station, DriftingClock{});
        }
    }

    SendVerdict send(Station station, TrueTime at, std::size_t bytes = frame_bytes_max,
                     bool if_clear = false) {
        return medium.send(station,
                           {{Instant{at}, Bytes(bytes, static_cast<std::uint8_t>(station)), if_clear}});
    }
    void finish() { medium.advance_to(medium.now() + 1s); }
    // Sends one frame alone, and lets it end.
    void send_alone(Station station) {
        send(station, medium.now() + 1ms);
        medium.advance_to(medium.now() + 10ms);
    }
    [[nodiscard]] std::vector<Station> senders_heard_by(Station station) const {
        std::vector<Station> senders;
        for (const Heard& frame : heard[station]) {
            senders.push_back(frame.from);
        }
        return senders;
    }

    Medium medium;
    std::vector<std::vector<Heard>> heard;
    std::vector<std::vector<Noise>> noise;
    std::vector<Station> skipped;
    std::vector<Fate> fates;

private:
    void on_frame(Station station, Instant now, const Reception& reception) override {
        const Duration error = reception.started - (now - air_time(reception.frame.size()));
        heard[station].push_back({medium.time_at(station), error, reception.signal_db, reception.frame[0]});
    }
    void on_noise(Station station, Instant /*now*/, Noise spell) override { noise[station].push_back(spell); }
    void on_send_skipped(Station station, Instant /*now*/) override { skipped.push_back(station); }
    void on_transmitted(const AirRecord& record) override {
        fates.push_back(
            {record.started, record.received_by.size(), record.collided, record.lost, record.unheard});
    }
};

inline constexpr Duration full_frame = air_time(frame_bytes_max);

}  // namespace emberline
