// How the shared words are spelled in files, documents and messages.
#pragma once

#include <fmt/core.h>

#include <string>

#include "core/base/types.h"

namespace emberline {

constexpr std::string_view role_name(Role role) {
    return role == Role::console ? "console" : "relay";
}

// For mesh ids, boot ids and hashes. They are text even in JSON, whose readers round numbers this wide.
template <typename Number>
std::string hex_name(Number value) {
    return fmt::format("{:016x}", static_cast<std::uint64_t>(value));
}

}  // namespace emberline
