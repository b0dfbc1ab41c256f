#pragma once

#include <optional>

#include "core/base/types.h"

namespace emberline {

// What live traffic may expect of collections and sweeps just now.
struct Outlook {
    // The age by which one should have made a message stable everywhere; nothing if they are not in use.
    std::optional<Duration> patience;
    bool has_failed = false;  // a message has waited longer than that
    // How long this node can do without the waiting messages. Later floods often mend a lack by then, for
    // free.
    Duration until_outcome{};
    // In a wide field sweeps bring the watermarks instead, this often, unless they have ceased to come here.
    Duration sweep_period{};
    bool is_swept = false;
};

}  // namespace emberline
