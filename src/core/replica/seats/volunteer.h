#pragma once

#include "core/base/random.h"
#include "core/replica/timeline/common.h"
#include "core/replica/view/timers.h"

namespace emberline::ordering {

// Offers this node in place of a lost voter, or as a further one. The chance of speaking keeps doubling until
// enough offers have been heard, so a mesh of any size sends only a few, and well-placed nodes start sooner.
class Volunteer {
public:
    Volunteer(const Common& common, Role role, Seed seed) : common_(common), role_(role), random_(seed) {}

    // Call it before the notices of the view that has ended are retired.
    void start_view(Instant now, const View& view);
    // A node that `is_leaving` may be switched off at any moment, and so takes no seat.
    void step(Timers& timers, bool is_leaving);

private:
    [[nodiscard]] std::uint64_t drawback() const;  // in doublings
    [[nodiscard]] Instant draw_turn(Instant now);

    const Common& common_;
    Role role_;
    Random random_;
    std::optional<Instant> turn_;
    // What was left of the wait when a view ended with the seat still open.
    Duration wait_left_{};
    Instant wait_kept_until_ = Instant::min();
};

}  // namespace emberline::ordering
