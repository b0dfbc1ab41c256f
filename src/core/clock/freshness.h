// What a node can prove about an entry's age, as it hands the entry over.
#pragma once

#include <optional>
#include <string_view>

#include "core/base/types.h"

namespace emberline {

enum class Expiry : std::uint8_t {
    live,     // it has no expiry, or the upper bound on its age is within it
    expired,  // the lower bound is past it
    unknown,  // neither: only the application knows which side is safe
};
inline constexpr std::array<std::string_view, 3> expiry_names{"live", "expired", "unknown"};

// Durations are in real time, and ages count from the submission.
struct Freshness {
    Duration age_min{};
    std::optional<Duration> age_max;  // nothing if there is no bound, as after a power cut to the whole field
    // The same, but only if it was stamped during this boot, by the clock that this node still follows.
    std::optional<Duration> age;
    // Since that clock passed its stamp, which is alike at all nodes. A stamp may lie seconds ahead.
    std::optional<Duration> since_stamp;
    Expiry expiry = Expiry::unknown;
    bool catch_up = true;             // not live: later entries may supersede it already
    bool before_installation = true;  // an earlier data folder of this unit may have delivered it
    bool is_surely_before_installation = false;
};

}  // namespace emberline
