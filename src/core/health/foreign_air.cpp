#include "core/health/foreign_air.h"

#include <utility>

namespace emberline {

namespace {

using namespace std::chrono_literals;

constexpr Duration sample_time = 5s;
constexpr Duration memory = 100s;  // nearly three of a relay's hellos
// A twentieth of the slots. Short labels of this mesh's own strangers do not open either, so it counts only
// where full labels prove that another network is there.
constexpr Duration busy_gap = 20 * stamp_tick;
constexpr Duration busy_memory = 30s;

}  // namespace

void ForeignAir::watch(Instant now, const Transport& transport) {
    if (now < sampled_ + sample_time) {
        return;
    }
    const Duration passed = now - std::exchange(sampled_, now);
    const TransportStatus radio = transport.status(now);
    const TransportStatus before = std::exchange(last_, radio);
    if (radio.frames_other_format > before.frames_other_format) {
        other_format_until_ = now + memory;
    }
    if (radio.frames_foreign > before.frames_foreign && now < std::exchange(foreign_at_, now) + memory) {
        present_until_ = now + memory;
    }
    if (is_present(now) &&
        std::cmp_greater(radio.frames_rejected - before.frames_rejected, passed / busy_gap)) {
        busy_until_ = now + busy_memory;
    }
}

}  // namespace emberline
