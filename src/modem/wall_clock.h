#pragma once

#include <chrono>
#include <ctime>

namespace emberline {

// As std::chrono::steady_clock, which on Linux stands still while the machine is suspended. This one runs on.
struct WallClock {
    using duration = std::chrono::nanoseconds;
    using time_point = std::chrono::time_point<WallClock, duration>;

    static time_point now() {
        timespec time{};
        clock_gettime(CLOCK_BOOTTIME, &time);
        return time_point{std::chrono::seconds{time.tv_sec} + duration{time.tv_nsec}};
    }
};
using WallTime = WallClock::time_point;
using WallDuration = WallClock::duration;

}  // namespace emberline
