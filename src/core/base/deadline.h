#pragma once

#include <initializer_list>
#include <optional>

#include "core/base/types.h"

namespace emberline {

// The first of the deadlines that are set.
constexpr std::optional<Instant> earliest(std::initializer_list<std::optional<Instant>> deadlines) {
    std::optional<Instant> first;
    for (const std::optional<Instant>& deadline : deadlines) {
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
