// The radio port: all that passes between a node and its radio. Times are on the node's own clock.
#pragma once

#include <optional>

#include "core/base/types.h"

namespace emberline {

inline constexpr std::size_t frame_bytes_max = 255;
inline constexpr std::size_t frame_overhead_bytes = 10;  // preamble, sync, length and CRC
inline constexpr Duration byte_air_time{32};             // 250,000 bit/s
inline constexpr Duration radio_turnaround{200};
inline constexpr Duration carrier_window{128};
inline constexpr Duration timestamp_error_max{20};

// What a radio says of itself. It may be worse than the figures above, at some cost in speed, never better.
struct RadioTiming {
    Duration turnaround = radio_turnaround;
    Duration timestamp_error = timestamp_error_max;
    // A slower radio runs the node's clock this many times slower than real time, at every node of the mesh.
    // Expiries, ages and the durations in a NodeStatus stay real.
    int slowdown = 1;
};

constexpr Duration air_time(std::size_t frame_bytes) {
    return byte_air_time * static_cast<Duration::rep>(frame_bytes + frame_overhead_bytes);
}

struct Transmission {
    Instant at;  // its start: at least radio_turnaround from now
    Bytes frame;
    // Sense the carrier radio_turnaround before `at`, and send nothing if it is busy.
    bool only_if_clear = false;
};

// Reported when the frame ends.
struct Reception {
    Instant started;
    float signal_db = 0;  // over the noise
    ByteView frame;
};

// A spell of busy carrier in which no frame was received, as polling every carrier_window would show
// it: the first and last polls that found it busy, each up to a window late. Reported at the next poll.
struct Noise {
    Instant started;
    Instant ended;
};

// The times origin + k * period.
struct WakeGrid {
    Instant origin;
    Duration period;
};

// The first time from `time` on at which a node with this grid, if it has one, may act.
constexpr Instant next_on_grid(const std::optional<WakeGrid>& grid, Instant time) {
    if (!grid) {
        return time;
    }
    const Duration past = (time - grid->origin) % grid->period;  // negative before the origin
    return past > Duration::zero() ? time - past + grid->period : time - past;
}

// What a node currently asks of its radio.
struct RadioSettings {
    bool report_noise = false;
    // If set, the node acts only at these times, so a driver may keep radio events until the next one.
    std::optional<WakeGrid> grid;
};

}  // namespace emberline
