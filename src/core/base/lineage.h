#pragma once

#include <cstdint>

namespace emberline {

// Where a node's view comes from. Two histories under one key can use the same view numbers.
struct Lineage {
    std::uint8_t founding = 0;  // from the name of the first view that was decided; 0 if that is not known
    std::uint8_t view = 0;      // from the name of the present one
};

constexpr bool are_two_foundings(std::uint32_t one, std::uint32_t other) {
    return one != other && one != 0 && other != 0;
}

}  // namespace emberline
