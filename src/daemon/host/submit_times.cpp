#include "daemon/host/submit_times.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace emberline {
namespace {

constexpr std::size_t submits_max = queue_commands_max + queue_urgent_room;  // no more can be waiting
constexpr std::size_t lags_max = 4096;
constexpr std::chrono::milliseconds lag_step{30};
constexpr std::chrono::milliseconds reading_gap{2};
constexpr std::chrono::milliseconds made_up_max{500};  // as in medium/pace.h
constexpr std::chrono::seconds unsteady_for{2};

}  // namespace

SubmitTimes::SubmitTimes(Instant now, WallTime wall)
    : reading_(now), reading_wall_(wall), lead_reading_(now), lead_wall_(wall), lags_{{wall, {}}} {}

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

std::vector<SubmitTimes::Correction> SubmitTimes::note_reading(Instant now, WallTime wall, double speed,
                                                               bool is_fresh) {
    const Instant before = std::exchange(reading_, now);
    speed_ = speed;  // a medium tells it only with its first turn, and what was lost until then counts too
    if (now > had_it_never_stood(wall)) {
        lead_reading_ = now;
        lead_wall_ = wall;
    }
    reading_wall_ = wall;
    if (const Duration lag = had_it_never_stood(wall) - now; abs(lag - lags_.rbegin()->second) > lag_step) {
        lags_[wall] = lag;
    }
    if (lags_.size() > lags_max) {
        lags_.erase(lags_.begin());
    }
    is_fresh_ = is_fresh;
    if (is_fresh && (fresh_.empty() || wall >= fresh_.rbegin()->first + reading_gap)) {
        fresh_.emplace(wall, now);
    }
    if (fresh_.size() > lags_max) {
        fresh_.erase(fresh_.begin());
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

Duration SubmitTimes::least_since(WallTime wall) const {
    const auto next = lags_.upper_bound(wall);
    const Duration lag = (next == lags_.begin() ? next : std::prev(next))->second;
    const Duration lost = std::max(lags_.rbegin()->second - lag, Duration{}) + 2 * lag_step;
    const auto after = fresh_.lower_bound(wall);
    return std::max(on_node_clock(reading_wall_ - wall) - lost - made_up_since(wall),
                    after == fresh_.end() ? Duration{} : reading_ - after->second);
}

std::optional<Duration> SubmitTimes::most_by_readings(WallTime wall) const {
    const auto after = fresh_.upper_bound(wall);
    return is_fresh_ && after != fresh_.begin() ? std::optional{reading_ - std::prev(after)->second}
                                                : std::nullopt;
}

// Between two readings a lag may come and go unseen, but hardly on a host that has shown none. Of the time
// before the first reading nothing is known.
Duration SubmitTimes::made_up_since(WallTime wall) const {
    const bool is_unsteady = lags_.size() > 1 && lags_.rbegin()->first + unsteady_for > wall;
    return is_unsteady && wall >= lags_.begin()->first ? made_up_max : Duration{};
}

}  // namespace emberline
