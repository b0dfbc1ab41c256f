#pragma once

#include <algorithm>
#include <array>

#include "core/port/radio.h"
#include "scenario/scenario.h"

namespace emberline {

inline constexpr double reception_ratio = 3.981'071'705'534'972;  // 6 dB over noise and interference
inline constexpr double carrier_ratio = 1.995'262'314'968'880;    // 3 dB over noise

using FlightId = std::uint32_t;  // names a frame while it is on air

// What is on air at one station: the carrier, and the one frame that may still be decoded.
class Antenna {
public:
    // True if the carrier rose.
    bool frame_starts(TrueTime now, FlightId flight, float power) {
        const bool was_busy = level_ >= carrier_ratio;
        level_ += power;
        ++frames_;
        if (stands_out(power)) {
            decoding_ = flight;
            decoding_power_ = power;
        } else if (!stands_out(decoding_power_)) {
            decoding_power_ = 0;
        }
        if (was_busy || level_ < carrier_ratio) {
            return false;
        }
        if (now >= spells_.back().until) {
            std::shift_left(spells_.begin(), spells_.end(), 1);
            spells_.back().from = now;
        }
        spells_.back().until = forever;
        return true;
    }

    // Whether that frame has stood out since it started.
    [[nodiscard]] bool is_decoding(FlightId flight) const {
        return decoding_power_ > 0 && decoding_ == flight;
    }

    // True if the carrier fell.
    bool frame_ends(TrueTime now, FlightId flight, float power) {
        const bool was_busy = level_ >= carrier_ratio;
        level_ = --frames_ == 0 ? 0 : level_ - power;  // so that rounding errors do not add up
        if (decoding_ == flight) {
            decoding_power_ = 0;
        }
        if (!was_busy || level_ >= carrier_ratio) {
            return false;
        }
        spells_.back().until = now + carrier_window;
        return true;
    }

    [[nodiscard]] TrueTime last_rise() const { return spells_.back().from; }

    // Carrier sense, at most radio_turnaround ago.
    [[nodiscard]] bool senses_carrier(TrueTime time) const {
        return std::ranges::any_of(
            spells_, [&](const Spell& spell) { return spell.from < time && time < spell.until; });
    }

private:
    // A stretch of time in which carrier sense is true.
    struct Spell {
        TrueTime from = TrueTime::min();
        TrueTime until = TrueTime::min();
    };
    // Each lasts over carrier_window, so this many cover a turnaround.
    static constexpr std::size_t spells_kept = radio_turnaround / carrier_window + 2;

    [[nodiscard]] bool stands_out(float power) const {
        return power >= reception_ratio * (1 + level_ - power);
    }

    double level_ = 0;  // the sum of the powers on air
    std::uint32_t frames_ = 0;
    FlightId decoding_ = 0;
    float decoding_power_ = 0;  // 0 if there is no such frame
    std::array<Spell, spells_kept> spells_;
};

}  // namespace emberline
