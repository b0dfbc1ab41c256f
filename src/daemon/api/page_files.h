#pragma once

#include "daemon/api/guard.h"

namespace emberline {

// The console's page.
[[nodiscard]] std::span<const PageFile> console_page_files();

}  // namespace emberline
