#pragma once

#include <filesystem>

#include "core/port/installation_nonce.h"

namespace emberline {

// It is drawn at the node's first start, so that cards which were written from one image differ. Both folders
// keep it, so that emptying or rewriting one of them makes no second installation. The bundle's is bound to
// that folder's birth, so that a copy of it, with a new data folder, does make one.
[[nodiscard]] InstallationNonce installation_nonce(const std::filesystem::path& bundle,
                                                   const std::filesystem::path& data);

}  // namespace emberline
