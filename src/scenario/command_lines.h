// Files with a command's text on each line.
#pragma once

#include <filesystem>

#include "core/base/types.h"

namespace emberline {

// Leaves out empty lines. Throws InputError, which names the file.
[[nodiscard]] std::vector<Bytes> read_command_lines(const std::filesystem::path& path);
void write_command_lines(const std::filesystem::path& path, std::span<const Bytes> commands);

}  // namespace emberline
