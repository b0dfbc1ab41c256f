// How an option's text becomes a value. CLI11's own conversion reads 010 as eight and lets -1 wrap around.
#pragma once

#include <fmt/core.h>

#include <filesystem>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "core/base/require.h"
#include "core/base/types.h"
#include "table/text.h"

namespace emberline {

struct OptionShape {
    std::string value_name;
    std::string default_text;
    bool repeats = false;
};

template <typename T>
struct OptionValue {
    static OptionShape shape(const T& initial) {
        if constexpr (std::is_arithmetic_v<T>) {
            return {std::is_integral_v<T> ? "N" : "NUMBER", initial == 0 ? "" : fmt::format("{}", initial)};
        } else {
            return {std::is_same_v<T, std::filesystem::path> ? "PATH" : "TEXT", initial};
        }
    }

    static void assign(T& target, const std::string& name, const std::string& text) {
        if constexpr (!std::is_arithmetic_v<T>) {
            target = text;
        } else if (const std::optional<T> value = parse_number<T>(trimmed(text))) {
            target = *value;
        } else if constexpr (std::is_integral_v<T>) {
            throw InputError(fmt::format("{}: {} is not a whole number from {} to {}", name, in_quotes(text),
                                         std::numeric_limits<T>::min(), std::numeric_limits<T>::max()));
        } else {
            throw InputError(fmt::format("{}: {} is not a number", name, in_quotes(text)));
        }
    }
};

template <>
struct OptionValue<NodeId> {
    static OptionShape shape(NodeId /*initial*/) { return {.value_name = "ID"}; }
    static void assign(NodeId& target, const std::string& name, const std::string& text) {
        target = NodeId{parse_number<std::uint16_t>(trimmed(text)).value_or(0)};
        if (target == no_node) {
            throw InputError(fmt::format("{}: {} is not a node id from 1 to 65535", name, in_quotes(text)));
        }
    }
};

template <typename T>
struct OptionValue<std::optional<T>> {
    static OptionShape shape(const std::optional<T>& initial) {
        return OptionValue<T>::shape(initial.value_or(T{}));
    }
    static void assign(std::optional<T>& target, const std::string& name, const std::string& text) {
        OptionValue<T>::assign(target.emplace(), name, text);
    }
};

// Give the option again for each value, or separate numbers and ids with commas.
template <typename T>
struct OptionValue<std::vector<T>> {
    static OptionShape shape(const std::vector<T>& /*initial*/) {
        return {.value_name = OptionValue<T>::shape(T{}).value_name, .repeats = true};
    }
    static void assign(std::vector<T>& target, const std::string& name, const std::string& text) {
        for (std::size_t start = 0; start <= text.size();) {
            const std::size_t comma = std::is_scalar_v<T> ? text.find(',', start) : std::string::npos;
            const std::size_t end = std::min(comma, text.size());
            OptionValue<T>::assign(target.emplace_back(), name, text.substr(start, end - start));
            start = end + 1;
        }
    }
};

}  // namespace emberline
