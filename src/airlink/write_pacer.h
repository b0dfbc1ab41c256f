// Decides when a disk write counts as done on a node's clock, which may run at any pace against the wall.
#pragma once

#include "airlink/link/timing.h"
#include "core/port/radio.h"

namespace emberline::airlink {

// A write takes as long in mesh time as it took on the wall, so slow motion never flatters the disk.
// But a thousand nodes queue for one host's disk, which a real node never does. So mesh time stops for
// a write that is this old, rather than charge the host's load to the protocol.
inline constexpr Duration write_time_max = std::chrono::milliseconds{20};

class WritePacer {
public:
    // It takes at least `time_min`.
    void start(Instant now, WallTime wall, Duration time_min = {});
    void finish(WallTime wall);
    // Lets time run on although the write has not finished.
    void stop_holding() { holding_ = false; }

    [[nodiscard]] bool is_due(Instant now) const { return due_ && *due_ <= now; }
    [[nodiscard]] bool holds_time(Instant now) const;
    // When to ask again; nothing if no write is under way, or if it is no longer waited for.
    [[nodiscard]] std::optional<Instant> next_look(Instant now, const std::optional<WakeGrid>& grid) const;

private:
    Instant started_;
    Duration time_min_{};
    WallTime started_on_wall_;
    std::optional<Instant> due_;
    bool holding_ = false;
};

}  // namespace emberline::airlink
