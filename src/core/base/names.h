// How the shared words are spelled in files, documents and messages.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <string>

#include "core/base/types.h"

namespace emberline {

constexpr std::string_view role_name(Role role) {
    return role == Role::console ? "console" : "relay";
}

// `names` lists an enum's words in the order of its values.
template <typename Enum, std::size_t count>
constexpr std::string_view name_of(Enum value, const std::array<std::string_view, count>& names) {
    return names.at(static_cast<std::size_t>(value));
}

template <typename Enum, std::size_t count>
constexpr std::optional<Enum> from_name(std::string_view name,
                                        const std::array<std::string_view, count>& names) {
    const auto found = std::ranges::find(names, name);
    return found == names.end() ? std::nullopt : std::optional{static_cast<Enum>(found - names.begin())};
}

// For mesh ids, boot ids and hashes. They are text even in JSON, whose readers round numbers this wide.
template <typename Number>
std::string hex_name(Number value) {
    return fmt::format("{:016x}", static_cast<std::uint64_t>(value));
}

template <typename Number = std::uint64_t>
std::optional<Number> from_hex_name(std::string_view name) {
    constexpr int base = 16;
    std::uint64_t value = 0;
    const char* const end = name.data() + name.size();
    const bool whole =
        name.size() == 2 * sizeof(value) && std::from_chars(name.data(), end, value, base).ptr == end;
    return whole ? std::optional{static_cast<Number>(value)} : std::nullopt;
}

}  // namespace emberline
