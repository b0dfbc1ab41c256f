#include "core/health/pulse_request.h"

#include <utility>

namespace emberline {

namespace {
// The version counts these, so nodes that ask within a crossing mostly write the same notice.
constexpr Stamp version_stamps = 128;
// A request and its pulse cost some four frames a node.
constexpr Stamp request_gap = std::chrono::seconds{10} / stamp_tick;
}  // namespace

// Its author's time has reached this node along with it, so one from the future is malformed.
void PulseRequest::hear(Stamp mesh_time, const Notice& notice) {
    if (notice.key == key_ && notice.body.empty() &&
        std::cmp_less_equal(notice.version, mesh_time / version_stamps) && gossip_.post(notice)) {
        asked_ = static_cast<Stamp>(notice.version) * version_stamps;
    }
}

void PulseRequest::ask(Stamp mesh_time, Stamp needed) {
    const Stamp version = mesh_time / version_stamps;
    const Stamp asking = version * version_stamps;
    if (asked_ < needed && needed <= asking && (asked_ == 0 || asking >= asked_ + request_gap)) {
        hear(mesh_time, {key_, static_cast<std::uint64_t>(version)});
    }
}

}  // namespace emberline
