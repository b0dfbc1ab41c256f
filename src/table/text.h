// Text that people type and read: in cells, options and messages.
#pragma once

#include <charconv>
#include <cmath>
#include <optional>
#include <string>
#include <string_view>

namespace emberline {

// The whole of `text` as a finite decimal number that T can hold, or nothing.
template <typename T>
[[nodiscard]] std::optional<T> parse_number(std::string_view text) {
    if (text.starts_with('+') && !text.starts_with("+-")) {
        text.remove_prefix(1);
    }
    T value{};
    const char* const end = text.data() + text.size();
    const auto [stop, error] = std::from_chars(text.data(), end, value);
    if (error != std::errc{} || stop != end || !std::isfinite(static_cast<double>(value))) {
        return std::nullopt;
    }
    return value;
}

// Without spaces, no-break ones included, at either end.
[[nodiscard]] std::string_view trimmed(std::string_view text);

// Safe for a terminal: control characters and bytes that are not UTF-8 become \xNN.
[[nodiscard]] std::string printable(std::string_view text);

// For a message: printable, in quotes, and cut short if long.
[[nodiscard]] std::string in_quotes(std::string_view text);

// A name's dashes count as spaces, so "Level -1" would be "Level 1". Gives the end of a sentence about that.
[[nodiscard]] std::optional<std::string> minus_sign_fault(std::string_view name);

}  // namespace emberline
