#pragma once

#include <filesystem>

#include "core/port/installation_nonce.h"

namespace emberline {

// Any user may read it. A PC's DMI serials are root's alone, so they would give one unit two nonces.
inline constexpr const char* board_serial_file = "/proc/device-tree/serial-number";

// It is drawn at the node's first start, so that cards which were written from one image differ. Both folders
// keep it, so that emptying or rewriting one of them makes no second installation. The bundle's is bound to
// that folder's birth, so that a copy of it, with a new data folder, does make one.
// The board's serial is mixed in and never saved, so that an image of a used card differs on another board.
[[nodiscard]] InstallationNonce installation_nonce(const std::filesystem::path& bundle,
                                                   const std::filesystem::path& data,
                                                   const std::filesystem::path& serial = board_serial_file);

// For a start at which neither folder took its mark. Call it before the data folder takes anything else.
// True once that folder has the mark.
bool save_installation_nonce(const std::filesystem::path& bundle, const std::filesystem::path& data);
[[nodiscard]] bool has_been_started(const std::filesystem::path& bundle);  // false if it cannot tell

// Whether a copy of this card could have the same nonce: the card has run before, and the board has no
// serial. Ask before installation_nonce(), which marks the card.
[[nodiscard]] bool may_share_nonce(const std::filesystem::path& bundle, const std::filesystem::path& data,
                                   const std::filesystem::path& serial = board_serial_file);

}  // namespace emberline
