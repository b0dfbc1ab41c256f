#pragma once

#include <deque>
#include <optional>

#include "core/base/types.h"

namespace emberline {

// How long readers wait for an entry's expiry to be judged while others wait behind it: until the next entry
// has waited for `patience`, and readers have been held up for as long. All readers share that spell, so that
// one who asks again and again does not begin it anew. A follower is told only once, so it also has a spell
// of its own, unless the shared one is very long.
class DoubtLimit {
public:
    struct Spell {
        Instant began;
        Instant last;
    };

    // A node that hears a working mesh gets its time sooner.
    static constexpr Duration patience = std::chrono::seconds{12};
    // For entries of earlier boots, which are seldom news. The mesh may be starting too.
    static constexpr Duration patience_after_boot = std::chrono::minutes{1};

    DoubtLimit(Instant booted, LogIndex delivered_at_boot)
        : booted_(booted), at_boot_(delivered_at_boot), overdue_(at_boot_) {}

    void on_delivered(Instant now, LogIndex last);
    // Notes that a reader is held up at that entry.
    [[nodiscard]] bool allows(Instant now, LogIndex index, std::optional<Spell>* followers = nullptr);
    // No reader has been held up lately. The spell is over only if the node has its time too.
    [[nodiscard]] bool may_end(Instant now) const { return spell_ && now > spell_->last + patience; }
    void end() { spell_.reset(); }

private:
    struct Delivery {
        Instant at;
        LogIndex last = 0;
    };

    void age_deliveries(Instant now);

    Instant booted_;
    LogIndex at_boot_;
    LogIndex overdue_;             // the last entry that was delivered `patience` ago
    std::deque<Delivery> recent_;  // those since
    std::optional<Spell> spell_;
};

}  // namespace emberline
