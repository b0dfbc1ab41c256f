#include "core/ip/flow.h"

namespace emberline::ip {

namespace {

constexpr std::size_t kib = 1024;
constexpr std::size_t window = 256 * kib;
// Past the window only the reports go, and the packet that filled it.
constexpr std::size_t in_flight_max = 2 * window;
constexpr std::size_t records_bytes_max = 16 * kib;  // of one kind, in one packet
constexpr std::size_t refill_window_min = 4 * kib;
constexpr std::size_t refill_growth_max = 188 * kib;
constexpr std::size_t acknowledged_after = 2 * kib;
// Refill slows down once it makes packets wait this long, as in LEDBAT (RFC 6817).
constexpr Duration queueing_max = std::chrono::milliseconds{250};

std::size_t room_in(std::size_t size, std::size_t used) {
    return std::min(records_bytes_max, size - std::min(size, used));
}

}  // namespace

Timing Flow::timing(Instant now) const {
    return {now, their_clock_ ? std::optional{*their_clock_ + (now - heard_at_)} : std::nullopt, heard_};
}

void Flow::on_sent(std::size_t bytes) {
    sent_ += bytes;
    heard_told_ = heard_;
}

bool Flow::hear(Instant now, const Timing& timing, std::size_t bytes) {
    if (timing.bytes_heard < acknowledged_ || timing.bytes_heard > sent_) {
        return false;
    }
    const bool was_limited = in_flight() >= (refill_window_min + refill_window_) / 2;
    const std::size_t taken = timing.bytes_heard - acknowledged_;
    acknowledged_ = timing.bytes_heard;
    heard_ += bytes;
    heard_at_ = alive_at_ = now;
    their_clock_ = timing.sent;
    if (timing.echo) {
        const Duration trip = std::max(now - *timing.echo, Duration{});
        round_trip_ = trip;
        shortest_trip_ = std::min(shortest_trip_, trip);
        if (trip - shortest_trip_ > queueing_max) {
            refill_window_ -= std::min(refill_window_, taken / 2);
        } else if (was_limited) {
            refill_window_ = std::min(refill_growth_max, refill_window_ + 2 * taken);
        }
    }
    return true;
}

std::size_t Flow::room() const {
    return room_in(window, in_flight());
}

std::size_t Flow::refill_room() const {
    return room_in(refill_window_min + refill_window_, in_flight());
}

bool Flow::owes_acknowledgement() const {
    return heard_ - heard_told_ >= acknowledged_after;
}

bool Flow::has_failed(Instant now) const {
    return now - alive_at_ >= silence_max || in_flight() > in_flight_max;
}

}  // namespace emberline::ip
