// The secret that admits a process to a medium. It is kept in a file, as 32 hex digits.
#pragma once

#include <filesystem>

#include "core/base/types.h"

namespace emberline::airlink {

// Throws InputError.
[[nodiscard]] MeshKey read_medium_key(const std::filesystem::path& file);
// Writes a fresh key, unless the file exists.
void ensure_medium_key(const std::filesystem::path& file);

}  // namespace emberline::airlink
