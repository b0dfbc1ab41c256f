#pragma once

#include "core/base/random.h"
#include "core/clock/own_clock.h"

namespace emberline {

// Lets neighbours that follow one clock agree on its name.
//
// A hello is believed only if it is not from the past, so its sender's clock is not behind the hearer's. But
// it may be a recording, and the sender ahead. So the hearer echoes the name that it heard. To whoever has
// that name, the echo shows the converse: the two clocks are one. Echoes go as in Trickle (RFC 6206): soon,
// unless enough others send them.
class ClockHandshake {
public:
    ClockHandshake(OwnClock& clock, Seed seed) : clock_(clock), random_(seed) {}

    // The clock must have been observed just before each of these.
    void write(Instant now, BitWriter& out);
    void hear(Instant now, BootId sender, BitReader& in, std::size_t neighbours);
    // Reads past what write() wrote. A hello that came by IP link is late, and so shows nothing.
    static void skip(BitReader& in);
    // Says a hello soon, to which a neighbour with a better name will answer.
    void ask(Instant now, std::size_t neighbours);

    [[nodiscard]] std::optional<Instant> hello_due() const { return due_; }
    [[nodiscard]] bool has_heard_anyone() const { return has_heard_anyone_; }
    // A neighbour has a better name, and has not yet echoed this one.
    [[nodiscard]] bool awaits_echo() const { return awaits_echo_; }

private:
    struct Waiter {
        ClockName name{};
        std::optional<OwnClock::Rank> rank;
        BootId sender{};
        Instant heard;
        int echoes = 0;  // by others
    };

    [[nodiscard]] bool can_serve(const Waiter& waiter) const;
    void plan_hello(Instant now, std::size_t neighbours);
    void add(Waiter waiter);
    void drop_outdated(Instant now);
    void adopt(Instant now, OwnClock::Rank rank);

    OwnClock& clock_;
    Random random_;
    std::vector<Waiter> waiters_;  // the latest first
    std::uint64_t steps_ = 0;      // of the clock, when they were heard
    std::optional<Instant> due_;
    Instant said_ = Instant::min();
    unsigned tries_ = 0;  // since it last heard of a new name
    std::vector<ClockName> known_;
    bool is_asking_ = false;
    bool awaits_echo_ = false;
    bool has_heard_anyone_ = false;
};

}  // namespace emberline
