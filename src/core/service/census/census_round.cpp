#include "core/service/census/census_round.h"

#include <cmath>
#include <utility>

#include "core/base/deadline.h"
#include "core/wire/hello.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;

constexpr Duration outward_hop = 100ms;
// Time for three tries, so that few answers miss their parent's turn and travel alone.
constexpr Duration inward_hop = 1000ms;
constexpr Duration window_per_neighbour = 40ms;
constexpr Duration retry_gap = 300ms;
constexpr int tries_per_parent = 3;
constexpr int turns_before_detour = 3;
constexpr int tries_max = 40;
constexpr int detours_max = 16;
// At a neck, one lost call would leave all beyond it unasked.
constexpr int neck_calls_max = 8;
constexpr int recall_hops = 3;
constexpr Duration recall_gap = 10s;
// A console that relays may be gone before its turn, so it claims to be further out.
constexpr int moving_hop = 3;
// The hello keeps room for the links of twenty neighbours.
constexpr std::size_t rider_bytes_max = 64;

// A node with a full table stands in a crowd, which may be the whole mesh.
Duration window_for(const CensusRound::Setting& setting) {
    constexpr std::size_t rivals_min = 4;
    const std::size_t rivals = std::max(
        {setting.neighbours, rivals_min, setting.neighbours >= neighbours_max ? setting.nodes / 2 : 0});
    return window_per_neighbour * static_cast<int>(rivals);
}

// Moves over as many as fit, and one at least.
void fill(CensusPiggyback& rider, Answers& from) {
    while (!from.empty()) {
        const auto last = rider.answers.insert(rider.answers.end(), from.extract(from.begin()));
        if (rider.answers.size() > 1 && encode_rider(rider).size() > rider_bytes_max) {
            from.insert(rider.answers.extract(last));
            return;
        }
    }
}

}  // namespace

// A field is seldom more hops wide than the root of its nodes. Where it is, the outer levels do not wait for
// each other.
CensusRound::CensusRound(Instant now, const Setting& setting, Seed seed)
    : call_(setting.call),
      self_(setting.self),
      forwarder_(setting.forwarder && !setting.moves),
      moves_(setting.moves),
      result_wanted_(setting.wants_result),
      necks_(setting.necks),
      random_(seed),
      depth_(static_cast<int>(std::sqrt(static_cast<double>(setting.nodes)))),
      window_(window_for(setting)),
      inward_(setting.called + depth_ * outward_hop),
      place_{.level = is_caller() ? 0 : census_level_max},
      call_due_(is_caller() ? now : now + random_.between({}, window_)) {
    if (!is_caller()) {
        (setting.report || result_wanted_ ? waiting_ : spare_)[self_] = setting.report;
    }
}

Instant CensusRound::turn_of(int level) const {
    return inward_ + (depth_ - level) * inward_hop;
}

Instant CensusRound::planned_end() const {
    return turn_of(0) + 2 * window_;
}

std::optional<Instant> CensusRound::due() const {
    return earliest({call_due_, batch_due_, acknowledgement_due_});
}

bool CensusRound::should_stray() const {
    return tries_ > tries_per_parent && tries_ % 2 == 0;
}

void CensusRound::hear(Instant now, NodeId sender, const CensusPiggyback& rider) {
    follow(now, sender, rider);
    if (const auto mine = rider.acknowledgements.find(self_);
        mine != rider.acknowledgements.end() && mine->second == serial_ && !batch_.empty()) {
        batch_.clear();
        peers_.at(sender).failures = 0;
        // Answers that have no way out would be handed back and forth.
        detours_ += rider.place.is_nearer_than(place_) ? 0 : 1;
        tries_ = detours_ < detours_max ? 0 : tries_max;
        batch_due_ = tries_ == 0 ? std::optional{now} : std::nullopt;
    }
    if (!is_caller()) {
        hear_answers(sender, rider);
    }
    if (rider.parent == self_ || (is_caller() && rider.parent != no_node)) {
        result_wanted_ = result_wanted_ || rider.wants_result;
        acknowledgement_due_ = now;
        if (acknowledgements_.size() < census_acknowledgements_max) {
            acknowledgements_[sender] = rider.serial;
        }
    }
    plan_batch(now);
}

