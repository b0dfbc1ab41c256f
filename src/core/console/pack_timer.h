#pragma once

#include <optional>

#include "core/base/types.h"

namespace emberline {

// Nagle's algorithm for a console: while short commands come quickly, it spaces their messages out, so that
// each carries several.
class PackTimer {
public:
    void on_submitted(Instant now, std::size_t payload_bytes);
    void on_stamped(Instant now);
    void on_timer(Instant now);
    void stop() { deadline_.reset(); }
    // Nothing is stamped while there is one.
    [[nodiscard]] std::optional<Instant> deadline() const { return deadline_; }

private:
    [[nodiscard]] double rate_at(Instant now) const;

    double rate_ = 0;  // short commands a second, as of `rated_`
    Instant rated_;
    std::optional<Instant> deadline_;
};

}  // namespace emberline
