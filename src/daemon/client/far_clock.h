#pragma once

#include "daemon/http/boot_clock.h"

namespace emberline {

// What a client knows of its node's clock. Nothing tells a slow request from a slow answer, so it has two
// bounds.
class FarClock {
public:
    // From the answer to a request that began at `asked`.
    void hear(const BootReading& reading, WallTime asked, WallTime answered) {
        const bool is_new = boot_ != reading.boot;
        boot_ = reading.boot;
        if (is_new || most_.at(asked) > reading.ms) {
            most_ = {reading.ms, asked, 1};
        }
        if (is_new || least_.at(answered) < reading.ms) {
            least_ = {reading.ms, answered, -1};
        }
    }

    // The most that it reads.
    [[nodiscard]] std::optional<BootReading> at(WallTime now) const {
        return boot_ ? std::optional{BootReading{*boot_, most_.at(now)}} : std::nullopt;
    }
    // Only once at() has a reading.
    [[nodiscard]] BootReading least_at(WallTime now) const { return {boot_.value(), least_.at(now)}; }

private:
    struct Bound {
        std::int64_t ms = 0;
        WallTime since;
        int drift_sign = 0;

        [[nodiscard]] std::int64_t at(WallTime now) const {
            constexpr std::int64_t ms_per_drifted_ms = 1000;  // twice what NTP may slew a clock by
            const std::int64_t passed = (now - since) / std::chrono::milliseconds{1};
            return ms + passed + drift_sign * passed / ms_per_drifted_ms;
        }
    };

    std::optional<std::string> boot_;
    Bound most_;
    Bound least_;
};

}  // namespace emberline
