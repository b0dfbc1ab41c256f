// MPL (RFC 7731) as a transport: a Trickle timer for each packet, summaries for repair, carrier sense.
#pragma once

#include "baselines/trickle.h"
#include "core/transport/transport.h"

namespace emberline::baseline {

struct MplSettings {
    TrickleSettings data;
    TrickleSettings control;
    // Admission: a console waits `admission_pace` between stamps for each message of backlog past the window.
    unsigned admission_window = 0;
    Duration admission_pace{};
};

using namespace std::chrono_literals;

// No one setting is best at both ends; journal/first-version.md has the search.
// For latency and cost at 3 commands a second. It collapses in overload.
inline constexpr MplSettings mpl_settings{{120ms, 120ms, 1, 1}, {200ms, 20s, 1}, 30, 400ms};
// For goodput.
inline constexpr MplSettings mpl_busy_settings{{240ms, 240ms, 1, 1}, {500ms, 20s, 1}, 14, 300ms};
// Blind flooding is MPL that sends each packet once, whatever it hears.
inline constexpr MplSettings flood_settings{
    {240ms, 240ms, TrickleSettings::unlimited, 1}, {400ms, 20s, 1}, 30, 400ms};

[[nodiscard]] std::unique_ptr<Transport> make_mpl(const TransportContext& context,
                                                  const MplSettings& settings);

}  // namespace emberline::baseline
