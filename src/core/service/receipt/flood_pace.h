#pragma once

#include <optional>

#include "core/base/random.h"
#include "core/base/rate_estimator.h"

namespace emberline {

// The share of the air that flooded receipts may take. Every node hears every flood, so all keep the same
// account without agreeing on anything.
class FloodPace {
public:
    // Entries make floods dearer, since commands come first.
    void follow_log(Instant now, LogIndex tip);
    void count_flood(Instant now);

    // How far the floods are past their share.
    [[nodiscard]] Duration excess(Instant now) const;
    // How long to wait before looking again. Those who wait cannot hear each other, so they draw lots.
    [[nodiscard]] static Duration draw_wait(Duration excess, Random& random);

private:
    RateEstimator entries_{{}};
    std::optional<LogIndex> tip_;
    std::optional<Instant> paid_until_;
};

}  // namespace emberline
