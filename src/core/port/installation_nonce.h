#pragma once

#include <cstdint>

namespace emberline {

// Drawn once for each installation of a bundle, so that two units with one bundle differ. It outlasts
// restarts and an emptied data folder.
enum class InstallationNonce : std::uint16_t {};
// Told in place of one that no card has saved yet, since the next start may draw another.
inline constexpr InstallationNonce untold_installation{0xffff};
inline constexpr unsigned installation_nonce_bits = 8 * sizeof(InstallationNonce);

}  // namespace emberline
