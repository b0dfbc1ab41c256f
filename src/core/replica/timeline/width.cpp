#include "core/replica/timeline/width.h"

#include <cmath>

namespace emberline::ordering {

namespace {

using namespace std::chrono_literals;

constexpr double step_ratio = 1.1;
constexpr std::uint64_t steps_max = 27;  // 393 hops
// A notice's version is a serial, and then the steps.
constexpr std::uint64_t steps_limit = 32;
constexpr std::uint64_t version_limit = std::uint64_t{1} << 48U;
constexpr Duration hop_time = 75ms;

constexpr Duration renewal_gap = 4min;
constexpr Duration fading_gap = 10min;

constexpr auto hops_at = [] {
    std::array<int, steps_max + 1> hops{};
    double width = usual_hops;
    for (int& one : hops) {
        one = static_cast<int>(width);
        width *= step_ratio;
    }
    return hops;
}();

}  // namespace

Width::Width(const NodeConfig& config, GossipStore& gossip_store, RecordKeeper& records,
             std::uint64_t saved_steps, Instant now)
    : config_(config), gossip_store_(gossip_store), records_(records), told_at_(now), confirmed_at_(now) {
    steps_ = std::min(saved_steps, steps_max);
    set(steps_);
    if (steps_ > 0) {
        tell(0, steps_);
    }
}

int Width::hops() const {
    return hops_at.at(steps_);
}

Width::Steps Width::steps_for(std::size_t hops) const {
    return std::count_if(hops_at.begin() + 1, hops_at.end(), [&](int least) {
        return std::cmp_greater_equal(std::min(hops, config_.mesh_size()), least);
    });
}

bool Width::hear(const Notice& notice) {
    if (!notice.body.empty() || notice.version >= version_limit || notice.version % steps_limit > steps_max ||
        !gossip_store_.post(notice)) {
        return false;
    }
    version_ = notice.version;
    has_news_ = true;
    return true;
}

void Width::tell(std::uint64_t serial, Steps steps) {
    hear({key, serial * steps_limit + steps});
}

bool Width::measure(std::size_t hops) {
    const Steps steps = steps_for(hops);
    return std::exchange(measured_, steps) != steps;
}

// A notice may outlast the width that it told of.
bool Width::raise_to(std::size_t hops) {
    const Steps steps = steps_for(hops);
    const bool is_told = steps <= version_ % steps_limit;
    if (steps > steps_ && !(is_told && has_news_)) {
        tell(version_ / steps_limit + (is_told ? 1 : 0), steps);
    }
    return has_news_;
}

void Width::set(Steps steps) {
    if (std::exchange(steps_, steps) != steps) {
        records_.save_width(steps);
    }
    stretch_ = (hops() - usual_hops) * hop_time;
}

void Width::step(Timers& timers) {
    const Instant now = timers.now();
    if (steps_ > 0 && now >= confirmed_at_ + fading_gap) {
        set(steps_ - 1);
        confirmed_at_ = now;
    }
    if (const Steps told = version_ % steps_limit; measured_ > told) {
        tell(version_ / steps_limit, measured_);
    } else if (told > 0 && measured_ >= steps_ && !has_news_ && now >= told_at_ + renewal_gap) {
        tell(version_ / steps_limit + 1, measured_);
    }
    if (std::exchange(has_news_, false)) {
        const Steps told = version_ % steps_limit;
        told_at_ = now;
        confirmed_at_ = told >= steps_ ? now : confirmed_at_;
        if (told > steps_) {
            set(told);
        }
    }
    if (steps_ > 0) {
        timers.wake_at(confirmed_at_ + fading_gap);
        std::ignore = timers.reached(told_at_ + renewal_gap);
    }
}

}  // namespace emberline::ordering
