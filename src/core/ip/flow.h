#pragma once

#include "core/ip/packet.h"

namespace emberline::ip {

// Measures a stream's round trip, and bounds the bytes that are on their way. What does not fit stays where
// it is, in the log or among the notices, so no queue grows behind a slow peer.
class Flow {
public:
    // A peer speaks once a second. After this long the stream is given up, and dialled again.
    static constexpr Duration silence_max = std::chrono::seconds{6};

    explicit Flow(Instant now) : heard_at_(now), alive_at_(now) {}

    [[nodiscard]] Timing timing(Instant now) const;
    void on_sent(std::size_t bytes);
    // False if the peer says that it has heard what was never sent.
    [[nodiscard]] bool hear(Instant now, const Timing& timing, std::size_t bytes);
    // On a slow link, one packet may take longer than silence_max.
    void hear_part(Instant now) { alive_at_ = now; }

    // For live traffic, and for refill, which keeps out of its way.
    [[nodiscard]] std::size_t room() const;
    [[nodiscard]] std::size_t refill_room() const;
    [[nodiscard]] bool owes_acknowledgement() const;
    // The peer is silent, or speaks and takes nothing.
    [[nodiscard]] bool has_failed(Instant now) const;

    // The last packet was sent no longer than this before it came.
    [[nodiscard]] std::optional<Duration> round_trip() const { return round_trip_; }
    // How long an answer may take.
    [[nodiscard]] Duration patience() const {
        return std::min(round_trip_.value_or(silence_max), silence_max);
    }

private:
    [[nodiscard]] std::size_t in_flight() const { return sent_ - acknowledged_; }

    Instant heard_at_;                    // a whole packet
    Instant alive_at_;                    // or a part of one
    std::optional<Instant> their_clock_;  // in the last packet
    std::optional<Duration> round_trip_;
    Duration shortest_trip_ = Duration::max();
    std::uint64_t sent_ = 0;
    std::uint64_t acknowledged_ = 0;
    std::uint64_t heard_ = 0;
    std::uint64_t heard_told_ = 0;
    std::size_t refill_window_ = 0;  // above its least
};

}  // namespace emberline::ip
