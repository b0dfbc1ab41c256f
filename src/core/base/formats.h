// Raise a number with any change that an older node would misread.
#pragma once

namespace emberline {

inline constexpr unsigned wire_format_version = 7;
inline constexpr unsigned disk_format_version = 6;

// Each format only adds to the one before, so an older folder needs nothing but its new number.
constexpr bool reads_disk_format(unsigned version) {
    return version >= 1 && version <= disk_format_version;
}

}  // namespace emberline
