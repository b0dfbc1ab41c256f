#pragma once

#include <optional>
#include <vector>

#include "core/base/bits.h"
#include "core/base/random.h"

namespace emberline {

// Passes trusted time from hello to hello.
//
// A hello with trusted time could be a recording from before a power cut. So it counts only for the boots
// that it names, which proves that it was said after they began. A node names the neighbours that it has
// heard without trust as in Trickle (RFC 6206): soon, unless enough others do.
class TimeOffers {
public:
    TimeOffers(BootId boot, Seed seed) : own_(tag_of(boot)), random_(seed) {}

    // A neighbour that was heard before this node's clock leapt may still lag. If its offer were then relayed
    // late, it would trust a lagging time, so it must ask again.
    void follow_clock(Instant now, Stamp mesh_time);
    // True if that boot was not waiting already.
    bool hear_untrusted(Instant now, BootId sender);
    // Reads what a hello with trusted time adds, and says whether it names this boot.
    [[nodiscard]] bool hear_trusted(BootId sender, BitReader& in);
    // Adds to a hello with trusted time.
    void write(Instant now, BitWriter& out, bool may_name = true);

    [[nodiscard]] bool is_awaited(Instant now) const;
    // A hello offers trusted time if its sender has it, and otherwise asks for it.
    void want_hello(Instant now, bool is_wanted, std::size_t neighbours);
    void on_hello(Instant now);
    [[nodiscard]] std::optional<Instant> hello_due() const { return due_; }

private:
    struct Waiter {
        BootTag boot{};
        Instant heard;
        Stamp clock_offset = 0;
        int offers = 0;  // by others
    };

    BootTag own_;
    Random random_;
    std::vector<Waiter> waiters_;  // the latest last
    Stamp clock_offset_ = 0;       // of mesh time over this node's own
    std::optional<Instant> due_;
    Instant said_ = Instant::min();
    Duration gap_{};
};

}  // namespace emberline
