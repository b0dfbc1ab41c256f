#pragma once

#include <deque>

#include "core/replica/view/records.h"
#include "core/replica/view/timers.h"

namespace emberline::ordering {

// Times the disk. No clock may pass a stamp until its message is saved, so a console with a slow disk stamps
// that far ahead, and then delays only its own commands.
class WriteTimer {
public:
    explicit WriteTimer(RecordKeeper& records) : records_(records) {}

    [[nodiscard]] bool has_news() const { return records_.under_way() != timed_; }
    // Without `others_wait` nobody gains by an allowance for a write that may be slow.
    void update(Timers& timers, bool others_wait);
    // Call it with each stamp.
    void expect_message();
    // False while the write under way may take any time: it is late, the last one is long past, or the store
    // may be tidying up.
    [[nodiscard]] bool can_foresee() const { return can_foresee_; }
    // How far ahead to stamp now; 0 with a disk of the usual speed.
    [[nodiscard]] Stamp lead(Instant now) const;

private:
    struct Stall {
        Instant ended;
        Duration length;
    };

    void measure(Instant now);
    [[nodiscard]] bool is_evenly_slow() const;
    [[nodiscard]] bool owes_rest() const;

    RecordKeeper& records_;
    std::optional<WriteId> timed_;
    bool is_hurried_ = false;  // of the timed write, like the next
    bool ran_meanwhile_ = false;
    Instant since_;
    Instant measured_ = Instant::min();
    std::array<Duration, 2> last_times_{};
    std::deque<Stall> stalls_;  // of late, each shorter than the one before
    int hurried_in_a_row_ = 0;
    bool can_foresee_ = true;
};

}  // namespace emberline::ordering
