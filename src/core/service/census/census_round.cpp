#include "core/service/census/census_round.h"

#include <cmath>
#include <ranges>
#include <utility>

#include "core/base/deadline.h"
#include "core/wire/hello.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;

constexpr Duration outward_hop = 100ms;
// Time for three tries, so that few answers miss their parent's turn and travel alone.
constexpr Duration inward_hop = 700ms;
constexpr Duration window_per_neighbour = 40ms;
constexpr Duration retry_gap = 300ms;
constexpr int tries_per_parent = 3;
constexpr int turns_before_detour = 3;
// Where every link is a neck, a detour leads to the line's far end and back.
constexpr int neck_turns_before_detour = 10;
// After these it waits ever longer. A caller that is gone must not keep its neighbourhood busy.
constexpr int quick_tries = 40;
constexpr int quick_circles = 8;
constexpr int doublings_max = 6;
// At a neck, one lost call would leave all beyond it unasked.
constexpr int neck_calls_max = 8;
constexpr int recall_hops = 3;
constexpr Duration recall_gap = 10s;
// A console that relays may be gone before its turn, so it claims to be further out.
constexpr int moving_hop = 3;
// An acknowledgement names an id and a serial. A replaced unit may run beside its replacement, and neither
// may take the other's.
constexpr std::uint32_t serials_per_generation = 101;
// Beside a batch there is room for so many, and for its counts to grow.
constexpr std::size_t riding_acknowledgements = 2;
constexpr std::size_t batch_bytes_max = census_rider_bytes_max - 12;

// A node with a full table stands in a crowd, which may be the whole mesh.
Duration window_for(const CensusRound::Setting& setting) {
    constexpr std::size_t rivals_min = 4;
    const std::size_t rivals = std::max(
        {setting.neighbours, rivals_min, setting.neighbours >= neighbours_max ? setting.nodes / 2 : 0});
    return window_per_neighbour * static_cast<int>(rivals);
}

Duration pause_after(int setbacks) {
    return setbacks > 0 ? retry_gap * (1 << std::min(setbacks, doublings_max)) : Duration{};
}

// Moves over as many as fit, and one at least.
void fill(CensusPiggyback& rider, Answers& from) {
    while (!from.empty()) {
        const auto last = rider.answers.insert(rider.answers.end(), from.extract(from.begin()));
        if (rider.answers.size() > 1 && encode_rider(rider).size() > batch_bytes_max) {
            from.insert(rider.answers.extract(last));
            return;
        }
    }
}

}  // namespace

// A usual field is seldom more hops wide than the root of its nodes. Levels further out than was thought do
// not wait for each other, so their answers travel in many small batches.
CensusRound::CensusRound(Instant now, const Setting& setting, Seed seed)
    : call_(setting.call),
      self_(setting.self),
      forwarder_(setting.forwarder && !setting.moves),
      moves_(setting.moves),
      result_wanted_(setting.wants_result),
      necks_(setting.necks),
      detour_turn_(!necks_.empty() && necks_.size() >= setting.neighbours ? neck_turns_before_detour
                                                                          : turns_before_detour),
      random_(seed),
      depth_(std::max(static_cast<int>(std::sqrt(static_cast<double>(setting.nodes))), setting.width_hops)),
      window_(window_for(setting)),
      inward_(setting.called + depth_ * outward_hop),
      place_{.level = is_caller() ? 0 : census_level_max},
      serial_(static_cast<std::uint8_t>(setting.generation * serials_per_generation)),
      call_due_(is_caller() ? now : now + random_.between({}, window_)) {
    for (const auto& [id, report] : is_caller() ? Answers{} : setting.own) {
        const bool is_short = !report || report == UnitReport{.identity = report->identity};
        (is_short && !result_wanted_ ? spare_ : waiting_)[id] = report;
    }
}

bool CensusRound::has_answered() const {
    return !is_caller() && !spare_.contains(self_) && !waiting_.contains(self_) && !batch_.contains(self_);
}

UnitReport* CensusRound::own_report() {
    const auto own = waiting_.find(self_);
    return own != waiting_.end() && own->second ? &*own->second : nullptr;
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
    const bool had_batch = !batch_.empty();
    follow(now, sender, rider);
    if (const auto mine = rider.acknowledgements.find(self_);
        mine != rider.acknowledgements.end() && mine->second == serial_ && !batch_.empty()) {
        hear_acknowledgement(now, sender);
    }
    if (!is_caller()) {
        rider.parent == self_ ? take(sender, rider) : overhear(now, sender, rider);
    }
    if (rider.parent == self_ || (is_caller() && rider.parent != no_node)) {
        result_wanted_ = result_wanted_ || rider.wants_result;
        acknowledgement_due_ = now;
        if (acknowledgements_.size() < census_acknowledgements_max) {
            acknowledgements_[sender] = rider.serial;
        }
    }
    plan_batch(now, rider.parent == self_ || (had_batch && batch_.empty()));
}

// A detour may be the only way out, for any number of batches. Only an answer that comes back shows that it
// is none, and then the nearer neighbours deserve another try.
void CensusRound::hear_acknowledgement(Instant now, NodeId sender) {
    const Answers handed = std::exchange(batch_, {});
    Peer& taker = peers_.at(sender);
    taker.failures = 0;
    tries_ = 0;
    bool has_circled = false;
    std::ranges::copy(handed | std::views::keys, std::inserter(passed_, passed_.end()));
    if (taker.place.is_nearer_than(place_)) {
        circles_ = 0;
    } else {
        for (const auto& [id, report] : handed) {
            has_circled = !detoured_.insert(id).second || has_circled;
        }
    }
    if (has_circled) {
        rests_until_ = now + pause_after(++circles_ - quick_circles);
        for (auto& [id, peer] : peers_) {
            peer.failures = peer.place.is_nearer_than(place_) ? 0 : peer.failures;
        }
        taker.failures = tries_per_parent;
    }
    batch_due_.reset();
}

