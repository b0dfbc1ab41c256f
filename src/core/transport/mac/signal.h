// A rough model of reception, for radios that report signal strength. Powers are multiples of the noise.
#pragma once

#include <cmath>

namespace emberline {

inline float power_of(float signal_db) {
    constexpr float doublings_per_db = 0.3322F;
    return std::exp2(signal_db * doublings_per_db);
}

// The chance that a frame survives known interference, plus the din of a busy mesh's far senders.
inline float chance_against(float power, float interference) {
    constexpr float din = 4;             // the noise, and the senders too far away to be known
    constexpr float capture_margin = 4;  // 6 dB
    const float margin = power / (capture_margin * (din + interference));
    const float odds = margin * margin * margin;  // an S-curve about as wide as the din varies
    return odds / (1 + odds);
}

inline float chance_alone(float signal_db) {
    return chance_against(power_of(signal_db), 0);
}

}  // namespace emberline
