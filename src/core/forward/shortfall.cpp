#include "core/forward/shortfall.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

constexpr Duration rank_patience = 150ms;
// Counts outrun data, and stability takes two crossings.
constexpr Duration count_patience = 2500ms;
constexpr Duration stability_patience = 4s;
constexpr Duration stuck_time = 3s;
constexpr Duration silence_patience = 500ms;
constexpr int hint_noises = 2;
constexpr Duration hint_quiet = 150ms;
constexpr Duration hint_memory = 250ms;
constexpr Duration hint_patience = 100ms;
// One lost frame is hint enough while the outcome of a round may be passing.
constexpr Duration outcome_window = 2000ms;
constexpr Duration lone_hint_patience = 300ms;
constexpr int false_hints_max = 3;

constexpr Duration plea_gap = 120ms;
// After this many pleas that brought nothing, the gap doubles each time, up to half a minute.
constexpr int quick_pleas = 3;
constexpr int unheard_plea_weight = 3;
constexpr int stray_pleas_max = 2;
constexpr int plea_doublings_max = 8;
// But only up to two seconds while a neighbour is known to hold more, since asking it will work in the end.
constexpr int hopeful_doublings_max = 4;
constexpr Duration hope_time = 60s;

}  // namespace

void Shortfall::Lag::see(Instant now, std::uint64_t theirs, std::uint64_t mine) {
    best_ = std::max(best_, theirs);
    if (mine >= target_) {
        target_ = best_;
        since_ = mine < target_ ? std::optional{now} : std::nullopt;
    }
}

void Shortfall::hear_report(Instant now, const Report& theirs, const Stock& stock, const Marks& marks) {
    for (const auto& [batch, rank, outline] : theirs.ranks) {
        if (batch >= first_batch_past(marks.holding)) {
            ranks_[batch].see(now, rank, stock.rank(batch));
        }
    }
    if (theirs.holding.parcels > marks.holding.parcels) {
        hopeful_until_ = now + hope_time;
    }
    reported_ = now;
    // A neighbour that pleads may have missed the same flood, so it explains no noise.
    if (theirs.plea == 0) {
        explained_ = now;
        noises_ = 0;
    }
    holding_.see(now, theirs.holding.parcels, marks.holding.parcels);
}

void Shortfall::update(Instant now, const Stock& stock, const Marks& marks, std::uint64_t backlog,
                       bool forwarder) {
    constexpr std::size_t batches_max = 64;  // reached only by a node that is stuck far behind
    ranks_.erase(ranks_.begin(), ranks_.lower_bound(first_batch_past(marks.holding)));
    while (ranks_.size() > batches_max) {
        ranks_.erase(ranks_.begin());
    }
    for (auto& [batch, lag] : ranks_) {
        lag.see(now, 0, stock.rank(batch));
    }
    holding_.see(now, 0, marks.holding.parcels);
    const std::uint64_t had = marks.frontier.parcels + stock.parcels_after(marks.frontier.through);
    counted_.see(now, marks.frontier.parcels + backlog, had);

    if (!waiting_ || marks.frontier.parcels != frontier_parcels_) {
        moved_ = now;
    }
    if (had + marks.frontier.parcels != progress_) {
        note_progress();
    }
    progress_ = had + marks.frontier.parcels;
    frontier_parcels_ = marks.frontier.parcels;
    waiting_ = backlog > 0;
    forwarder_ = forwarder;
    if (!emberline::is_due(now, overdue_at())) {
        pleas_ = 0;
    }
}

void Shortfall::note_progress() {
    fruitless_pleas_ = 0;
    pleas_ = std::min(pleas_, plea_max);
    false_hints_ = 0;
}

void Shortfall::reset() {
    ranks_.clear();
    holding_ = {};
    counted_ = {};
}

void Shortfall::hear_noise(Instant now) {
    if (now - explained_ > hint_quiet && now >= deferred_until_) {
        noises_ = now - noisy_ > hint_memory ? 1 : noises_ + 1;
        noisy_ = now;
    }
}

bool Shortfall::is_hinted() const {
    const bool outcome_is_near = waiting_ && noisy_ > stability_due_ - outcome_window;
    return false_hints_ < false_hints_max && noises_ >= (outcome_is_near ? 1 : hint_noises);
}

std::optional<Instant> Shortfall::overdue_at() const {
    std::optional<Instant> overdue;
    for (const auto& [batch, lag] : ranks_) {
        overdue = earliest({overdue, lag.after(rank_patience)});
    }
    if (forwarder_) {
        overdue = earliest({overdue, counted_.after(count_patience)});
    }
    if (waiting_) {
        const Instant stuck = std::max(moved_ + stability_patience, stability_due_ + stability_patience / 2);
        const Instant forgotten = std::max(stability_due_, std::max(moved_, reported_) + silence_patience);
        overdue = earliest({overdue, std::min(stuck, forgotten)});
    }
    if (is_hinted()) {
        overdue = earliest({overdue, noisy_ + (noises_ >= hint_noises ? hint_patience : lone_hint_patience)});
    }
    return earliest({overdue ? std::max(overdue, std::optional{deferred_until_}) : overdue,
                     holding_.after(rank_patience)});
}

std::optional<Instant> Shortfall::next_plea() const {
    const auto overdue = overdue_at();
    if (!overdue || pleas_ == 0) {
        return overdue;
    }
    const int doublings_max = pleaded_ < hopeful_until_ ? hopeful_doublings_max : plea_doublings_max;
    const int doublings =
        unfinished_ ? 0 : std::clamp(std::max(fruitless_pleas_, pleas_ / 4) - quick_pleas, 0, doublings_max);
    return std::max(*overdue, pleaded_ + plea_gap * (1 << doublings));
}

// Pleas that have not helped may be part of the trouble, so further ones keep to the node's own slots.
std::optional<Instant> Shortfall::next_stray_plea() const {
    return pleas_ < stray_pleas_max ? next_plea() : std::nullopt;
}

int Shortfall::plead(Instant now) {
    if (!is_due(now)) {
        return 0;
    }
    // A node that has heard nothing since its last plea may be deaf, and can learn nothing by asking.
    fruitless_pleas_ += pleas_ > 0 && reported_ < pleaded_ ? unheard_plea_weight : 1;
    pleaded_ = now;
    unfinished_ = false;
    false_hints_ += is_hinted() ? 1 : 0;
    return std::min(++pleas_, plea_max);
}

bool Shortfall::is_stuck(Instant now) const {
    return waiting_ && now - moved_ > stuck_time;
}

int Shortfall::lag(const Stock& stock) const {
    int rows = 0;
    for (const auto& [batch, lag] : ranks_) {
        rows += std::max(0, static_cast<int>(lag.best()) - stock.rank(batch));
    }
    return rows;
}

}  // namespace emberline