// A place is fixed once it has been announced, so that no answer goes round in a circle.
void CensusRound::follow(Instant now, NodeId sender, const CensusPiggyback& rider) {
    if (Peer& peer = peers_[sender]; peer.place != rider.place || peer.forwarder != rider.forwarder) {
        peer = {.place = rider.place, .forwarder = rider.forwarder};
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
        forget_passed();
        if (!call_due_ && forwarder_) {
            call_due_ = now + random_.between({}, window_);
        }
    }
}

// A batch that is on its way may come back before its acknowledgement does, so that then counts for nothing.
void CensusRound::forget_passed() {
    passed_.clear();
    waiting_.merge(std::exchange(batch_, {}));
}

// An answer that this node has passed on can come back only by a further detour, or to a nearer place.
void CensusRound::take(NodeId sender, const CensusPiggyback& rider) {
    const bool is_detour = !place_.is_nearer_than(rider.place);
    if (const int detours = rider.detours + (is_detour ? 1 : 0); detours > detours_) {
        detours_ = std::min(detours, census_detours_max);
        forget_passed();
    }
    for (const auto& answer : rider.answers) {
        spare_.erase(answer.first);
        if (!passed_.contains(answer.first) && !batch_.contains(answer.first)) {
            waiting_.insert(answer);
        }
    }
    // It could reach no nearer node, so it is no way on.
    if (is_detour) {
        peers_.at(sender).failures = quick_tries;
    }
}

void CensusRound::overhear(Instant now, NodeId sender, const CensusPiggyback& rider) {
    const bool is_ahead =
        rider.parent != no_node && rider.place.is_nearer_than(place_) && rider.detours >= detours_;
    const bool had_batch = !batch_.empty();
    for (const auto& [id, report] : rider.answers) {
        if (id != sender || rider.parent != no_node) {
            spare_.erase(id);
        } else if (forwarder_) {
            spare_[id] = report;
        }
        if (is_ahead) {
            passed_.insert(id);
            waiting_.erase(id);
            batch_.erase(id);
        }
    }
    if (had_batch && batch_.empty()) {
        hear_acknowledgement(now, sender);
    }
}

// A unit that nobody hears is silent, so only its own answer may be given up.
bool CensusRound::has_given_up() const {
    return tries_ >= quick_tries && waiting_.empty() && batch_.size() == batch_.count(self_);
}

// A node is pressed when a batch has just come or gone. The next then goes with the acknowledgement.
void CensusRound::plan_batch(Instant now, bool is_pressed) {
    if ((spare_.empty() && waiting_.empty() && batch_.empty()) || has_given_up()) {
        batch_due_.reset();
    } else if (has_called_ && (!batch_due_ || (is_pressed && batch_.empty()))) {
        // A batch waits for the node's turn only so that it may fill.
        const bool waits = !moves_ && now < turn_of(place_.level) &&
                           encode_rider({.call = call_, .answers = waiting_}).size() < batch_bytes_max;
        const Duration lot = waits || !is_pressed ? random_.between({}, window_ / 2) : Duration{};
        if (!batch_due_ || (is_pressed && !waits)) {
            batch_due_ = std::max(waits ? turn_of(place_.level) : now, rests_until_) + lot;
        }
    }
}

std::optional<CensusPiggyback> CensusRound::say(Instant now) {
    CensusPiggyback rider{.call = call_,
                          .place = place_,
                          .forwarder = forwarder_ || is_caller(),
                          .wants_result = result_wanted_,
                          .detours = detours_};
    if (!is_due(now, due())) {
        return std::nullopt;
    }
    if (is_due(now, call_due_) && !acknowledgement_due_) {
        repeat_call(now, rider);
    } else if (is_due(now, batch_due_) && acknowledgements_.size() <= riding_acknowledgements) {
        send_batch(now, rider);
    }
    rider.acknowledgements = std::exchange(acknowledgements_, {});
    acknowledgement_due_.reset();
    rider.place = place_;
    rider.has_more = !waiting_.empty() || (!batch_.empty() && rider.parent == no_node);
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
    plan_batch(now + 2 * window_, false);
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
    // Few nodes have a second batch waiting, so they need not spread their tries, and the whole census waits
    // for them. Nobody waits for a census of identities.
    if (!call_.only_identities && waiting_.size() >= batch_.size() && tries_ < 2 * tries_per_parent) {
        batch_due_ = now + retry_gap / 2;
    }
    *batch_due_ += pause_after(++tries_ - quick_tries);
    if (has_given_up()) {
        batch_due_.reset();
    }
}

// A link may work one way only, so the nearer ones take turns, and in the end the others too.
NodeId CensusRound::choose_parent() const {
    const auto rank = [&](const auto& one) {
        const Peer& peer = one.second;
        return std::tuple{
            peer.failures / tries_per_parent + (peer.place.is_nearer_than(place_) ? 0 : detour_turn_),
            -peer.place.recalls, !peer.forwarder, peer.place.level};
    };
    return std::ranges::min_element(peers_, {}, rank)->first;
}

}  // namespace emberline
