#pragma once

#include <initializer_list>
#include <optional>
#include <type_traits>

#include "core/base/types.h"

namespace emberline {

// The first of the deadlines that are set.
template <class Time = Instant>
constexpr std::optional<Time> earliest(
    std::initializer_list<std::optional<std::type_identity_t<Time>>> deadlines) {
    std::optional<Time> first;
    for (const std::optional<Time>& deadline : deadlines) {
        if (deadline && (!first || *deadline < *first)) {
            first = deadline;
        }
    }
    return first;
}

constexpr bool is_due(Instant now, std::optional<Instant> deadline) {
    return deadline && *deadline <= now;
}

// The deadline, unless it has come already.
constexpr std::optional<Instant> if_after(Instant now, std::optional<Instant> deadline) {
    return is_due(now, deadline) ? std::nullopt : deadline;
}

}  // namespace emberline