// A place is fixed once it has been announced, so that no answer goes round in a circle.
void CensusRound::follow(Instant now, NodeId sender, const CensusPiggyback& rider) {
    if (Peer& peer = peers_[sender]; peer.place != rider.place || peer.forwarder != rider.forwarder) {
        peer = {.place = rider.place, .forwarder = rider.forwarder, .serial = peer.serial};
    }
    if (std::erase(necks_, sender) > 0 && necks_.empty() && has_called_) {
        call_due_.reset();
    }
    const CensusPlace next{rider.place.recalls,
                           std::min(rider.place.level + (moves_ ? moving_hop : 1), census_level_max)};
    const bool is_recalled = next.recalls > place_.recalls && next.level <= recall_hops;
    if (is_caller() && call_due_ && place_.recalls == 0) {
        call_due_ = turn_of(recall_hops + 1);
    }
    if (!is_caller() && next.is_nearer_than(place_) && (!has_called_ || is_recalled)) {
        place_ = next;
        if (!call_due_ && forwarder_) {
            call_due_ = now + random_.between({}, window_);
        }
    }
}

void CensusRound::hear_answers(NodeId sender, const CensusPiggyback& rider) {
    if (rider.parent == self_) {
        Peer& child = peers_.at(sender);
        if (std::exchange(child.serial, rider.serial) != rider.serial) {
            waiting_.insert(rider.answers.begin(), rider.answers.end());
        }
        // It could reach no nearer node, so it is no way on.
        child.failures = place_.is_nearer_than(rider.place) ? child.failures : tries_max;
    }
    for (const auto& [id, report] : rider.answers) {
        if (id != sender || rider.parent != no_node) {
            spare_.erase(id);
        } else if (forwarder_) {
            spare_[id] = report;
        }
    }
}

void CensusRound::plan_batch(Instant now) {
    if (spare_.empty() && waiting_.empty() && batch_.empty()) {
        batch_due_.reset();
    } else if (!batch_due_ && has_called_ && tries_ < tries_max) {
        batch_due_ = std::max(now, moves_ ? now : turn_of(place_.level)) + random_.between({}, window_ / 2);
    }
}

std::optional<CensusPiggyback> CensusRound::say(Instant now) {
    CensusPiggyback rider{
        .call = call_, .forwarder = forwarder_ || is_caller(), .wants_result = result_wanted_};
    if (is_due(now, acknowledgement_due_)) {
        rider.acknowledgements = std::exchange(acknowledgements_, {});
        acknowledgement_due_.reset();
    } else if (is_due(now, call_due_)) {
        repeat_call(now, rider);
    } else if (is_due(now, batch_due_)) {
        send_batch(now, rider);
    } else {
        return std::nullopt;
    }
    rider.place = place_;
    return rider;
}

void CensusRound::repeat_call(Instant now, CensusPiggyback& rider) {
    if (is_caller()) {
        place_.recalls = std::min(place_.recalls + (peers_.empty() ? 0 : 1), census_level_max);
        // Only the first hop has no second sender to make up for a loss.
        call_due_ = now + (peers_.empty() ? window_ + inward_hop : recall_gap);
        return;
    }
    call_due_.reset();
    has_called_ = true;
    Answers named = spare_;
    fill(rider, named);
    for (const auto& [id, report] : rider.answers) {
        if (id != self_) {
            waiting_.insert(spare_.extract(id));
        }
    }
    plan_batch(now + 2 * window_);
    if (!necks_.empty() && ++calls_ < neck_calls_max) {
        call_due_ = now + window_ + inward_hop;
    }
}

void CensusRound::send_batch(Instant now, CensusPiggyback& rider) {
    rider.parent = choose_parent();
    ++peers_.at(rider.parent).failures;
    if (batch_.empty()) {
        waiting_.merge(std::exchange(spare_, {}));
        fill(rider, waiting_);
        batch_ = rider.answers;
        ++serial_;
    }
    rider.answers = batch_;
    rider.serial = serial_;
    batch_due_ = now + retry_gap + random_.between({}, window_ * std::min(tries_, 2 * tries_per_parent) / 4);
    if (++tries_ >= tries_max) {
        batch_due_.reset();
    }
}

// A link may work one way only, so the nearer ones take turns, and in the end the others too.
NodeId CensusRound::choose_parent() const {
    const auto rank = [&](const auto& one) {
        const Peer& peer = one.second;
        return std::tuple{
            peer.failures / tries_per_parent + (peer.place.is_nearer_than(place_) ? 0 : turns_before_detour),
            -peer.place.recalls, !peer.forwarder, peer.place.level};
    };
    return std::ranges::min_element(peers_, {}, rank)->first;
}

}  // namespace emberline
