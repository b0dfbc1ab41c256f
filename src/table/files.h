#pragma once

#include <filesystem>
#include <string_view>

namespace emberline {

// Replaces the file. A failed write throws std::system_error.
void write_text_file(const std::filesystem::path& path, std::string_view text);

}  // namespace emberline
