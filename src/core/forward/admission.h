#pragma once

#include "core/wire/report.h"

namespace emberline {

// A console stamps at a pace that falls as the worst backlog in the mesh grows. Every console gets the
// same pace, so under overload each has a fair share, and the rest waits in their queues.
class Admission {
public:
    explicit Admission(Instant now) : paid_until_(now), noted_(now) {}

    // `intake` is the pieces a second that reach this node. One that is too slow, or too far behind, to be
    // worth waiting for keeps its backlog to itself, and catches up from the log.
    void note_own_backlog(Slot slot, int backlog, float intake);
    void hear_backlog(Slot slot, int backlog);
    // The worst lately, anywhere. It fades with time, not with distance, so all consoles see about the same.
    [[nodiscard]] int worst_backlog(Slot slot) const;

    // Counts outrun data, so they show soonest how fast the other consoles stamp.
    void note_marks(Instant now, std::span<const Mark> sources);

    [[nodiscard]] bool admit(Instant now, Slot slot, Lane own_lane);
    // Shares are of the air, so a long command makes the next one wait longer.
    void note_stamped(int pieces) { pieces_ = std::max(1, pieces); }

private:
    struct Stream {
        std::uint64_t count = 0;
        float rate = 0;
    };

    [[nodiscard]] float fair_share(float total, Lane own_lane) const;

    std::vector<Stream> streams_;  // by lane
    Instant paid_until_;
    Instant noted_;
    int pieces_ = 1;
    int own_backlog_ = 0;
    std::int64_t worst_at_slot_zero_ = 0;
};

}  // namespace emberline
