#pragma once

#include "daemon/http/boot_clock.h"

namespace emberline {

// What a client knows of its node's clock. It never runs ahead of that.
class FarClock {
public:
    // A reading that was long on its way changes nothing.
    void hear(const BootReading& reading, WallTime now) {
        if (const std::optional<BootReading> known = at(now);
            !known || known->boot != reading.boot || known->ms < reading.ms) {
            reading_ = reading;
            heard_ = now;
        }
    }

    [[nodiscard]] std::optional<BootReading> at(WallTime now) const {
        constexpr std::int64_t ms_per_lost_ms = 1000;  // twice what NTP may slew a clock by
        const std::int64_t passed = (now - heard_) / std::chrono::milliseconds{1};
        return reading_ ? std::optional{BootReading{reading_->boot,
                                                    reading_->ms + passed - passed / ms_per_lost_ms}}
                        : std::nullopt;
    }

private:
    std::optional<BootReading> reading_;
    WallTime heard_;
};

}  // namespace emberline
