#include "core/transport/sync/proxy_fetcher.h"

#include <algorithm>

#include "core/base/deadline.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;

// How long a neighbour must get nowhere. In a region that refills as a whole, long gaps often stand for
// seconds.
constexpr Duration brief_patience = 1s;
constexpr Duration long_patience = 10s;
// Several nodes in a row may each have to lose their patience.
constexpr Duration errand_time_max = 30s;
// After one that nobody could serve. The node's own refill so keeps two thirds of the time.
constexpr Duration rest_time = 2 * errand_time_max;
// It ends this long after the last request for what was fetched, and lasts no longer than the second.
constexpr Duration handover_time = 3s;
constexpr Duration handover_time_max = 10s;
// Enough for a checkpoint and an errand to start.
constexpr Duration way_time = 5s;
constexpr Duration way_interval = 30s;
// A neighbour that has long asked in vain reports three times in this.
constexpr Duration carrying_time = 60s;
// A turn outlasts the patience of a neighbour that must run an errand for it.
constexpr Duration turn_time = long_patience + 5s;

}  // namespace

void ProxyFetcher::take_turns(Instant now) {
    if (!log_.proof_wanted()) {
        own_stuck_.reset();
    } else if (const LogIndex at = log_.first_gap().value_or(IndexRange{}).first;
               !own_stuck_ || own_stuck_->at != at) {
        own_stuck_ = Stuck{at, now};
    }
    is_proofs_turn_ = own_stuck_ && (now - own_stuck_->since) / turn_time % 2 == 1;
}

std::optional<IndexRange> ProxyFetcher::proof_due() const {
    const std::optional<LogIndex> index = is_proofs_turn_ ? log_.proof_wanted() : std::nullopt;
    return index ? std::optional{IndexRange{*index, *index}} : std::nullopt;
}

bool ProxyFetcher::comes_soon(LogIndex index) const {
    const std::optional<IndexRange> own = log_.first_gap();
    return own && index >= own->first && index - own->first < refill_window;
}

// What the log itself is about to ask for must count as missing, or it would never get it.
bool ProxyFetcher::carries(LogIndex index) const {
    return carried_.contains(index) && !comes_soon(index);
}

std::optional<IndexRange> ProxyFetcher::lacking_of(IndexRange range) const {
    range = {std::max<LogIndex>(range.first, 1), std::min(range.last, tip().index)};
    while (range.first <= range.last && has_entry(range.first)) {
        ++range.first;
    }
    const bool is_errand = range.first <= range.last && !comes_soon(range.first) && !log_.is_halted();
    return is_errand ? std::optional{range} : std::nullopt;
}

Duration ProxyFetcher::time_stuck(Instant now, NodeId neighbour, LogIndex at) {
    if (!stuck_.contains(neighbour) && stuck_.size() == stuck_max_) {
        stuck_.erase(std::ranges::min_element(stuck_, {}, [](const auto& one) { return one.second.since; }));
    }
    Stuck& stuck = stuck_[neighbour];
    stuck = stuck.at == at ? stuck : Stuck{at, now};
    return now - stuck.since;
}

void ProxyFetcher::hear_wants(Instant now, NodeId neighbour, const Wants& wants, bool hears_few) {
    const std::optional<IndexRange> lacking = wants.blocks.empty() ? std::nullopt : lacking_of(wants.range);
    const LogIndex first = wants.range.first;
    if (errand_ && errand_->client == neighbour && (!lacking || first > errand_->range.last)) {
        errand_.reset();  // another has served it
    }
    if (pauses_until_ && !wants.blocks.empty() && carries(first)) {
        pauses_until_ = std::min(now + handover_time, last_errand_ + handover_time_max);
    }
    if (!lacking) {
        stuck_.erase(neighbour);
        return;
    }
    // A node that hears poorly claims little, however short its gap.
    const bool is_brief = wants.claim == RefillClaim::brief || first + refill_window > tip().index;
    const bool is_stuck = time_stuck(now, neighbour, first) >= (is_brief ? brief_patience : long_patience) ||
                          (is_brief && hears_few);
    const bool goes_on = carries(lacking->first - 1);
    // A node that has nothing of its own to fetch needs no rest.
    if ((is_stuck || goes_on) && !errand_ && (now >= rests_until_ || !log_.first_gap())) {
        errand_ = {neighbour, *lacking, is_brief, now};
    }
}

