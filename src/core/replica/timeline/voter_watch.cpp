#include "core/replica/timeline/voter_watch.h"

namespace emberline::ordering {

namespace {
// At light load a transport may let the watermarks of the four spare voters trail by a quarter of a minute.
// That shows as all four behind at once, or as one that is behind and yet advances. Then the verdict
// waits.
constexpr int quick_verdicts_max = 3;
constexpr Duration trailing_remembered = std::chrono::minutes{5};
constexpr std::uint64_t trailing_messages_max = 60;
constexpr Duration trailing_time_max = std::chrono::seconds{18};
constexpr int trailing_stretches = 6;
// A spare voter tells the hub what it holds every ten seconds, and only the next outcome tells the mesh.
constexpr Stamp collected_lead = std::chrono::seconds{13} / stamp_tick;
}  // namespace

void VoterWatch::start_view(const View& before, const View& view, VoterSet left_out) {
    start_ = view.start.through;
    for (std::size_t voter_index = 0; voter_index < std::min(view.voters.size(), voters_max); ++voter_index) {
        if (view.number != before.number + 1 || voter_index >= before.voters.size() ||
            before.voters[voter_index] != view.voters[voter_index]) {
            confirmed_[voter_index] = start_;
            were_behind_ &= ~bit(voter_index);
            left_out_ &= ~bit(voter_index);
        }
    }
    left_out_ |= left_out;
}

Stamp VoterWatch::confirmed(const Watermarks& watermarks, std::size_t voter_index) const {
    return watermarks.held[voter_index] > start_ ? watermarks.held[voter_index] : confirmed_[voter_index];
}

VoterSet VoterWatch::behind(const Watermarks& watermarks, Stamp owed) const {
    VoterSet voter_indexes = 0;
    for (std::size_t voter_index = 0; voter_index < watermarks.held.size(); ++voter_index) {
        voter_indexes |= confirmed(watermarks, voter_index) < owed ? bit(voter_index) : 0;
    }
    return voter_indexes;
}

void VoterWatch::add_probe(Instant now, const Timeline& timeline) {
    const Watermarks& watermarks = timeline.watermarks();
    for (std::size_t voter_index = 0; voter_index < watermarks.held.size(); ++voter_index) {
        const Stamp held = confirmed(watermarks, voter_index);
        if (std::exchange(confirmed_[voter_index], held) < held && (were_behind_ & bit(voter_index)) != 0) {
            trailing_until_ = now + trailing_remembered;
        }
    }
    left_out_ = never_returned(watermarks);
    were_behind_ = probes_.empty() ? 0 : behind(watermarks, probes_.back().stamp);

    constexpr auto probes_max = static_cast<std::size_t>(trailing_time_max / usual_probe_gap) + 2;
    if (probes_.size() == probes_max) {
        probes_.erase(probes_.begin());
    }
    probes_.push_back({timeline.last_ordered(), watermarks.commit_point.messages, now});
}

VoterSet VoterWatch::never_returned(const Watermarks& watermarks) const {
    VoterSet voter_indexes = 0;
    for (std::size_t voter_index = 0; voter_index < watermarks.held.size(); ++voter_index) {
        voter_indexes |= watermarks.held[voter_index] <= start_ ? bit(voter_index) : 0;
    }
    return voter_indexes & left_out_;
}

VoterSet VoterWatch::late(Timers& timers, const Watermarks& watermarks) const {
    Stamp owed = 0;
    const Stamp lead = is_collected_ ? collected_lead : 0;
    for (std::size_t at = 0, later = 1;
         later < probes_.size() && timers.reached(probes_[later].at + probe_gap()); ++later) {
        for (; at < later && probes_[at].stamp + lead <= probes_[later].stamp; ++at) {
            owed = probes_[at].stamp;
        }
    }
    return behind(watermarks, owed) | never_returned(watermarks);
}

VoterSet VoterWatch::lost(Timers& timers, const Watermarks& watermarks) const {
    const VoterSet voter_indexes = late(timers, watermarks);
    if (std::popcount(voter_indexes) <= quick_verdicts_max && timers.now() >= trailing_until_) {
        return voter_indexes;
    }
    Stamp long_owed = 0;
    for (const Probe& probe : probes_) {
        const Instant from = probe.at + trailing_stretches * width_.stretch();
        if ((watermarks.commit_point.messages >= probe.messages + trailing_messages_max &&
             timers.reached(from)) ||
            timers.reached(from + trailing_time_max)) {
            long_owed = probe.stamp;
        }
    }
    return voter_indexes & (behind(watermarks, long_owed) | left_out_);
}

}  // namespace emberline::ordering
