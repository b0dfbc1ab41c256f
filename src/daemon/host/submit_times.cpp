#include "daemon/host/submit_times.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace emberline {
namespace {

constexpr std::size_t submits_max = queue_commands_max + queue_urgent_room;  // no more can be waiting

Instant as_instant(SubmitTimes::WallTime wall) {
    return Instant{std::chrono::floor<Duration>(wall.time_since_epoch())};
}

}  // namespace

SubmitTimes::SubmitTimes(Instant now, WallTime wall) : reading_(now), lead_max_(now - as_instant(wall)) {}

void SubmitTimes::note_submit(Ticket ticket, WallTime wall) {
    if (submits_.size() == submits_max) {
        submits_.pop_front();
    }
    submits_.push_back({ticket, wall, as_instant(wall) + lead_max_});
}

std::vector<SubmitTimes::Correction> SubmitTimes::note_reading(Instant now, WallTime wall) {
    const Instant before = std::exchange(reading_, now);
    const Duration lead = now - as_instant(wall);
    lead_max_ = std::max(lead_max_, lead);
    std::vector<Correction> corrections;
    for (const Submit& submit : std::views::reverse(submits_)) {
        const Instant submitted = as_instant(submit.wall) + lead;
        if (submitted <= before) {
            break;
        }
        // A machine that slept missed the jump too, and its waiting commands must not grow younger by it.
        corrections.push_back({submit.ticket, std::min(submitted, submit.latest)});
    }
    return corrections;
}

}  // namespace emberline
