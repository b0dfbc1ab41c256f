#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace emberline {

// What the roster says of one unit.
enum class Standing : std::uint8_t {
    holder,    // it has its id
    awaited,   // the log lacks the record that gives it that, as far as this node has read
    replaced,  // another unit has the id, of a later generation or from another copy of the register
    retired,
    revoked,
};
inline constexpr std::array<std::string_view, 5> standing_names{"holder", "awaited", "replaced", "retired",
                                                                "revoked"};

constexpr bool has_ended(Standing standing) {
    return standing > Standing::awaited;
}

}  // namespace emberline
