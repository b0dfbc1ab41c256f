#pragma once

#include <array>
#include <optional>

#include "core/base/types.h"

namespace emberline {

// What live traffic may expect of collections just now.
struct Outlook {
    // The age by which one should have made a message stable everywhere; nothing if they are not in use.
    std::optional<Duration> patience;
    bool has_failed = false;  // a message has waited longer than that
    // How long this node can do without the waiting messages. Later floods often mend a lack by then, for
    // free.
    Duration until_outcome{};
    std::array<float, 32> detours{};
};

}  // namespace emberline
