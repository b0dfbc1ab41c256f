// Pieces of sentences.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "core/base/types.h"

namespace emberline {

// "1 relay", "2 relays".
[[nodiscard]] std::string counted(std::size_t count, std::string_view noun);
[[nodiscard]] std::string joined(std::span<const NodeId> ids, std::string_view separator);
// "3, 17, 40", and for a long list "... and 12 more".
[[nodiscard]] std::string listed(std::span<const NodeId> ids);

}  // namespace emberline
