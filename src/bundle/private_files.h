// Small files that hold secrets: readable by their owner alone, and whole after a power cut.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

namespace emberline {

void create_private_folder(const std::filesystem::path& folder);
void write_private_file(const std::filesystem::path& path, std::string_view text);
// The same, for a text that tells of its own file. `text_for` gets the draft, which a rename makes that file.
void write_private_file(const std::filesystem::path& path,
                        const std::function<std::string(const std::filesystem::path&)>& text_for);
void remove_for_good(const std::filesystem::path& path);
// Throws InputError if it is missing, or far too large to be ours.
[[nodiscard]] std::string read_small_file(const std::filesystem::path& path);
// The same, without the byte order mark, spaces and line ends that an editor or a copy may put around a line.
[[nodiscard]] std::string read_one_line(const std::filesystem::path& path);

}  // namespace emberline
