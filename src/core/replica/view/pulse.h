// An idle mesh keeps a pulse, so that lost voters and consoles show.
#pragma once

#include "core/clock/clock_ledger.h"
#include "core/replica/view/view.h"

namespace emberline::ordering {

// A pulse costs about two frames a node.
inline constexpr Duration pulse_gap = std::chrono::seconds{50};
// Nodes that could all do one job take turns. This is time for one's message or call to reach the next.
inline constexpr Duration turn_time = std::chrono::seconds{3};
// Any further sources share the last turn, or dead ones would hide a lost voter for too long.
inline constexpr int turns_max = 12;

[[nodiscard]] inline Duration turn_of_source(const View& view, std::size_t source_index, Duration stretch) {
    const SourceSet earlier = source_index < consoles_max ? bit(source_index) - 1 : ~SourceSet{0};
    return std::min(std::popcount(view.source_indexes_in_use() & earlier), turns_max) * (turn_time + stretch);
}

// A control message with no plan may name its source's clock.
[[nodiscard]] inline Bytes announcing_pulse(const ClockAnnouncement& announcement) {
    BitWriter out;
    out.flag(false);
    out.flag(true);
    write_announcement(out, announcement);
    return std::move(out).take();
}

[[nodiscard]] inline std::optional<ClockAnnouncement> announcement_in(ByteView control) {
    BitReader in{control};
    if (in.flag() || !in.flag()) {
        return std::nullopt;
    }
    ClockAnnouncement announcement = read_announcement(in);
    return in.ok() ? std::optional{std::move(announcement)} : std::nullopt;
}

}  // namespace emberline::ordering
