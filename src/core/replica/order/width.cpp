#include "core/replica/order/width.h"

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
// In a new field distances spread by a hop a second at least. So a wide one has shown itself by the first of
// these. It is measured once it has not grown for the second, in which the ways to new voters spread.
constexpr Duration survey_time = 55s;
constexpr Duration growth_gap_max = 150s;
// A voter that no way leads to may be far away, rather than off.
constexpr Duration voter_sought = 10min;

constexpr auto hops_at = [] {
    std::array<int, steps_max + 1> hops{};
    double width = usual_hops;
    for (int& one : hops) {
        one = static_cast<int>(width);
        width *= step_ratio;
    }
    return hops;
}();

std::uint64_t steps_for(std::size_t hops) {
    return std::count_if(hops_at.begin() + 1, hops_at.end(),
                         [&](int least) { return std::cmp_greater_equal(hops, least); });
}

Duration stretch_at(std::uint64_t steps) {
    return (hops_at.at(steps) - usual_hops) * hop_time;
}

}  // namespace

Width::Width(const NodeConfig& config, GossipStore& gossip_store, RecordKeeper& records, SavedWidth saved,
             Instant now)
    : config_(config),
      gossip_store_(gossip_store),
      records_(records),
      saved_(saved),
      told_at_(now),
      confirmed_at_(now),
      known_at_(now + (saved.steps > 0 ? growth_gap_max : survey_time)) {
    set(std::min(saved.steps, steps_max));
    if (steps_ > 0) {
        tell(0, steps_);
    }
}

int Width::hops() const {
    return hops_at.at(steps_);
}

Duration Width::stretch_at_most() const {
    return saved_.is_known ? stretch_ : std::max(stretch_, stretch_at(steps_for(config_.mesh_size())));
}

Duration Width::likely_stretch() const {
    return std::min(stretch_at_most(), (2 * hops() - usual_hops) * hop_time);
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

// Nothing shows that a voter lives until the order works, and that may wait for the width.
bool Width::measure(Farthest farthest, bool is_founded) {
    const std::size_t hops = saved_.is_known && is_founded ? farthest.living : farthest.presumed;
    const Steps steps = steps_for(std::min(hops, config_.mesh_size()));
    const bool ends_survey = !std::exchange(has_all_voters_, farthest.has_all_voters) && has_all_voters_ &&
                             stretch_at_most() > stretch_;
    return std::exchange(measured_, steps) != steps || ends_survey;
}

void Width::set(Steps steps) {
    steps_ = steps;
    stretch_ = stretch_at(steps);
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
            known_at_ = std::max(known_at_, now + growth_gap_max);
        }
    }
    const bool is_known =
        saved_.is_known || (steps_for(config_.mesh_size()) > 0 &&
                            timers.reached(known_at_ + (has_all_voters_ ? Duration{} : voter_sought)));
    if (const SavedWidth width{steps_, is_known}; std::exchange(saved_, width) != width) {
        records_.save_width(width);
    }
    if (steps_ > 0) {
        timers.wake_at(confirmed_at_ + fading_gap);
        std::ignore = timers.reached(told_at_ + renewal_gap);
    }
}

}  // namespace emberline::ordering
