#include "core/health/pacemaker.h"

#include "core/base/deadline.h"
#include "core/replica/view/pulse.h"

namespace emberline {

namespace {
using namespace std::chrono_literals;
using ordering::turn_time;

// Past the idle pulse. It is reached when a long pause ends with a cut in the past.
constexpr Duration evidence_renewed_after = 60s;
constexpr Duration own_pulse_gap = 10s;
}  // namespace

VoteNews::Count Pacemaker::votes() const {
    const Stamp asked = requests_.asked();
    if (!order_.membership().source_indexes.empty() || asked <= order_.membership().start) {
        return {};
    }
    const Watermarks& watermarks = order_.watermarks();
    const auto votes = std::ranges::count_if(watermarks.held, [&](Stamp held) { return held >= asked; });
    return {asked, watermarks.commit_point.through >= asked ? std::ssize(watermarks.held) : votes};
}

void Pacemaker::look(Instant now, Stamp mesh_time, std::optional<Instant> evidence, bool in_doubt) {
    const std::vector<NodeId>& sources = order_.membership().source_indexes;
    const bool is_stale = now - evidence.value_or(now) > evidence_renewed_after;
    if (sources.empty() && is_stale) {
        requests_.ask(mesh_time, mesh_time - evidence_renewed_after / stamp_tick);
    }
    order_.await_pulse(requests_.asked());
    vote_news_.follow(now, votes());
    const bool may_pulse = order_.roles().source && order_.backlog() == 0;
    if (!may_pulse || (!is_stale && requests_.asked() <= order_.watermarks().commit_point.through)) {
        wanted_since_.reset();
    } else if (!wanted_since_) {
        wanted_since_ = now;
    }
    const auto turn = std::count_if(sources.begin(), std::ranges::find(sources, self_),
                                    [](NodeId source) { return source != no_node; });
    if (may_pulse && now >= pulsed_at_ + turn_time &&
        (is_due(now - turn * turn_time, wanted_since_) || (in_doubt && now >= pulsed_at_ + own_pulse_gap))) {
        pulsed_at_ = now;
        order_.pulse();
    }
}

}  // namespace emberline
