#pragma once

#include <optional>

#include "core/base/types.h"
#include "modem/wall_clock.h"

namespace emberline {

// Times a pause through changes of its cause, by the machine's clock, since the node's may stop with its
// radio. It sees only samples, so a delivery between two of them shows that they are of two pauses.
class PauseClock {
public:
    void note(WallTime wall, LogIndex delivered, bool is_paused) {
        since_ = is_paused ? std::optional{wall - lasted(wall, delivered)} : std::nullopt;
        delivered_ = delivered;
    }

    // If the node is still paused.
    [[nodiscard]] Duration lasted(WallTime wall, LogIndex delivered) const {
        return since_ && delivered == delivered_ ? std::chrono::floor<Duration>(wall - *since_) : Duration{};
    }

private:
    std::optional<WallTime> since_;
    LogIndex delivered_ = 0;
};

}  // namespace emberline
