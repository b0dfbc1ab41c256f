// MPL (RFC 7731) as a transport: a Trickle timer for each message, summaries for repair, carrier sense.
#pragma once

#include "core/mpl/trickle.h"
#include "core/transport.h"

namespace emberline::baseline {

struct MplSettings {
    TrickleSettings data;
    TrickleSettings control;
    // Admission: a console waits `admission_pace` between stamps for each parcel of backlog past the window.
    unsigned admission_window = 0;
    Duration admission_pace{};
};

inline constexpr MplSettings mpl_settings{
    .data = {std::chrono::milliseconds{120}, std::chrono::milliseconds{120}, 1, 1},
    .control = {std::chrono::milliseconds{200}, std::chrono::seconds{20}, 1},
    .admission_window = 12,
    .admission_pace = std::chrono::milliseconds{1000},
};

// Blind flooding is MPL that sends each message once, whatever it hears.
inline constexpr MplSettings flood_settings{
    .data = {std::chrono::milliseconds{60}, std::chrono::milliseconds{60}, TrickleSettings::unlimited, 1},
    .control = mpl_settings.control,
    .admission_window = mpl_settings.admission_window,
    .admission_pace = mpl_settings.admission_pace,
};

[[nodiscard]] std::unique_ptr<Transport> make_mpl(const TransportContext& context,
                                                  const MplSettings& settings);

}  // namespace emberline::baseline
