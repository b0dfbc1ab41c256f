#pragma once

#include "daemon/http/boot_clock.h"

namespace emberline {

// What a client knows of its node's clock: a reading, and the round trip in which that was taken.
class FarClock {
public:
    // It keeps whichever round trip says more of the present, unless the two disagree.
    void hear(const BootReading& reading, WallTime asked, WallTime answered);

    // How far apart its bounds on the node's clock are at that time. The longest there is if it has none.
    [[nodiscard]] WallDuration doubt_at(WallTime time) const;
    // The option `given`, for those times of this machine's clock. It must have heard a reading.
    [[nodiscard]] std::string readings_around(const Given& given) const;

private:
    struct RoundTrip {
        BootReading reading;
        WallTime asked;
        WallTime answered;

        [[nodiscard]] std::int64_t least_ms_at(WallTime time) const;
        [[nodiscard]] std::int64_t most_ms_at(WallTime time) const;
    };

    std::optional<RoundTrip> best_;
};

}  // namespace emberline
