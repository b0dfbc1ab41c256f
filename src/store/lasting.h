#pragma once

#include <filesystem>

namespace emberline {

// Throws InputError if a power cut would erase what is synced to this folder, which must exist.
void require_lasting(const std::filesystem::path& folder);

}  // namespace emberline
