#pragma once

#include <string>

namespace emberline {

// Names the machine's boot. Throws InputError if the system does not tell.
[[nodiscard]] const std::string& this_boot();

}  // namespace emberline
