#pragma once

#include <compare>
#include <optional>
#include <utility>

#include "core/clock/clock_name.h"

namespace emberline {

// The name of the clock that this boot follows, and how far behind it the clocks are that it followed before.
// This is the only place that sees mesh time step.
class OwnClock {
public:
    // Of two names for one clock, the lesser rank wins. So a console that restarts renames nobody.
    struct Rank {
        std::uint64_t coined = 0;  // in steps of about a second of mesh time
        ClockName name{};
        auto operator<=>(const Rank&) const = default;
    };

    explicit OwnClock(BootId boot) : boot_(boot), name_(private_name(boot, 0)) {}

    // What a boot calls its clock after so many steps, until it learns a name that others use.
    [[nodiscard]] static ClockName private_name(BootId boot, std::uint64_t steps);

    // Call it with every reading that anything is then done by.
    void observe(Instant now, Stamp mesh_time);
    // Offers its private name to others, unless it has a shared one.
    void coin();
    // A neighbour has shown that this is a name of the same clock.
    void adopt(Rank rank);

    // By how much its steps have proved to make up for time that its machine did not count, since the last
    // call.
    [[nodiscard]] Stamp take_uncounted() { return std::exchange(uncounted_, 0); }

    [[nodiscard]] ClockName name() const { return name_; }
    [[nodiscard]] std::optional<Rank> rank() const;           // nothing while the name is private
    [[nodiscard]] Stamp reading() const { return reading_; }  // the latest
    [[nodiscard]] std::uint64_t steps() const { return steps_; }
    [[nodiscard]] Instant steady_since() const { return steady_since_; }
    [[nodiscard]] std::optional<Stamp> lag_of(ClockName other) const;
    [[nodiscard]] std::span<const ClockLink> former() const { return former_; }  // the latest first
    [[nodiscard]] ClockAnnouncement announcement() const;

    // It has had the time to learn its neighbours' name. Before that, others might not date its commands.
    void settle(bool is_settled = true) { is_settled_ = is_settled; }
    [[nodiscard]] bool is_settled() const { return is_settled_; }

private:
    void leave_name(ClockName next);

    BootId boot_;
    ClockName name_;
    std::optional<std::uint64_t> coined_;
    std::optional<Instant> observed_;
    Stamp reading_ = 0;
    Stamp uncounted_ = 0;
    Duration offset_{};    // of mesh time over the node's own
    Duration expected_{};  // the same, had it only crept
    std::uint64_t steps_ = 0;
    Instant steady_since_;
    std::vector<ClockLink> former_;
    bool is_settled_ = false;
};

inline constexpr Stamp rank_ticks = 128;

}  // namespace emberline
