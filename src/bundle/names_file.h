// Units' names and zones. They have a file of their own, so that they can change while keys stay.
#pragma once

#include <filesystem>

#include "core/port/directory.h"

namespace emberline {

inline constexpr std::string_view names_file = "names.json";

// An empty directory has no file.
void write_names(const std::filesystem::path& folder, MeshId mesh, const Directory& directory);
// Throws InputError if it is damaged. A file that another mesh left behind counts for nothing.
[[nodiscard]] Directory read_names(const std::filesystem::path& folder, MeshId mesh);

}  // namespace emberline
