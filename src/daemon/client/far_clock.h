#pragma once

#include "daemon/http/boot_clock.h"

namespace emberline {

// What a client knows of its node's clock. It never lags that, so a slow answer never passes for a stall.
class FarClock {
public:
    // From the answer to a request that began at `asked`.
    void hear(const BootReading& reading, WallTime asked) {
        if (const std::optional<BootReading> known = at(asked);
            !known || known->boot != reading.boot || known->ms > reading.ms) {
            reading_ = reading;
            asked_ = asked;
        }
    }

    [[nodiscard]] std::optional<BootReading> at(WallTime now) const {
        constexpr std::int64_t ms_per_gained_ms = 1000;  // twice what NTP may slew a clock by
        const std::int64_t passed = (now - asked_) / std::chrono::milliseconds{1};
        return reading_ ? std::optional{BootReading{reading_->boot,
                                                    reading_->ms + passed + passed / ms_per_gained_ms}}
                        : std::nullopt;
    }

private:
    std::optional<BootReading> reading_;
    WallTime asked_;
};

}  // namespace emberline
