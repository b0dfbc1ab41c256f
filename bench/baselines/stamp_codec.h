// Stamps go on air as their distance from the time in the frame's own header, so none can be misread.
#pragma once

#include "core/base/bits.h"

namespace emberline::baseline {

inline constexpr unsigned stamp_age_order = 7;  // most stamps are under a second old
inline constexpr Stamp stamp_max = Stamp{1} << 48U;

inline std::size_t stamp_bits(Stamp stamp, Stamp frame_time) {
    return number_bits(zigzag(frame_time - stamp), stamp_age_order);
}

inline void write_stamp(BitWriter& out, Stamp stamp, Stamp frame_time) {
    out.signed_number(frame_time - stamp, stamp_age_order);
}

inline Stamp read_stamp(BitReader& in, Stamp frame_time) {
    const Stamp stamp = frame_time - in.signed_number(stamp_age_order);
    return stamp >= 0 && stamp <= stamp_max ? stamp : static_cast<Stamp>(in.fail());
}

}  // namespace emberline::baseline
