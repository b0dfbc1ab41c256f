#pragma once

#include <filesystem>

#include "core/port/installation_nonce.h"

namespace emberline {

// It is drawn at the node's first start, so that cards which were written from one image differ. Both folders
// keep it, so that emptying or rewriting one of them makes no second installation.
[[nodiscard]] InstallationNonce installation_nonce(const std::filesystem::path& bundle,
                                                   const std::filesystem::path& data);

}  // namespace emberline
