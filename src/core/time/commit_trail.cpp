#include "core/time/commit_trail.h"

#include <algorithm>

namespace emberline {

namespace {
constexpr std::size_t marks_max = 128;  // two minutes of a busy order, and hours of an idle one
constexpr std::size_t stretches_max = 4;
}  // namespace

void CommitTrail::note(Instant at, Stamp commit_point, Stamp reading, Stamp last_break) {
    const Stamp start = std::min(commit_point + clearance, reading);
    const auto later = std::ranges::upper_bound(marks_, at, {}, &Mark::at);
    if (marks_.empty()) {
        first_break_ = last_break;
        first_reading_ = reading;
    } else if (later == marks_.begin() || start <= std::prev(later)->start) {
        return;
    }
    const auto higher = std::ranges::upper_bound(later, marks_.end(), start, {}, &Mark::start);
    marks_.insert(marks_.erase(later, higher), {at, start});
    if (marks_.size() > marks_max) {
        marks_.erase(marks_.begin() + 1);
    }
}

void CommitTrail::note(const Stretch& stretch) {
    if (!stretches_.empty() && stretches_.back().steady_since == stretch.steady_since &&
        stretch.last_break <= stretches_.back().last_break + clock_margin) {
        stretches_.pop_back();
    } else if (stretches_.size() == stretches_max) {
        stretches_.pop_front();
    }
    stretches_.push_back(stretch);
}

void CommitTrail::lower_to(Stamp base) {
    for (Stretch& stretch : stretches_) {
        stretch.commit_point = std::min(stretch.commit_point, base);
    }
    for (Mark& mark : marks_) {
        mark.start = std::min(mark.start, base + clearance);
    }
}

std::optional<Stamp> CommitTrail::start_at(Instant given) const {
    std::optional<Stamp> start = start_by_marks(given);
    for (const Stretch& stretch : stretches_) {
        const Stamp reading = stretch.reading + surely_passed((given - stretch.at) / stamp_tick);
        if (given > stretch.steady_since && reading >= stretch.last_break) {
            start = std::max(start, std::optional{std::min(reading, stretch.commit_point)});
        }
    }
    return start;
}

std::optional<Stamp> CommitTrail::first_clock_at(Instant given, Stamp last_break) const {
    return !marks_.empty() && last_break == first_break_
               ? std::optional{first_reading_ + surely_passed((given - marks_.front().at) / stamp_tick)}
               : std::nullopt;
}

// Before the first mark it counts back, which only an unbroken time allows.
std::optional<Stamp> CommitTrail::start_by_marks(Instant given) const {
    const auto later = std::ranges::upper_bound(marks_, given, {}, &Mark::at);
    if (later != marks_.begin()) {
        return std::prev(later)->start;
    }
    if (marks_.empty()) {
        return std::nullopt;
    }
    // An empty disk has no time to count back in. But a start at 0 still lets an urgent command win a doubt.
    const Stamp start = std::max<Stamp>(later->start + surely_passed((given - later->at) / stamp_tick), 0);
    return start >= first_break_ ? std::optional{start} : std::nullopt;
}

}  // namespace emberline
