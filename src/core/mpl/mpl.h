// MPL (RFC 7731) as a transport: a Trickle timer for each message, summaries for repair, carrier sense.
#pragma once

#include "core/mpl/trickle.h"
#include "core/transport.h"

namespace emberline {

struct MplSettings {
    TrickleSettings data{std::chrono::milliseconds{60}, std::chrono::milliseconds{60}, 1, 2};
    TrickleSettings control{std::chrono::milliseconds{300}, std::chrono::seconds{20}, 1};
    // Admission: a console waits `admission_pace` between stamps for each parcel of backlog past the window.
    std::uint64_t admission_window = 8;
    Duration admission_pace = std::chrono::milliseconds{200};
};

[[nodiscard]] std::unique_ptr<Transport> make_mpl(const TransportContext& context,
                                                  const MplSettings& settings);

}  // namespace emberline
