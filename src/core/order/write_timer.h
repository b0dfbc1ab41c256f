#pragma once

#include "core/order/records.h"

namespace emberline::ordering {

// Times the disk. No clock may pass a stamp until its message is saved, so a console with a slow disk stamps
// that far ahead, and then delays only its own commands.
class WriteTimer {
public:
    explicit WriteTimer(const RecordKeeper& records) : records_(records) {}

    [[nodiscard]] bool has_news() const { return records_.under_way() != timed_; }
    void update(Instant now);
    // False while the write under way may take any time: it is late, or the last one is long past.
    [[nodiscard]] bool can_foresee() const { return can_foresee_; }
    // How far ahead to stamp now; 0 with a disk of the usual speed.
    [[nodiscard]] Stamp lead(Instant now) const;

private:
    const RecordKeeper& records_;
    std::optional<WriteId> timed_;
    Instant since_;
    Instant measured_ = Instant::min();
    std::array<Duration, 2> last_times_{};
    bool can_foresee_ = true;
};

}  // namespace emberline::ordering
