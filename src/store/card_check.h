// Whether failed reads are the fault of a few sectors, or of a card that is out. SQLite reports some of them
// as corruption, and a sync with nothing to write succeeds on any card, so neither tells.
#pragma once

#include <filesystem>
#include <system_error>

namespace emberline {

// False if the file exists, and some part of it cannot be read. SQLite must not have it open.
[[nodiscard]] bool reads_to_end(const std::filesystem::path& file);
// No error if the card takes this new file and gives it back. The file is removed again.
[[nodiscard]] std::error_code probe_card(const std::filesystem::path& probe);

}  // namespace emberline