void ProxyFetcher::hear_peer(Instant now, NodeId peer, IndexRange want) {
    const bool is_short = want.last - want.first < refill_window;
    want.last = std::min(want.last, want.first + refill_window - 1);
    hear_wants(now, peer, {want, {BlockWant{}}, is_short ? RefillClaim::brief : RefillClaim::lone});
}

std::optional<IndexRange> ProxyFetcher::errand_to(NodeId peer) const {
    if (const std::optional<IndexRange> proof = proof_due()) {
        return proof;
    }
    return errand_ && errand_->client != peer ? lacking_of(errand_->range) : std::nullopt;
}

void ProxyFetcher::give_way(Instant now) {
    if (now >= next_way_ && !pauses_until_) {
        pauses_until_ = now + way_time;
        next_way_ = now + way_interval;
    }
}

bool ProxyFetcher::step(Instant now) {
    take_turns(now);
    if (errand_) {
        last_errand_ = now;
        const std::optional<IndexRange> rest = lacking_of(errand_->range);
        if (!rest) {
            pauses_until_ = now + handover_time;
            errand_.reset();
        } else if (*rest != errand_->range) {
            errand_->range = *rest;
            errand_->moved = now;
        } else if (now - errand_->moved > errand_time_max) {
            rests_until_ = now + rest_time;
            errand_.reset();
        }
    }
    if (is_due(now, pauses_until_)) {
        pauses_until_.reset();
    }
    if (carried_.empty() || now - last_errand_ < carrying_time) {
        return false;
    }
    carried_.clear();
    return true;
}

// A node that gave up history may fetch it for a neighbour for hours. Its own deliveries must not wait for
// that, so the gap that is nearer to the present wins.
bool ProxyFetcher::own_gap_comes_first() const {
    const std::optional<IndexRange> own = log_.first_gap();
    if (!own || (!errand_ && carried_.empty())) {
        return false;
    }
    return own->first > (errand_ ? errand_->range.first : carried_.begin()->first);
}

std::optional<IndexRange> ProxyFetcher::first_gap() const {
    if (const std::optional<IndexRange> proof = proof_due()) {
        return proof;
    }
    if (own_gap_comes_first()) {
        return log_.first_gap();
    }
    const std::optional<IndexRange> theirs = errand_ ? lacking_of(errand_->range) : std::nullopt;
    return theirs || errand_ || pauses_until_ ? theirs : log_.first_gap();
}

bool ProxyFetcher::has_entry(LogIndex index) const {
    return log_.has_entry(index) || carries(index);
}

std::optional<Bytes> ProxyFetcher::packed_entry(LogIndex index) {
    return carries(index) ? carried_.at(index) : log_.packed_entry(index);
}

std::optional<Bytes> ProxyFetcher::presumed_entry(LogIndex index) {
    return carries(index) ? carried_.at(index) : log_.presumed_entry(index);
}

void ProxyFetcher::hear_entry(LogIndex index, ByteView packed) {
    if (!errand_ || comes_soon(index) || index == log_.proof_wanted()) {
        log_.hear_entry(index, packed);
        return;
    }
    carried_.insert_or_assign(index, Bytes{packed.begin(), packed.end()});
    if (carried_.size() > errand_entries_max) {
        const LogIndex lowest = carried_.begin()->first;
        const LogIndex highest = carried_.rbegin()->first;
        carried_.erase(index - lowest > highest - index ? lowest : highest);
    }
}

}  // namespace emberline
