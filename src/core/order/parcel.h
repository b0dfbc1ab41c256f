#pragma once

#include "core/base/types.h"

namespace emberline {

enum class ParcelKind : std::uint8_t {
    plain,      // the body is a command's payload
    addressed,  // the body is targets, a condition and a payload
    control,    // ordering's own, such as a plan; it never reaches the log
};

// Stamps fall into batches, and bodies into pieces, so that a piece has a short name that every node
// agrees on: its batch, its lane and its place.
inline constexpr Stamp batch_stamps = 128;
inline constexpr std::size_t piece_bytes = 200;

constexpr std::int64_t batch_of(Stamp stamp) {
    return stamp / batch_stamps;
}

constexpr std::size_t piece_count(std::size_t body_bytes) {
    return (body_bytes + piece_bytes - 1) / piece_bytes;
}

// Something stamped. Stamps rise within a source, and a lane's next source starts in a batch after the
// cut that dropped the last one, so in a given view the lane and stamp name one parcel.
struct Parcel {
    Lane lane = 0;
    Stamp stamp = 0;
    std::uint16_t place = 0;  // the pieces that its source stamped earlier in this batch
    ParcelKind kind = ParcelKind::plain;
    Bytes body;  // 1 to command_bytes_max
    bool operator==(const Parcel&) const = default;
};

}  // namespace emberline
