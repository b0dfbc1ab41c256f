// Raise a number with any change that an older node would misread.
#pragma once

namespace emberline {

inline constexpr unsigned wire_format_version = 2;
inline constexpr unsigned disk_format_version = 1;

}  // namespace emberline
