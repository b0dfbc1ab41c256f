#pragma once

#include <limits>
#include <optional>

#include "core/base/random.h"

namespace emberline::baseline {

struct TrickleSettings {
    static constexpr unsigned unlimited = std::numeric_limits<unsigned>::max();

    Duration interval_min{};
    Duration interval_max{};
    unsigned redundancy = 1;           // stay silent after hearing this many agree in an interval
    unsigned expirations = unlimited;  // stop after this many intervals
};

// The Trickle timer of RFC 6206, with the expirations that MPL adds.
class Trickle {
public:
    explicit Trickle(const TrickleSettings& settings) : settings_(settings) {}

    // Starts the timer, or tells a running one of a disagreement.
    void reset(Instant now, Random& random);
    void hear_agreement() { ++agreements_; }
    [[nodiscard]] bool is_suppressed() const { return agreements_ >= settings_.redundancy; }

    // True if it is time to send.
    bool advance(Instant now, Random& random);
    [[nodiscard]] std::optional<Instant> deadline() const { return send_at_ ? send_at_ : ends_at_; }

private:
    void begin(Instant now, Duration interval, Random& random);

    TrickleSettings settings_;
    Duration interval_{};
    std::optional<Instant> send_at_;
    std::optional<Instant> ends_at_;
    unsigned agreements_ = 0;
    unsigned expired_ = 0;
};

}  // namespace emberline::baseline
