#include "core/replica/order/split_watch.h"

#include "core/replica/order/codec.h"

namespace emberline::ordering {

namespace {
using namespace std::chrono_literals;

// A node asks for a neighbour's checkpoint every few seconds, for as long as it hears that neighbour.
constexpr Stamp refusal_memory = 60s / stamp_tick;
constexpr Stamp repeat_gap = 40s / stamp_tick;
// An idle order moves about once a minute, and one flood may be lost.
constexpr Stamp lifetime = 180s / stamp_tick;
}  // namespace

void SplitWatch::on_refused(Stamp mesh_time) {
    refusals_ = {refusals_ ? refusals_->first : mesh_time, mesh_time};
}

// A call brings no mesh time, so a lost unit's clock may be behind the commit point of the next one to
// return. It counts as a refusal only once the commit point has moved, and then that must move again.
void SplitWatch::on_called(Stamp mesh_time, Stamp commit_point) {
    const Stamp before = std::exchange(commit_point_when_called_, commit_point).value_or(commit_point);
    if (refusals_ || commit_point > before) {
        on_refused(mesh_time);
    }
}

void SplitWatch::on_followed() {
    refusals_.reset();
    commit_point_when_called_.reset();
}

bool SplitWatch::tell(Instant now, Stamp mesh_time, Stamp split_at, const std::vector<NodeId>& rivals) {
    return split_at > told_ + repeat_gap &&
           hear(now, mesh_time, {split_notice_key, static_cast<std::uint64_t>(split_at), encode(rivals)});
}

bool SplitWatch::hear(Instant now, Stamp mesh_time, const Notice& notice) {
    auto rivals = decode<std::vector<NodeId>>(notice.body);
    if (!rivals || std::cmp_greater(notice.version, mesh_time + repeat_gap)) {
        return false;
    }
    const auto told = static_cast<Stamp>(notice.version);
    if (told + lifetime <= mesh_time || !gossip_store_.post(notice)) {
        return false;
    }
    told_ = told;
    rivals_ = std::move(*rivals);
    left_.clear();
    split_ = {split_since().value_or(now), now + (told + lifetime - mesh_time) * stamp_tick};
    return true;
}

bool SplitWatch::hear_peer(NodeId peer, bool is_of_earlier_history) {
    return std::ranges::count(rivals_, peer) > 0 &&
           (is_of_earlier_history ? left_.erase(peer) > 0 : left_.insert(peer).second);
}

bool SplitWatch::have_rivals_left() const {
    const auto has_left = [this](NodeId voter) { return voter == self_ || left_.contains(voter); };
    return !rivals_.empty() && std::ranges::all_of(rivals_, has_left);
}

bool SplitWatch::follow_order(Instant now, Stamp mesh_time, Stamp commit_point,
                              const std::vector<NodeId>& voters) {
    if (!refusals_) {
        return false;
    }
    if (commit_point > refusals_->last + refusal_memory) {
        refusals_.reset();
        return false;
    }
    const Stamp stamped_before = refusals_->first + command_lead_max(refusals_->first, refusals_->first);
    return commit_point > stamped_before && tell(now, mesh_time, commit_point, voters);
}

void SplitWatch::step(Timers& timers) {
    if (split_ && timers.reached(split_->until)) {
        gossip_store_.retire(split_notice_key);
        split_.reset();
    }
}

}  // namespace emberline::ordering
