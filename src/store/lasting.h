#pragma once

#include <filesystem>
#include <string_view>

namespace emberline {

// Whether a power cut would erase what is synced to this folder, or to one that is made there.
[[nodiscard]] bool is_kept_in_memory(const std::filesystem::path& folder);
// Throws InputError if so. `loss` says what would go, as in "commands that were confirmed".
void require_lasting(const std::filesystem::path& folder, std::string_view loss);
// Likewise, but only under an overlay, where the old files would come back and nothing would show it.
void require_no_return(const std::filesystem::path& folder, std::string_view loss);

}  // namespace emberline
