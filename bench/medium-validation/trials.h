// The layouts and sends that both media play, the same to the microsecond. Station 0 listens. C++17.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <iostream>
#include <random>
#include <string>
#include <vector>

namespace trials {

// The longest frame of IEEE 802.15.4: 127 bytes and 6 of its own, at the same 250,000 bit/s.
constexpr std::size_t air_bytes = 133;
constexpr std::int64_t frame_us = 4256;
// Room for a radio to turn to listening, sense the carrier, and turn to sending again.
constexpr std::int64_t rest_us = 600;
constexpr std::int64_t rounds = 20'000;
constexpr double range_m = 100;

struct Attempt {
    std::int64_t at_us = 0;  // the frame's start
    std::size_t station = 0;
};

struct Trial {
    std::string name;
    std::vector<double> east_m;     // each station's place under the disc radio, or
    std::vector<double> signal_db;  // under sinr, each sender's power over the noise at station 0
    std::vector<Attempt> attempts;  // in time order
    bool senses = false;

    [[nodiscard]] std::size_t stations() const {
        return east_m.empty() ? signal_db.size() + 1 : east_m.size();
    }
};

struct Result {
    std::size_t sent = 0;
    std::size_t received = 0;  // by station 0
};

// Stations first to last together offer `load` frames in a frame's time, or in a slot, at random.
inline std::vector<Attempt> random_attempts(std::size_t first, std::size_t last, double load,
                                            bool slotted = false) {
    std::mt19937_64 random{1};
    const std::int64_t slot_us = frame_us + (slotted ? rest_us : 0);
    std::exponential_distribution<> gap{load / static_cast<double>(slot_us)};
    std::uniform_int_distribution<std::size_t> pick{first, last};
    std::vector<std::int64_t> free_at(last + 1, rest_us);
    std::vector<Attempt> attempts;
    for (std::int64_t time = 0; time < rounds * slot_us; time += std::llround(gap(random))) {
        const Attempt attempt{slotted ? time - time % slot_us : time, pick(random)};
        if (attempt.at_us >= free_at[attempt.station]) {
            free_at[attempt.station] = attempt.at_us + frame_us + rest_us;
            attempts.push_back(attempt);
        }
    }
    return attempts;
}

// In each round every sender sends once, 1 ms after the one before.
inline Trial staggered(std::string name, std::vector<double> signal_db) {
    Trial trial{std::move(name), {}, std::move(signal_db), {}};
    for (std::int64_t round = 1; round <= rounds; ++round) {
        for (std::size_t sender = 1; sender < trial.stations(); ++sender) {
            trial.attempts.push_back(
                {round * 3 * frame_us + static_cast<std::int64_t>(sender) * 1000, sender});
        }
    }
    return trial;
}

inline std::vector<Trial> all() {
    const std::vector<double> crowd(21, 0);
    const std::vector<double> hidden{0, -80, 80};
    return {
        {"one link", {0, 50}, {}, random_attempts(1, 1, 0.5)},
        {"both ends of a link send", {0, 50}, {}, random_attempts(0, 1, 0.5)},
        {"pair in range, sensing", {0, -40, 40}, {}, random_attempts(1, 2, 0.5), true},
        {"20 in range, sensing, load 1", crowd, {}, random_attempts(1, 20, 1), true},
        {"20 in range, sensing, load 4", crowd, {}, random_attempts(1, 20, 4), true},
        {"hidden pair, sensing", hidden, {}, random_attempts(1, 2, 0.5), true},
        {"20 in range, load 0.5", crowd, {}, random_attempts(1, 20, 0.5)},
        {"20 in range, load 2", crowd, {}, random_attempts(1, 20, 2)},
        {"20 in range, slotted, load 1", crowd, {}, random_attempts(1, 20, 1, true)},
        staggered("lone frame at 7 dB", {7}),
        staggered("lone frame at 5 dB", {5}),
        staggered("lone frame at 0 dB", {0}),
        staggered("lone frame at -3 dB", {-3}),
        staggered("30 dB, then 20 dB", {30, 20}),
        staggered("30 dB, then 27 dB", {30, 27}),
        staggered("20 dB, then 30 dB", {20, 30}),
    };
}

inline void print_all(Result (*play)(const Trial&)) {
    std::cout << "trial\toffered\tsent\treceived\n";
    for (const Trial& trial : all()) {
        const Result result = play(trial);
        std::cout << trial.name << '\t' << trial.attempts.size() << '\t' << result.sent << '\t'
                  << result.received << '\n';
    }
}

}  // namespace trials
