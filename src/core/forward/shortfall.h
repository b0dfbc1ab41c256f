#pragma once

#include "core/base/deadline.h"
#include "core/stock/stock.h"

namespace emberline {

// Decides when a node has lacked something for long enough to plead for it. Most lacks mend themselves
// within a frame or two, and eager pleas would cause the congestion that they try to mend.
class Shortfall {
public:
    void hear_report(Instant now, const Report& theirs, const Stock& stock, const Marks& marks);
    // `backlog` is the number of parcels known to lie past the frontier.
    void update(Instant now, const Stock& stock, const Marks& marks, std::uint64_t backlog, bool forwarder);
    // Lost frames with no good one among them suggest a flood that passed unheard. That is only a hint,
    // and a node that it keeps misleading heeds it less and less.
    void hear_noise(Instant now);
    // Waiting parcels should be stable by `due`. Unless that is `firm`, an earlier time that has passed
    // stands.
    void expect_stability(Instant due, bool firm) {
        stability_due_ = firm ? due : std::min(due, stability_due_);
    }
    // A new row counts too, though it solves nothing yet: a large batch takes many pleas.
    void note_progress();
    // A lack is not worth a plea before this, unless a neighbour holds more.
    void defer_until(Instant time) { deferred_until_ = time; }
    void reset();
    // The last plea had no room to show all that may be lacking, so the next follows without backing off.
    void plead_on() { unfinished_ = true; }

    [[nodiscard]] std::optional<Instant> next_plea() const;
    [[nodiscard]] std::optional<Instant> next_stray_plea() const;
    [[nodiscard]] bool is_due(Instant now) const { return emberline::is_due(now, next_plea()); }
    // The level for a report that is leaving now; 0 if nothing is overdue.
    [[nodiscard]] int plead(Instant now);
    // Whether the frontier has stood still for long, with parcels waiting.
    [[nodiscard]] bool is_stuck(Instant now) const;
    // How long a neighbour has held through a point that this node has not reached.
    [[nodiscard]] Duration behind_for(Instant now) const { return now - holding_.after({}).value_or(now); }
    // By how many rows the neighbours lead.
    [[nodiscard]] int lag(const Stock& stock) const;

    void warm_cache() const { preload(ranks_); }

private:
    // A level that others have reached, and since when this node has been short of it.
    class Lag {
    public:
        void see(Instant now, std::uint64_t theirs, std::uint64_t mine);
        [[nodiscard]] std::optional<Instant> after(Duration patience) const {
            return since_ ? std::optional{*since_ + patience} : std::nullopt;
        }
        [[nodiscard]] std::uint64_t best() const { return best_; }

    private:
        std::uint64_t best_ = 0;
        std::uint64_t target_ = 0;
        std::optional<Instant> since_;
    };

    [[nodiscard]] bool is_hinted() const;
    [[nodiscard]] std::optional<Instant> overdue_at() const;

    boost::container::flat_map<Batch, Lag> ranks_;
    Lag holding_;
    Lag counted_;
    std::uint64_t frontier_parcels_ = 0;
    std::uint64_t progress_ = 0;
    Instant stability_due_;
    Instant deferred_until_;
    Instant moved_;
    Instant pleaded_;
    Instant reported_;
    Instant explained_;
    Instant noisy_;
    int noises_ = 0;
    int false_hints_ = 0;
    int pleas_ = 0;
    int fruitless_pleas_ = 0;
    Instant hopeful_until_;
    bool unfinished_ = false;
    bool waiting_ = false;
    bool forwarder_ = false;
};

}  // namespace emberline
