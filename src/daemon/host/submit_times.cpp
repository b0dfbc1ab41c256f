#include "daemon/host/submit_times.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace emberline {
namespace {

constexpr std::size_t submits_max = queue_commands_max + queue_urgent_room;  // no more can be waiting

}  // namespace

SubmitTimes::SubmitTimes(Instant now, WallTime wall) : reading_(now), lead_reading_(now), lead_wall_(wall) {}

Duration SubmitTimes::on_node_clock(WallDuration span) const {
    return std::chrono::round<Duration>(span * speed_);
}

Instant SubmitTimes::had_it_never_stood(WallTime wall) const {
    return lead_reading_ + on_node_clock(wall - lead_wall_);
}

void SubmitTimes::note_submit(Ticket ticket, WallTime wall) {
    if (submits_.size() == submits_max) {
        submits_.pop_front();
    }
    submits_.push_back({ticket, wall, had_it_never_stood(wall)});
}

std::vector<SubmitTimes::Correction> SubmitTimes::note_reading(Instant now, WallTime wall, double speed) {
    const Instant before = std::exchange(reading_, now);
    if (std::exchange(speed_, speed) != speed || now > had_it_never_stood(wall)) {
        lead_reading_ = now;
        lead_wall_ = wall;
    }
    std::vector<Correction> corrections;
    for (const Submit& submit : std::views::reverse(submits_)) {
        const Instant submitted = now - on_node_clock(wall - submit.wall);
        if (submitted <= before) {
            break;
        }
        // A machine that slept missed the jump too, and its waiting commands must not grow younger by it.
        corrections.push_back({submit.ticket, std::min(submitted, submit.latest)});
    }
    return corrections;
}

}  // namespace emberline
