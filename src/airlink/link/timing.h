// The link's times on the wall clock. None of them changes what happens in mesh time, unless a peer is gone.
#pragma once

#include "modem/wall_clock.h"

namespace emberline::airlink {

// A peer with nothing else to say speaks this often, so the medium finds all lost peers in one wait.
inline constexpr std::chrono::milliseconds keepalive_period{400};
// A peer silent for this long counts as paused. It spans three lost keepalives.
inline constexpr std::chrono::milliseconds peer_patience{1500};
// Far above a round trip, so that a busy host is not burdened with needless repeats.
inline constexpr std::chrono::milliseconds repeat_delay{20};

}  // namespace emberline::airlink
