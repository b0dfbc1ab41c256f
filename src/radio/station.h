#pragma once

#include <cstdint>

namespace emberline {

// A radio in the field: a place in Scenario::nodes.
using Station = std::uint32_t;

}  // namespace emberline
